mixed-port: 7890
geo-auto-update: false
proxies:
  - {name: larchway, type: socks5, server: 127.0.0.1, port: 1080, udp: true}
rules:
  - MATCH,larchway

# The gateway's sockets failed some devices

**Found by** two independent testers, both models.

| Case | How it showed | Cause |
|---|---|---|
| `gateway-ipv6-device-starved` | A device on IPv6 got nothing while one on IPv4 downloaded | The library's sockets copied an address into a pooled slice of four bytes |
| `gateway-answers-from-other-address` | A device behind a NAT never connected to the machine's second address | They lost the dialled address under receive offload |
| `gateway-narrow-path-stalls` | Downloads crawled on a path of 1,300 bytes | They dropped each batch that needed fragments |
| `gateway-departed-phones-stall-others` | All devices stood for seconds after two had left the Wi-Fi | The socket for one address waited for room, which packets that awaited ARP had taken |

**Fix.** [One socket layer on `sys/udpio`](../gateway-socket.md), which also bounds what goes to silent devices.

**Tests.** `internal/front/gateway/bind_linux_test.go`.

# HTTP/3 in the tunnel

## The problem

Every figure for browsing was of TCP. Behind `--tun` a browser has UDP too, and uses HTTP/3 with any site that offers it, which the largest do. We
timed Chromium 156 against a quic-go server at the origin: 100 requests of 10 KB one after another on one connection, and then a download of 20 s.

| One run a cell, on a busy machine | `clean` | `lossy` |
|---|---|---|
| HTTP/3: request p50, p95; download | 112, 231 ms; 2.05 Mbit/s | 352, 630 ms; 0.28 Mbit/s |
| HTTP/2 | 111, 117 ms; 18.1 Mbit/s | 114, 128 ms; 11.9 Mbit/s |

A bare quic-go client agreed: 4.2 and 0.34 Mbit/s, 0.75 at 5% loss, and 0.27 over tls carriers at 3%. The browser never falls back by itself, since QUIC works.

An application's TCP ends in the client, and sees none of the link. QUIC runs from end to end. The session resends a lost datagram, but it then arrives behind later ones, and
QUIC calls a packet lost once three have passed it. On `clean` nothing is lost at all, but four paths overtake each other; see [below](#one-path-where-nothing-is-lost).

## Options

| Option | Why not, or why |
|---|---|
| Put a flow's datagrams back in order, within their 300 ms | Not built. Three or four tries leave 1 to 3% lost, and Reno's formula gives about 0.3 Mbit/s for that at such a round trip. |
| Carry QUIC flows in a stream, with no loss and in order | Not built. It needs a second kind of destination at the exit, two congestion controllers would be nested, and at best it equals TCP. |
| Drop UDP to port 443 | A browser waits for its head start to run out, and calls and VPNs that use that port would break. |
| Refuse every QUIC handshake to port 443 with ICMP | A browser turns to TCP at once. Programs that have only QUIC, such as other tunnels, would break. |
| **Refuse only the first flight** | The same for a browser, which closes the socket. A program that sends its hello again gets through. |

With the last, Chromium made every request over HTTP/2, which is the second row above. quic-go ignores ICMP, and its new connections took 428 ms in place of 223 on `clean`.
A program that has only QUIC and believes ICMP needs `--http3`.

A SOCKS association has no way to refuse one destination, and browsers do not use it, so it is unchanged.

## One path where nothing is lost

VPNs, torrents and programs that have only QUIC still run over UDP. Below 0.5% loss, datagrams now keep to one path until they pause for two round trips, or it fails: flowlet switching.
A quic-go download, in Mbit/s, one run a cell:

| | `clean` | with relays up to 9 ms apart | 100 Mbit/s at 30 ms |
|---|---|---|---|
| Paths take turns | 4.9 | 1.5 | 8.0 |
| **Flowlets** | **17.3** | **17.1** | **83** |

The price is paid when that path freezes. In the model, of 4,000 datagrams sent while three paths froze in turn, 49 were lost, and none before. Calls keep their own choice of path.
On a lossy link such programs are as slow as ever.

# Whole-device mode: routes and names

## Routes

Two half-default routes plus a host route for each relay would need redoing whenever a relay or the gateway changed, and
would let any program reach a relay outside the tunnel. Marking our own sockets and adding policy rules, as wg-quick
does, needs neither. After a crash the rules point to an empty table, so the machine is online and unprotected. Failing
closed was the alternative; it would leave someone offline with no program running to explain why.

## Names

Keeping the local network reachable also keeps the router's resolver reachable, and that leaks every name. Port 53 gets
a rule of its own. Then somebody has to answer:

| Option | For | Against |
|---|---|---|
| Redirect to a built-in public resolver | real answers | a third party that nobody chose; a lossy round trip before each new site |
| Stand-in addresses for every query | no round trip; domain rules are exact | overrides a resolver that the user chose on purpose |
| Learn addresses from real answers, for rules | real answers | a direct rule would also take every site that shares a CDN address |

We use stand-ins only where the question cannot be passed on (a private resolver) or a rule needs the name. `--dns` gives
the first option to those who want it. A stand-in is a hash of the name: with a counter, an address that a program kept
over a restart would lead to some other site.

## The leak that the tests missed

The leak test passed with glibc asking a router. With a real systemd-resolved 252 in the namespace, the resolver saw
every name arrive from the subscriber's own address. It binds each query to the interface, and the kernel then skips
routes through any other device. The client now registers a resolver on its own device with `resolvectl`, and refuses to
start if that fails. In the same set-up the only name that left was the one with a direct rule.

## Speed

The stack's cost is per packet, and these packets never reach a wire, so the MTU is 32 KB and offloads are off. All
figures are single transfers on an open link, on a busy machine, and so are rough.

| Tried | Result |
|---|---|
| 16 KB MTU, 128 KB buffers, `GOGC=20` | 382 Mbit/s up, against 805 for SOCKS5 |
| 32 KB MTU, 256 KB buffers, `GOGC=50` | 800 up, against 1,175 |
| 64 KB MTU, 512 KB buffers | no gain that three runs could show, for twice the buffers |
| Writing packets from a goroutine of their own | 813 to 938 up (medians of six); downloads unchanged |

The first version wrote each packet inline, on the guess that a queue would only add a goroutine switch. But the kernel
runs the application's TCP inside our write of an ACK, and that write was on the goroutine that feeds the tunnel.

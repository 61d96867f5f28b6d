# The second release against the first

Commit 0c2b00c against d55d350, alternately. Three fixes followed it: d702b26, d3e3ed7, and shorter segments for tls carriers.

## The fleet

The command is in [the manual](figures-of-earlier-builds.md#the-fleet); seeds 31, 32 and 33, on 32 cores.

| | d55d350 | 0c2b00c |
|---|---|---|
| Fetch p99 from 50 to 66 s, ms | 473, 433, 407 | 255, 258, 253 |
| Fetch p50, ms | 224, 222, 222 | 231, 231, 231 |
| Failed in that time | 1, 1, 3 | none |
| Calls on time, % | 96.9, 95.7, 97.9 | 99.5 |
| First burn, kept a carrier: works again, p99, s | 2.49, 12.9, 1.91 | 0.33, 0.34, 0.33 |
| Lost every carrier | 3, 7 and 4 did not recover | 4.5 s at most |
| Exit killed: works again, p99, s | 3.82, failed, 8.65 | 0.84, 0.83, 1.00 |
| Its failed fetches | 27, 35, 42 | 5, 4, 2 |

Each ran its own lab, so this is not one measure. The old lab leaves out unfinished fetches and newcomers; with those counted, d55d350's p99 was 16.2, 0.43 and 10.2 s
on other seeds ([shared knowledge](shared-knowledge.md)). The new lab has twice the workers, and lets a user play five videos at most.

The window of the headline begins half a minute after the last arrival. While everybody is new the p99 is 1.6 to 1.9 s, since a first dial cannot be advised.

## One user

Three seeds a value, on 8 cores.

| | `baseline` | d55d350 | 0c2b00c |
|---|---|---|---|
| `lossy`: fetch p99, ms | 290, 290 | 298, 320 | 286, 254 |
| Page p95, ms | 1,207, 1,178 | 1,303, 1,285 | 1,468, 1,259 |
| Download, Mbit/s | 8.55, 8.37 | 8.62, 8.30 | 8.68, 8.21 |
| Call on time downwards, % | 99.8, 99.9 | 99.8, 99.9 | 99.7, 99.8 |
| `hostile`: fetch p99; p99.9 from too few samples, ms | | 280; 371 | 263; 509 |
| `clean`: fetch p99, ms | | 244 | 244 |

A lucky lone client was near the floor already, and is little changed. The worst single runs were a page p95 of 2,118 ms and a download of 7.28 Mbit/s.
`all-freeze` fell from 0.76 to 0.67 KB/s and broke `P4.progress` in seeds 101 and 102, on a machine whose timers were late. That is not traced.

### Again, at 4aa0469

`lab bench lossy --for 70s --seeds 8`, alternately on 32 idle cores, with seeds from 301, 309 and 317. The last column is one set of three seeds of 120 s at 9dfd797, eight trials at once on 12 cores of a busy machine.

| | d55d350 | 4aa0469 | Busy: `baseline`, d55d350, 9dfd797 |
|---|---|---|---|
| Fetch p99, ms | 282, 285, 289 | 255, 266, 255 | 335, 343, 310 |
| The worst seed's | 366, 296, 370 | 289, 359, 294 | 367, 373, 322 |
| Page p50, ms | 708, 711, 729 | 739, 749, 758 | 787, 772, 834 |
| Download, Mbit/s | 8.61, 8.54, 8.56 | 8.45, 8.39, 8.34 | 7.96, 8.00, 7.42 |

So the tail of fetches is a tenth shorter, and pages are 4 to 8% slower and downloads 2 to 7%. We did not trace which change costs that.

### Each way in, and distance

One run each. With eight fetches a second on `lossy`, the p99 was 308 ms through SOCKS5, 301 through HTTP and 320 through `--tun`; an `open` download ran at 2.8, 2.6 and 1.5 Gbit/s.
The gaps were elsewhere: in [HTTP/3](http3-in-the-tunnel.md), [requests on an old connection](chained-requests.md) and [large rule lists](client-memory.md#large-rule-lists).
With the origin 150 ms from the exit, a fetch took 681 ms at p50 against a floor of 660, and a download of 100 Mbit/s lost 2%. With relays 17 to 200 ms from the exit, p50 and p99 were 283 and 432 ms.

## The independent checks

The first, at 49ac5a6 and 9e12f68, found a client that fell silent with a carrier in hand, and several tests that had been loosened. The second, at 0c2b00c,
had 12,000 seeds from 97000001, chaos seeds 97001 to 97003, and a client and judge of its own on four machines. It found [a datagram that reached another user after a
power cut](udp-ports.md#a-power-cut-that-was-too-short), and [a session lost as its standby was upgraded](upgrades.md). [The manual](figures-of-earlier-builds.md#the-promises) has the counts.

Not traced: `P3.reach` in chaos 97001; `P2.streams`, `P4.abandon` and `P5.apart` in 97002; `censor` 97001639, 97002055 and 97002119; `chaos` 97001588 and 97002275; `weather` 97000713.

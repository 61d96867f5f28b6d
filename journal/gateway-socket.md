# The gateway's socket

## The problem

The gateway used the WireGuard library's sockets on the wildcard address, and a plain socket of its own on any other. [Testers found four faults](bugs/the-gateways-sockets-failed-some-devices.md) in the two.
`sys/udpio` already keeps addresses apart, answers from the dialled one, sends singly where a batch needs fragments, and never waits. So one bind on it replaces both. A coroutine turns its callback into WireGuard's pull, with no channel between them.

## Devices that have left

Not waiting is not enough. Linux holds up to 208 KiB for each neighbour that does not answer ARP, and charges that to the socket. An ordinary user's socket often has 416 KiB, so two departed phones could fill it, and everybody's packets would be dropped.

| Option | Verdict |
|---|---|
| A larger buffer | It needs root or a changed `wmem_max`, and only raises the number of phones |
| A socket for each device | They would share a port, and so receive as well. Not built |
| Send nothing to a device that has been silent for a second | One that only receives datagrams is silent for 10 s at a time. Not built |
| **Silent devices share half of the buffer, and get nothing after 17 s** | Each packet from a device assures it of 16. Handshakes always pass, and bring back one whose keep-alive was lost |

The counts need no table. WireGuard keeps the endpoint of a peer's last authentic packet, so counts in that object begin again exactly when the device is heard.

That rule alone [starved a device that only receives datagrams](bugs/a-device-that-only-receives-was-starved.md) whenever others held half of the buffer. So a silent device may also use a third quarter, if it leaves room there for what it was offered in about the last 50 ms.
The heaviest devices are thus refused first. One that only receives still loses packets beside lighter ones that have left, or beside a download that fills the whole buffer.

## What it costs

These are four runs of `BenchmarkGateway` in turn, on three cores of a busy machine. The second column of each pair is the later run. "After" also has the rolls of open connections. No fetch failed in any.

| | Before | Before | After | After |
|---|---|---|---|---|
| The devices' fetch p99, ms | 355 | 552 | 292 | 305 |
| A lone client's, ms | 221 | 222 | 222 | 221 |
| A page's median, ms | 520 | 566 | 547 | 580 |
| A video segment's median, ms | 664 | 644 | 777 | 1,027 |
| The gateway's cores | 0.40 | 0.35 | 0.33 | 0.34 |
| Its peak memory, MB | 186 | 211 | 162 | 153 |

Video segments were slower in both runs after the change. A third run after it had a median segment of 424 ms, a fetch p99 of 242 ms and 0.39 cores, so the machine's load is the likelier cause. The third run before it was cut off with no result.

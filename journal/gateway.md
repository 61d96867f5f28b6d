# A gateway for stock apps

## The problem

A trial of the fourth release as a new operator found no way in for an iPhone, a Mac or a television. It also found that a client
with another server in front of it stopped at 2,048 streams, and that neither its status nor its log said why.

## One stack for each device

WireGuard's packets have to end in a network stack, as those of `--tun` do.

| Option | What it needs |
|---|---|
| One stack and one resolver for all, as `--tun` has for a router's guests | Every table must be shared out among devices. Stand-in addresses must be kept from other devices, which `--tun` does by giving real addresses, at a round trip for each new name |
| **A stack and a resolver for each device** | Memory for each. Limits, stand-ins and removal need no new code, and no packet can pass between devices |

Only the second was built. A stack starts with its device's first packet. With 200 busy devices the whole gateway peaked at 175 MB.

`--tun` tells a guest by its packets' hop limit, which a WireGuard device chooses for itself. So the gateway does not use that. A fence round the direct network
refuses every address that is not public or is on one of the machine's subnets, after names have been looked up.

The stack's buffers were sized for an application on the same machine, and grew only past 80 Mbit/s, which a small buffer never reaches across a real first hop.
The first rule for a remote device was 26 KB in 100 ms, and it failed at the round trip that it was worked out for. A write is larger than the buffer, and so takes two round trips. The rule is now 16 KB in a second.

These are of wireguard-go and wg-quick, through a UDP forwarder that delays and drops. Each figure is one download of 10 s. The machine was much busier for the second column, which is probably why its first row is lower: there both rules lend the large buffer.

| First hop | 26 KB in 100 ms | 16 KB in a second |
|---|---|---|
| 20 ms | 41 Mbit/s | 16, 28 |
| 50 ms | 4.7 | 9.6, 17 |
| 50 ms, 1% loss each way | 1.9 | 2.3, 2.5 |

With loss the limit is the stack's Reno. By the first rule, 3% gave 1.4 Mbit/s, and 5% at 100 ms gave 0.6.

## Fair turns

The exit decides what goes down, so it has to know whose a stream is. One byte after the destination says that. Each class of the schedule has a line for each user, and the lines take turns.
Holding a greedy device back by reading its streams slowly would have needed no change on the wire, but the gateway would have had to guess the link's rate, which the exit's controller knows.

At first classes always came before users, so that a short fetch waited for nobody's download. But one device's hundreds of streams stay in an early class, and another's long transfer then had as little as one turn in 36.
Putting users first throughout would make every fetch wait for a packet of each user who downloads. So half of the turns now go round the users, or a quarter while short flights wait, and each gives its turn to its earliest class.

| A light device beside | Classes first | Some turns by user |
|---|---|---|
| 300 uploads, on 5 Mbit/s: an echo of 1 MB | 54 s | 8 s |
| 500 downloads that fill their windows, on 20 Mbit/s: a page of 300 KB | 3.0 and 3.1 s | 0.9 s |
| The same: 5 MB | 20 and 7 s | 8 s |
| 100 streams of replies of 100 KB, in the model: a download's share | 6% | over 20% |

Datagrams are shared out by flow, as before. Beside a flood of 26 Mbit/s into that uplink, from 1 to 1,000 sockets, another device's call lost no packet and its fetches took up to 0.7 s.

In the model, one download beside another user's eight gets half of the link. Simulated seeds give the same histories as before for a session that is not shared.

## 20,480 streams

Raising the constant would have let one account make an exit remember ten times as many refused streams, which admission does not count. So the limit of 2,048 stays, and the exit adds one for each stream that it has admitted.
A client's own limit follows its `MemoryLimit`, since that setting already says how small the machine is. A phone keeps 2,048.

The model carries 20,000 streams in one session. Real processes were not taken that far, since the test machine allows a process 20,000 open files.

## Idle streams

A stream's first window was the session's spare memory divided by twice its open streams, so that [unread streams](session-memory.md) could not be promised too much. With 600 idle chats every page began at the floor of 16 KiB.
Only streams that began in the last two to four seconds now count. An older one is idle, or has already borrowed what it holds.

| In the model, at 200 Mbit/s | All open streams count | New ones count |
|---|---|---|
| A page's median at 5% loss, alone | 416 ms | 416 ms |
| The same beside 600 idle streams | 752 ms | 422 ms |
| The slowest fetch while 1,000 streams, opened one by one, all wake and are not read | 1.4 s | 0.5 s |

The last row is the case that the old rule guarded against. Memory stays within the pool, and the session falls quiet, since credit that finds no memory lapses.

## The exit's own limit

Real processes never came near 20,480 streams. An empty exit with 2 GiB refused one account's 3,562nd, since an account must leave room for others. The gateway's rule that a device leaves as many as it has was therefore never in force.
One device could take them all, every other was then refused, and neither the status nor the log said so.

A fixed cap for each device would fail on an exit that is busier. Admitting a device's first streams whatever the account has would let any account claim 255 such allowances.
So the exit counts the asking user's streams twice, which only ever refuses sooner. At an exit with 128 MiB two users got 281 and 0 streams before, and 210 and 53 after. The status now tells of the exit's refusals.

With 3,561 streams of four devices, every one answered after an outage of 30 s and after its exit's upgrade. When the exit was killed, all were reset within 3 s.

A removed device's downloads take 2 s to give up, since its acknowledgements no longer pass. Devices that were removed together were stopped in turn, and are now stopped at once.

## 200 devices, and video segments of 14 s

`BenchmarkGateway` had segments of up to 14 s, and the first guess was an exit short of CPU. That was wrong: the exit used 0.2 to 0.3 of a core.
A trace of the exit's controller showed its rate at 3 to 15 Mbit/s on a link of 200, for most of a minute, while the devices asked for 35. Up to 1,100 streams waited in line.
The delays that it read were scattered by 3 to 10 ms, and it took any of over 2 to 8 ms for a queue. So it seldom had the three calm rounds after which it speeds up. In one run it found the link's rate after 50 s.

That scatter comes from the machine, which lost up to two fifths of its time to other tenants, and ran everything on three cores. The devices also shared the middlebox's process, and now have their own. That alone did not cure it.
The model did not reproduce the collapse. With pauses of either end a download kept over 90 Mbit/s, and with relays that hold packets for 3 to 10 ms, segments took under 0.8 s.
A jitter of 30 ms did give segments of 5 and 10 s. So why real scatter does more harm is not known, and the controller is unchanged.

| Build | Time lost in the devices' run | Fetch p99, ms | A lone client's | Page p50, ms | Slowest segment, s |
|---|---|---|---|---|---|
| Before these changes, beside other tests | not recorded | 13,634 | 280 | 1,435 | 26 |
| The same, alone | about 30% | 8% failed | not recorded | failed | failed |
| New first windows, and devices apart; beside other tests | 0 to 8% | 1,877 | 265 | 1,872 | 33 |
| With turns by user too | 10 to 38% | 529 | 271 | 1,171 | 15 |
| All changes | 12 to 39% | 979 | 251 | 929 | 8.6 |
| All changes | 25 to 34% | 314 | 381 | 664 | 3.8 |
| All changes | 7 to 24% | 322 | 252 | 571 | 1.8 |

The machine's load changed between the runs, so the rows do not show what each change gains. The goal of 1.2 times a lone client's p99 was met only where the lone client was itself slow.

## On a quiet machine

These are four runs of `BenchmarkGateway` on 2cb55afb, side by side, each on five cores of a 32-core AMD EPYC that ran only such trials. The devices made 2,458 fetches in each, and the lone client 1,213. None failed, and no stream broke.

| | Run 1 | Run 2 | Run 3 | Run 4 | Target |
|---|---|---|---|---|---|
| The devices' fetch p99, ms | 223 | 222 | 222 | 222 | |
| A lone client's, ms | 215 | 214 | 214 | 213 | |
| Their ratio | 1.04 | 1.04 | 1.04 | 1.04 | 1.2 |
| The gateway's cores | 0.52 | 0.51 | 0.51 | 0.51 | 1 |
| Its peak memory, MB | 170 | 165 | 162 | 165 | 500 |
| A lone client's download, Mbit/s | 170 | 168 | 170 | 168 | |

So the targets are met where the machine keeps time. All four runs draw the same arrivals, and the waits of pages and video segments were not kept.
Two more runs, on four cores each, followed [a limit on sockets' buffers](domestic-hop.md#fifty-users-and-buffers-that-took-a-sessions-memory). Their ratios were 1.07 and 1.05, with 0.46 cores and 163 and 159 MB, and the median page took 456 and 450 ms.

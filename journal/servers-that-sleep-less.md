# Servers that sleep less

The goals were half of 66f486e9's CPU for an exit, 0.45 for a relay's tls carriers, and 0.65 for the lab's workers. **All three are missed.** This page has what was gained, and where the rest is.
Unless it says otherwise, a figure is from three cores of a busy AMD EPYC virtual machine, which ran the whole swarm.

## One processor while that is enough

An exit at 143 Mbit/s spent 16% of its time on sleeping and waking. Its loop already kept a processor between ticks, and already started a second worker only when tasks waited.
But the standby's link, dials and handshakes have goroutines of their own, and Go woke another thread for each of their events. At a relay, every tls carrier has such goroutines.

These were switched at random every 150 ms inside one run of 550 sessions on `lossy`. Each is CPU for the same packets, and is known to within 3 to 5%.

| An exit at 154 Mbit/s | CPU | Kept |
|---|---|---|
| As it was, with a tick of 0.5 ms | 1 | |
| A tick of 1 ms; of 2 ms | 0.91; 0.85 | Yes, as the load grows, up to one core |
| Of 4 ms, and help after 6 ms | 0.81 | No: a fetch waits for five ticks, and the pacer makes up for only 3 ms |
| 2 ms, and writes to the standby every 10 ms, not 3 | 0.84 | No |
| One processor, which the loop gives up between ticks | 1.04 | No |
| One processor, which it keeps, and lends to other goroutines once a tick | 0.88 | Yes |
| That with 2 ms; with 4 ms | 0.76; 0.72 | The first |

So a process that serves a crowd now sets `GOMAXPROCS` to one after a second under 0.65 of a core. It takes all its processors back as soon as the loop has had no nap for 8 ms, is strained, or has no crowd.
The last rule leaves a single fast transfer and an idle server as they were. The first two keep a burst of handshakes from being turned away, which happened to the prototype that had one thread for good.

| Other design | Why not |
|---|---|
| Move tls carriers, dials and the standby's link into the loop | Each would become a state machine, with a second copy of its logic for clients. With one processor they run by the tick as they are. By the profile, their goroutines now cost a relay 7 to 9% more. Not built. |
| A loop for each core, with its own sessions | Above one core, sleeping is [about 1%](a-large-exits-death.md#sleeping-less-did-not-help-a-busy-exit) of an exit. Not built. |

The loop lends its processor by writing to an eventfd and waiting for that, since Go looks at its poller only when nothing else can run. `runtime.Gosched` alone would leave sockets unread for 10 ms.

## A relay's tls carriers

Most of the regression was [a bug](bugs/five-copies-on-a-clean-link.md). These are µs of relays' CPU a second for each of 350 sessions on `tcp-only,loss=0`, with three relays.

| Each on top of the last | As root | With the kernel's TCP |
|---|---|---|
| 66f486e9, three runs | 1,160, 1,200, 1,200 | 993, 1,019, 952; only the last was valid |
| That bug fixed, and the processor kept; one run, under the profiler | 1,100 | 745 |
| Packets and reports go to each exit once a tick; three runs that alternated with the first row's | 933, 926, 690 | 567, 614, 581 |

That is 0.77 and 0.59. As root, a quarter of what is left is one `sendto` for each segment, and over half of that is the receiver's work, which loopback charges to the sender.
A raw socket has no segmentation offload. `sendmmsg` would save only the calls' entry, about 2% by the profile, and was not built. A packet socket has offload, but goes round routing and the firewall.

## On 32 cores

These alternated with 66f486e9 on 32 cores of a shared AMD EPYC machine, with seeds 1 to 3. All twelve runs were valid, and broke no clause.

    S="larchway lab swarm --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s"
    $S --sessions 5000 --relays 40 --profile lossy --ramp 25s --settle 8s --quiet 10s
    sudo $S --sessions 1600 --relays 4 --profile tcp-only,loss=0 --ramp 12s --settle 7s --quiet 6s

| | 66f486e9 | New | Ratio of medians |
|---|---|---|---|
| `lossy`: the exit at 1.1 Gbit/s, s a GB | 21.3, 20.7, 20.1 | 20.3, 20.7, 21.7 | 1.00 |
| Fetch p50, ms | 238, 238, 238 | 248, 248, 250 | |
| Fetch p99, ms | 263, 258, 263 | 285, 288, 285 | |
| A worker's cores | 2.16, 2.25, 2.14 | 2.04, 2.15, 2.18 | 1.00 |
| tls: relays' µs a second for a session | 1,242, 1,370, 1,389 | 794, 853, 844 | 0.62 |
| The exits' | 434, 461, 480 | 384, 422, 444 | 0.92 |
| Fetch p99, ms | 236, 240, 229 | 250, 276, 243 | |
| A relay's peak, MiB | 137, 136, 138 | 296, 282, 296 | |

We had hoped that a tick of 2 ms would also help an exit with three busy cores. It saved nothing and slowed fetches, so the tick is now short again above one core, as it was in 66f486e9. Those runs were not repeated.

The new relay ran TCP itself for all of its 1,580 carriers, and the old one for 1,024 at most. It also lent each a pooled buffer for a burst, which was not timed by itself; allocating those had been 3% of the profile.
Its memory is not traced. Each such carrier has a buffer of its largest segment, which is over 50 KB on loopback, so a real relay may need far less.

## The lab, and the kill of 10,000

We had blamed the lab's collapse on the clients' CPU alone. But a kill of 700 sessions on three cores shed 5,335 datagrams for being over a second late, while timers were at most 67 ms late.
The middlebox's reader made way for other goroutines after every 16 datagrams, and so got no more of the process than one client. Go also runs timers before goroutines that sockets have woken, so clients pinged again before they had read the answers.

| One run each, on three cores | Works again at p99, s | Shed | Carriers abandoned |
|---|---|---|---|
| Before, under the profiler | 6.8 | 5,335 | 730 |
| The middlebox reads on while datagrams wait | 2.0 | 0 | 3 |
| And a client keeps time on one goroutine; the host took 11% in this run | 4.9 | 7,527 | 653 |

That goroutine spares the growth of a new stack for each timeout, which was 4 to 8% of a worker's profile. After the last run we also had it let input go first when its timer is late. That was not measured by itself.

With all of this, [the kill of 10,000](a-large-exits-death.md) ran on 32 cores.

| Seed | Seconds that the host withheld | Works again: p50; p99, s | Carriers abandoned | Dials in the 25 s | Clauses broken |
|---|---|---|---|---|---|
| 77301 | 124 | 2.6; 3.4 | 843 | 21 | none |
| 77302 | 9 | 1.6; 2.1 | 10 | 33 | none |
| 77303 | 37 | 1.8; 2.3 | 17 | 39 | none |

Before, p99 was 4.5 s at best, and every run broke P3. The checker now counts none of the dials against the failover. But **no run was valid, and the goal of 2 s is missed.**
The first had its cores 88% busy. We did not keep the reasons for the other two. Two of three runs of 66f486e9 with no kill were not valid either.

In the baseline a worker took 1.11 to 1.26 cores, against 1.14 to 1.28. Nearly half of that is clients' timeouts, each of which plans everything afresh in memory that is cold. No function has over 2%.
The next step is fewer timeouts and packets for a session that is in use, which changes its behaviour.

## An exit of two cores

Before these changes, 5,000 sessions were offered to one in three runs. It was full at 730 to 740 Mbit/s, which is 21 s a GB, and held 3,650 to 3,840 of them. Fetch p99 was 0.8 to 1.8 s. 66f486e9 did the same.
So it turned sessions away only with both cores full, but 1 Gbit/s needs 15 s a GB. We did not repeat this, since a full exit has no sleep to save.

## Relays that resend

This is a first model, from the session core as it is. If relays hid the client's loss, the trunk would carry what it does on `clean`. A fetch would wait as on `lossy`, and for two round trips to the exit besides.
A relay could repair only within one carrier, for which a session with one path stands in.

    larchway lab model --job main --seeds 12 --pool --for 60s --paths 4 clean lossy lossy,rtt=140ms

| | Bytes on the trunk for each of payload | Fetch p50; p99; p99.9, ms, with the exit beside the relay | With 40 ms between them |
|---|---|---|---|
| As now | 1.78 | 223; 244; 261 | 303; 327; 351 |
| Relays resend, by `--paths 1` | 1.08, and their reports | 222; 246; 340 | 302; 326; 420, by addition |

So the model holds for the bill, and leaves room under the goal of 1.2. It makes no fetch quicker, since repair already spares most of them a resend, and it slows one in a thousand.
It leaves out the relays' CPU and memory, carriers that freeze, and `field`.

# A large exit's death

With 10,000 light sessions on one exit and two standbys, service came back after 13 to 22 s at p99. Clients dialled, and the checker saw P5 broken. The failover had filled the machine.

    larchway lab swarm kill --sessions 10000 --relays 40 --exits 3 --spares 2 --exit-cores 4 --exit-memory 4294967296 --workers 8 --worker-cores 3 \
        --traffic 0.115 --fetch-gap 10s --ramp 50s --settle 25s --quiet 15s --watch 25s --profile lossy,penalty=2m --seed 77301

## The breaches of P5 were the lab's

We starved 1,800 sessions on three cores, and got 39 breaches. Every one involved an old UDP flow that the middlebox had forgotten as idle and then counted again. Some "reopened" seconds after the client had closed their sockets.
The middlebox dated a flow's start by the kernel's time of arrival, but judged idleness by the time at which it got round to reading. With a keep-alive every 20 s, being 10 s behind was enough.

It now judges both by arrival, and does not sweep away a flow whose packets may still be unread. The same run then had no breach in 9,120 pairs of dials, with the middlebox up to 19 s behind and timers 3.9 s late. That is one run of each, and we did not have the original runs' histories.

## What a takeover costs

We had expected the handshakes. In a profile of 295 takeovers, they were 0.45 s of the 5.4 s that the clients and the middlebox spent, and 0.76 s of the standbys' 3.05 s.
The rest is packets. In the simulator on `lossy` a takeover takes about 450, both ways, where a quiet session has 43 in the same 24 s.
About a third come after it, because the application reopens its streams and the session is then in use for ten seconds.

So **later joins are not derived from the first**. By that profile it would save about 6% at a client and 12% at an exit, and those joins would lose their own forward secrecy.
Every join still has a whole Noise handshake, and nothing has changed about forward secrecy.

## The design

The total is hard to shrink, but little of it is urgent. Only the standby knows how large the crowd is, and only the client knows whether its user is waiting.
So the standby's notice carries a *spread*: 3 ms for each orphan, up to 20 s, or none for under 667. A client waits up to half as long as its user has been quiet, and no longer than the spread.
It goes at once if it is used, or has asked the primary anything.

| Other option | Why not |
|---|---|
| The standby sends notices slowly | An idle client would send its next request to the dead exit, and take 2 s to find out. Not built. |
| A long wait for every idle session | A fleet of 60 exits gives each standby under 100 orphans, who would wait for nothing. |
| A longer notice | Earlier clients would ignore it. The spread takes two of the nonce's eight bytes instead, under a mask, so notices still look unrelated. |

These are packets for one session in the simulator, as means of 40 seeds. The rows were measured in this order.

| Change | What is counted | Before | After |
|---|---|---|---|
| A race stops at 36 pings, and pongs bring no further probes while it lasts | A waiting session's, sent in the first 0.4 s | 177 | 142 |
| In a crowd, the other carriers join 0.75 to 3 s later. A stale flag had always made them join at once | Its Hellos in the first second | 15 | 5.5 |
| In a crowd, a notice is repeated on one route at a time | Packets to an idle session in the first 0.1 s | 16 | 7 |
| A warning does not make an idle client test its carriers | Its pings in the first 2 s | 24 | 2.9 |

Two more changes were not measured by themselves. A standby checks a token once for all of a takeover's Hellos. A client looks up a relay's rating once for each piece of advice, which had been 5% of the workers' profile.

The shorter race has less evidence. With a live primary that its standby calls dead, and losses in bursts of 50 ms, 3,998 seeds had 6 needless takeovers, against 4 before.

## Results

These ran alternately with 66f486e9 on 32 cores of a shared AMD EPYC machine. With 5,000 sessions the ramp was 25 s, the baseline 6 s and the watch 20 s, and the seeds were 77301 to 77303.

| 5,000 sessions | 66f486e9 | Now |
|---|---|---|
| Valid runs | 0 of 3 | 3 of 3 |
| Works again, p50, s | 1.36, 1.28, 1.23 | 0.59, 0.64, 0.59 |
| p99, s | 1.78, 1.46, 1.50 | 0.75, 0.76, 0.76 |
| Sessions that stalled for 1 s | 510, 487, 408 | 0, 0, 0 |
| Messages that failed, of about 320 | 44, 39, 38 | 49, 45, 42 |
| A worker's cores in the 20 s | 1.23, 1.24, 1.21 | 1.18, 1.17, 1.15 |

No clause broke in those. A few more messages fail, because an idle stream stays dead for longer before its application is told.

**With 10,000 sessions the goal is missed**, and no run was valid.

| Build | Seconds that the host withheld | Works again: p50; p99, s | Dials | Broken |
|---|---|---|---|---|
| 66f486e9 | 53 | 11.8; 17.3 | 5,307 | P3's standby and no-dial; the report was cut off there |
| Now | 192 | 1.6; 4.5 | 84 | P3's no-dial |
| Now, seed 77302 | 961 | 14.2; 14% failed | 6,659 | P3's no-dial, P4's progress, and healthy carriers were abandoned |
| Now, before the last two changes below | 300 | 5.1; 17.0 | 2,252 | The same |

The work has been moved, and only about a tenth of it removed. The clients share 24 cores, of which 9 are busy before the kill, and the sessions in use all come within 2.4 s.
Once the middlebox is late, clients abandon carriers and ping harder, and the lab does not recover. The next step is fewer packets in a session's ten seconds of use, and a pilot that plans less often.

## Sleeping less did not help a busy exit

The goal was half of an exit's CPU for a GB. These are single runs of 5,000 sessions at about 870 Mbit/s on `lossy`, on the same machine, and none was valid.

| Tick; wait before a second worker joins, ms | CPU-seconds for a GB | Fetch p50, ms |
|---|---|---|
| 0.5; 2, as now | 27.5 | 240 |
| 0.5; 6 | 26.8 | 248 |
| 1; 4 | 26.7 | 250 |
| 2; 8 | 27.4 | 266 |
| As now, with three cores and not eight, at 683 Mbit/s | 28.8 | 238 |

At this load three cores are busy, and looking for work is about 1% of the profile. Turns are 45%, input 20%, flushes 13% and handshakes 11%. The gains from sleeping less were found on an exit with less than one core of work.
We kept the loop as it was. [An earlier try](what-a-server-can-still-save.md) had the same result.

## Two more changes

**Admission.** Any strain of 100 ms limited an exit's growth to 2% a second, so a hiccup of the machine's turned sessions away from an exit with five idle cores. That now needs the loop's workers to be 60% busy too.
In one pair of runs on a host that withheld much time, 66f486e9 had admitted 3,027 of 5,000 sessions by the end of the baseline, and this build 4,985. A strain of 500 ms still slows admission, whatever its cause.

**Advice** left at 500 notes a second, so 20,000 sessions needed 40 s. Batches now grow so that a round takes 1.5 s. We first kept the old pace for an exit that is short of CPU, but on crowded cores that left three quarters untold after 5 s.
In a test with no clients, 20,000 sessions were all handed their notes 2.1 s after the bulletin. We have not measured their delivery.

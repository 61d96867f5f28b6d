# One controller paces tls carriers, by their relays' reports

This replaces the governor of [tls beside a neighbour](tls-beside-a-neighbour.md) wherever a relay runs TCP itself, and the repeats that such a relay [chose by itself](repeats-ahead-of-loss.md).

## The problem

A byte on tls passed the session's window, the relay's governor and a TCP, and each kept a queue. The window had to cover the stalls of a reader that waits behind holes, so most of it lay at the relay, in front of every page.
Each of a session's governors also decided alone whether to compete with a neighbour. For a phone with UDP blocked, pages took 2.1 s at p95 with 3% loss, where UDP takes 0.8 s. Beside a CUBIC download, fetch p99 was 12 s.

The session's controller had been tried on tls, and failed because receipts show no loss and take each hole for a queue. Only the end of the connection sees segments, and a relay with the TCP helper is such an end.

## The design

The relay sends each packet as it comes, and reports ten times a round trip what became of its segments. The exit feeds those reports to the controller that its quic carriers use, and gives each packet a *care*, which says how often to repeat it.

| Question | Answer | Why |
|---|---|---|
| How is a packet named? | By its join's slot and number, which the relay can read | A count of packets goes wrong at the first loss on the trunk, and with a second join |
| What if a report is lost? | Its counts run from the start, and the rest is a sample | Nothing needs an acknowledgement |
| Where does the care travel? | In the kind of the trunk's record | A full packet fills its datagram, and a separate order could be lost |
| Which copy was acknowledged? | The echoed timestamp tells, if the segment came in order. Otherwise the acknowledgement only bounds the delay, and the estimate moves no further than it must | A link that short flights and their repeats had filled would otherwise give no sample |
| Was the first copy lost? | It is judged when a later first copy arrives, unless it was repeated in between | Counting whatever is known favours the segments that arrived |
| Is the queue an upload's? | The client's timestamps show the wait on the way back, if they count milliseconds | The controller needs the delay one way |
| May the relay still hold a packet? | Its report has the room in the client's window, and the exit stays within that | A young connection's window is 64 KB |
| Does the TCP end at the client? | Only once a receipt has come about as soon as TCP's acknowledgement | A proxy acknowledges at once, and the controller would flood it |
| Can a relay lie? | It can charge at most five bytes for each that it is given, and report no wait longer than the packet has been gone. [More checks came later](a-relay-that-lies.md) | Otherwise one relay could stop all of a session's carriers |
| Has one path failed? | When a packet that left a round trip later has arrived on another | Short flights no longer have copies on every path |

The governor remains for a relay with no helper, for a CDN, behind a box that reassembles, for an exit of an earlier release, and for every upload. Each case falls back by itself, since a packet with no care is governed.

A relay now takes every direct carrier from the kernel, while it awaits the client's first message. A neighbour's queue loses almost nothing, so waiting for loss would miss that case.
The limit of 1,024 such carriers is gone. A raw socket's filter now holds 500 and searches them in groups, and all their unacknowledged bytes share 512 MiB.

## What each choice gained

These are from the model, which runs the session and the relay's TCP on a virtual clock. It is the main job on three carriers, for three seeds of 30 s. Cells are fetch p90 and page p95 in ms, and the download in Mbit/s.

| | 3% loss | 30% loss | The walk recording | 2 Mbit/s, 1% loss |
|---|---|---|---|---|
| The first whole version | 258; 1,013; 12.5 | 425; 2,127; 6.3 | 499; 2,149; 5.0 | 1,509; 15,229; 0.23 |
| Pages on a path apart from the download (kept) | 256; 980; 12.6 | 429; 1,983; 6.8 | 473; 2,033; 5.1 | 1,925; 25,483; 0.17 |
| Each packet of a short flight on the emptiest path, not all on one (kept) | 250; 985; 12.5 | 434; 1,989; 6.5 | 468; 2,152; 5.0 | 1,467; 14,534; 0.25 |
| Repeats until a hole's risk is 0.03%, not 0.1% | 257; 987; 12.4 | the same | 546; 2,507; 4.3 | 1,484; 16,840; 0.24 |
| Repeats limited to 12% of the rate, not 20% (15% was kept) | 259; 1,014; 12.6 | 489; 1,886; 6.6 | 504; 2,026; 5.2 | 1,255; 11,787; 0.35 |

Letting a short flight pass 40 ms of the debt that reported resends leave took fetch p50 and p99 from 234 and 379 ms to 212 and 320 behind a policer for each flow, and from 321 and 778 to 302 and 718 at 30% loss (two seeds).

## With real packets

Cells are fetch p99 and page p95 in ms, and the download in Mbit/s. Runs lasted 24 to 40 s on a shared machine, with timers 3 to 9 ms late, and each cell has one or two. The later columns also have [skipping](skipping-holes.md).

| Link | Before | This design | With the later changes to the controller |
|---|---|---|---|
| 3% loss | 539; 2,055; 12.9 | 342; 905; 12.1 | 384; 1,158; 11.1 |
| 10% | 1,321; 2,960; 9.1 | 607; 1,176; 10.7 | 547; 1,385; 9.4 |
| 30% | 14,999; failed; 0.8 | 628 to 4,423; 1,776 to 4,620; 4.5 to 6.0 (three runs) | 1,338; failed; 4.9 |
| Beside CUBIC | 12,567; 12,898; 2.7 | 1,780; 4,027 and 12,393; 2.1 and 0.6 | 1,815; 9,861; 1.6 |
| Beside BBR | 1,801; 8,659; 2.1 | 1,380 to 1,782; 3,967 to 7,604; 1.3 to 1.6 (three runs) | 2,451; failed; 0.4 |
| Walk | 1,460; 4,379; 5.9 | 1,108; 2,827; 4.0 | 1,200; 2,862; 4.7 |
| A policer for each flow, 3% | 437; 4,067; 3.5 | 561 and 940; 1,402 and 2,765; 3.9 and 3.3 | |

Pages beside BBR and at 30% became far slower in the last column, also with this entry's last three changes switched off. We suspect "Send less into a late link, and stop taking jitter for a queue", which bounds bulk's window by the least round trip. That was not proved.

Beside CUBIC, the first tls carrier opens after the neighbour has filled the queue. The controller then takes most of that for the route, and stops competing too soon. The slowest run at 30% had both of its carriers abandoned for a moment in their first seconds.
When timers are 15 ms late or more, the controller takes that for a queue and gets half of the download, over UDP too. The governor suffered less.

## What gained nothing

These were tried on the 32 mobile users with no UDP and under 15 Mbit/s among 200 of `people`, where 2.8% of fetches took over 5 s. Much of that is the model's upward direction, since a perfect uplink made it 1.0%.

| Change | Over 5 s |
|---|---|
| No limit on what backed-up paths may hold | 3.3%, and half as much again was sent into a policer |
| Fresh short flights first in an overload | 2.6% |
| No copy on another path unless one has fallen behind | 2.6% |
| No repeats behind a standing queue | 2.4% |

Reporting the least delay of each interval, or only the delays of the download's path, moved downloads under jitter by less than seeds do.

## Wrong guesses

- We counted every copy of a repeated segment as arriving at the usual rate, those known to be lost too. The controller then saw up to 30% more arrive than it had sent.
- We let a mere suspicion of a box that reassembles end the steering. Behind a policer that happened for seconds at a time.
- The model's phone reported no duplicates, as kernels do. Its acknowledgements of repeats then passed for such a box, and fetch p90 at 22% loss was 671 ms in place of 484.

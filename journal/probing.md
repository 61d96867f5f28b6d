# How often to ask a quiet carrier

## The problem

P4 gives 3 s to notice a freeze, on spares too, for ten seconds after any byte. The first design asked each of four
carriers every 400 ms, and retried every 80 ms once an answer was overdue. In a fleet, where most sessions send one small
message now and then, those probes were most of all packets: 270 for a message of 200 bytes. When a shared link
saturated, every answer was overdue, and the retries kept it saturated ([fleet bottlenecks](fleet-bottlenecks.md)).

Measuring that showed a second fault. On a route of 600 ms at 30% loss, a healthy carrier was abandoned 84 times an hour.
A lost probe is known to be lost only after a round trip, and by then too few retries could be answered in time.

## What the 3 s are spent on

A path is abandoned 2.7 s after the last proof that it worked. For loss alone to cause that once in 100,000 times, some
number of tries must fit before then: 17 at 30% loss each way. They need not be spread out. So the cheapest schedule
asks as late as it can, and goes dense only at a *last call*: the deadline, less a round trip, less those tries.

- The routine gap is what is left before the last call, with room to wait for two answers.
- Until the last call, a session with nothing waiting retries once for each timeout.
- On a long route the last call comes before the first answer is due, and the client does not wait for it.
- Loss is measured both ways now, the way in by gaps in packet numbers. A link that loses only downward looked clean.

## Numbers

The core alone, four paths, four simulated hours each. *Awake* sends a message every 8 s and *idle* one every five
minutes. Packets a second count both directions. "Then" is a change after 30 s, so the added delay looks like a queue.
These figures predate the next section, since when a delay that lasts counts as a longer route. That made long clean
routes dear, until [the last section](#long-clean-routes).

| Network | Awake: packets a second | Abandoned in error | Idle: packets a second | Abandoned in error |
|---|---|---|---|---|
| clean | 23.4 → 7.9 | 0 → 0 | 1.26 → 0.65 | 0 → 0 |
| lossy | 37.7 → 20.3 | 0 → 0 | 2.33 → 1.36 | 0 → 0 |
| 45% loss | 44.0 → 46.0 | 13 → 8 | 3.38 → 4.37 | 0 → 0 |
| lossy, 600 ms | 33.3 → 46.7 | 334 → 1 | 5.21 → 6.23 | 75 → 1 |
| lossy in fades of 200 ms | 46.2 → 30.8 | 79 → 117 | 2.78 → 2.12 | 5 → 2 |
| clean, then 10% loss and 400 ms | 27.5 → 16.2 | 0 → 0 | 2.31 → 1.29 | 0 → 0 |
| clean, then 30% loss and 400 ms | 35.4 → 34.0 | 4 → 1 | 4.09 → 3.64 | 1 → 0 |
| clean, then 10% loss and 1 s | 18.0 → 21.4 | 3,508 → 115 | 2.75 → 2.27 | 882 → 169 |
| clean, then 30% loss and 1 s | 22.1 → 25.3 | 9,651 → 3,534 | 6.98 → 6.02 | 4,592 → 2,736 |

The main job's figures did not move. The price is in long fades, where a quiet path now has 1.5 s of patience and not 2.2.

## A crowd behind one queue

Cheaper probes made overload *worse* by one test's measure. Forty chatty clients share a link that shrinks for a minute,
and comes back at 1.25 times their healthy need. That need had fallen from 11 to 5.5 kbit/s each, and the crowd stayed at
34 to 54 for good. Each client took the queue's drops for a lossy link, and answered with up to ten repairs a datagram,
repeated receipts and dense probes. A busy session does all that within its controller's rate. One that trickles never
meets its controller.

From one client, a full queue cannot be told from a walk into a basement, where delay and loss also rise together and
repair is just what is wanted. We nearly left it for that reason. What settled it was to ask whose traffic it is: only a
session that carries almost nothing backs off, and one fetch makes it busy. Steps, as kbit/s a client offers after the
link is back with 6.9 (clean, 250 ms of queue, squeezed to 0.7):

| Step | Offered |
|---|---|
| none | 53.8 |
| under a queue, stop counting loss, and wait for each answer | 24.2 |
| judge the queue against the session's least round trip, since a carrier dialled meanwhile has never seen less | 22.2 |
| remember the queue for 8 s, since it dips and lets drops be counted; and hold dials back | 13.1 |
| no repair under a queue unless the link lost a tenth before | 8.0 |

The basement's price, from clean to 300 ms and 30% loss in one step (300 seeds, after the third row): fetch p99 went from
1.19 to 1.25 s with a fetch a second, and from 1.81 to 2.15 s with one every 30 s. Jitter of 200 ms first passed for a queue, and
raised false abandonments from 2 to 73 in four hours. Twice the measured jitter is now taken off, and there are none.

With 3 s of queue the crowd works again but keeps the queue full, at 11 kbit/s each: a round trip over 1.5 s has quiet paths
abandoned and revived by turns. In 4 of 48 further runs, one to three of the forty had no carrier a minute later.

## What we tried or weighed, and dropped

- **Thinning retries by the queue alone.** A neighbour's bufferbloat on a lossy mobile link would then have about one probe
  in fifteen abandoned (by arithmetic, not run). So retries stay sized by the loss that came before the queue.
- **Never retrying early when the delay has risen.** We expected that to cost least. With a queue of 1 s and 10% loss it abandoned
  paths 3,631 times in four hours, for 16.8 packets a second. An abandonment leads to pings and dials, which cost far
  more than the 4.6 packets a second that prevent 97% of them.
- **Sharing one budget of retries among all paths in a total silence.** It would halve the load for a second or two, but it
  delays benching, and so every failover. Not built.

## Two traps

A path that slowed was benched before each answer, and a benched path's answers are not measured, so its timeout never
grew. The old 400 ms beat hid this by luck. A late answer now lengthens the wait for the next, without entering the estimate.

The first version never fell idle at 600 ms, and sent 43 packets a second for ever. Each round of early retries left a last
question unvouched for, which began another round before its answer could come.

## Long clean routes

A clean link is given 11 tries, in case loss sets in. At 80 ms each they took 0.9 s, so at a round trip of 400 ms the routine gap fell
to its least, and at 900 ms the last call came before every answer. The test's limits were raised to fit, which was the wrong way round.

Tries are spread out because loss comes in fades, and only those that the *measured* loss calls for need to be. The rest may
be 30 ms apart. A clean link also waits for one answer before the last call, not two, and asks again before a long route has answered.

| Packets a second, awake | Before | After |
|---|---|---|
| clean, 400 ms | 20.8 | 8.0 |
| clean, 900 ms | 36.1 | 21.9 |
| lossy | 20.4 | 20.6 |
| lossy, 600 ms | 46.7 | 46.3 |

A session in a crowd has no last call, so the walk into a basement still raises false alarms. 9a266f1 gave it one. Over six changes from clean to
400 ms and 30% loss, they fell from about 380 to 22. But a crowd squeezed to 0.7 of its need then offered 10.7 kbit/s each, not 6.9. A
congested client waits 12 s before it replaces a carrier, so these alarms should cost no dial, and we removed it again.

## Pings in place of probes

The sections above describe a session that asked its exit on every path. Those packets crossed the trunk and woke the exit, and their
silence could not say whose fault it was. The same schedule now runs in the pool, with pings that the relay answers. The session keeps one
heartbeat, on each path in turn.

A message of 100 bytes every 10 s, on `lossy`, costs 5.3 MB an hour where it cost 8.2; on `clean` it costs 2.5. The goal was 5. Such a
session never falls idle, so nearly all of that is the watch on four carriers that the three seconds demand.

## The data saver

`--save-data` gives that watch up for a trickle. It is off by default, since a frozen spare is then not noticed within 3 s.

| The same chat, 30 seeds | MB an hour |
|---|---|
| Fall idle after 1.5 s, and change nothing else | 3.4 |
| Keep a trickle on one carrier, with no heartbeat after it | 1.8 |
| Also spend no repair on it (shipped) | 1.2 |

We had expected the first row to be enough. But each message woke all four carriers, since the exit answers on every path and each
then wants its turn. The last row's price is a request's p99: 0.92 s against 0.11.

## The last tenth

The two chats then cost 5.14 and 1.19 MB an hour, against goals of 5 and 1. Each row is over 20 or 40 seeds, and has the kept ones above it.

| | Plain | With the saver |
|---|---|---|
| **The saver repeats no receipts, and a ping with no filler leaves out its length** | 5.05 | 1.04 |
| **The saver's probes each wait for their answer** | | 0.96 |
| No session that trickles repeats receipts | 5.07 | |
| Less jitter, so that pings are 4% further apart | 5.06 | |
| Confirms wait 15 s, to serve two messages | | 1.38, from 1.20 |
| Confirms ride with the receipt | | 1.05, from 1.04 |
| **Around a lone exchange, a session's round trip stands for one ping** | 4.86 | |

Later pings saved nothing, since more of them then ran into the dense last call. A late confirm leaves by itself from an idle session, which is the dearest kind of packet.
Letting any quiet carrier's round trip stand for a ping gained 0.09, but took the pings of a healthy crowd below those of a congested one.
The saver's request p99 fell too, from 0.92 to 0.66 s, since a sender that expects no repeated receipts resends sooner.

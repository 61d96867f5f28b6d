# What chaos found

The first run of `lab chaos` with 500 clients lasted eight minutes. No byte was wrong, and no offset. But 27 of 4,995
frozen carriers were abandoned late, one after 25 s, and there were 148 windows with a seventh dial. Every test of those
two promises had passed until then. Each tested one fault in a busy session; the bugs needed two things at once.

## Three ways to restart a clock

**An answer is not a question.** Silence was counted from a packet that asked for a receipt. An idle client that only
acknowledged a note from its exit asked for nothing, so a freeze went unseen until the next keep-alive, though the
promise runs from any packet. An idle client's receipts now ask too.

**A receipt dates from its packet.** After an upward freeze, the exit gives up on the path and repeats all that it knows,
including receipts of old packets that had never needed one. Each was news, and restarted the wait: 3.7 s. The deadline
now runs from when the receipted packet left.

That fix was wrong at first. With a round trip of 3 s the deadline is past before the receipt arrives, so a path that lost
nothing was abandoned 1,394 times in a simulated minute. No clause forbids that; it showed while reading a timeline from
an overloaded run. A receipt that took over 2 s now sets no deadline.

**A takeover forgot the silence.** The timer lived in the session's path, and a new exit gets new paths. The carrier
itself now remembers when it first went unanswered.

## Dials

| Seen | Cause | Whose |
|---|---|---|
| six dials in 7 s, each closed as soon as it was up | The record said that UDP was blocked, so the client dialled tls. A quic carrier had revived, so tls was worth replacing. | the client's |
| two flows 90 ms apart after sleep | A handshake's resend timer fired on waking, past the pilot's guard, on a flow that the NAT had forgotten. | the client's |
| a flow a second, from one port | The middlebox dropped a relay's reset but ended the flow, so each repeated SYN was new. | the lab's |
| three flows at once after a move | The testbed told the middlebox before it changed the address. | the lab's |
| four flows at once after a NAT's rebinding | The client had sent on its own sockets as before. | nobody's |

The last cannot be fixed in a busy session. To notice a freeze in 3 s the client must send on all four carriers within 3 s, and it learns
of the new address only from the answers. Leaving those flows uncounted would have made the check pass and told the
reader something false. So they still fail it, under a clause of their own, and cannot hide the first two rows.

That clause then hid something itself. It also took the client's own dial, whenever that was the seventh only beside
moved flows, and it fails no simulator run. Five of the fixed seeds failed as soon as such a dial counted as `P5.six`.
We had also called the whole clause unavoidable, and most of it was not. In the default faults the address changes
seconds into a blackout, where a client can send on one flow at a time. That took a run of 500 from about 30 clients
in breach to two or fewer.

## Once the lab kept up

With [the lab's own queue gone](a-lab-that-keeps-up.md), each run had a handful of violations, and each was the product's.

| Seen | It needed | Cause |
|---|---|---|
| a dial about a second before a failover, 14 times in four runs | a dead exit, and a session that was awake but quiet | Rarer probes gave up on carriers one at a time, so the first looked to blame. |
| abandoned after 3.8 s | an upward freeze while the exit was paused | The exit's first packets on waking restarted the clock. |
| abandoned after 3.3 to 3.5 s | a spare that froze just after an idle session woke | Spares were now held back for P5, and their clock began when they were let go. |
| 7 s without a byte on healthy carriers | the round trip tripling | Rate control took the longer route for a queue. |
| 6 to 11 s without a byte | the only carrier throttled | The sender kept the throttle's 2 s queue full, and was slow to speed up afterwards. |
| three flows in 0.35 s, then a seventh | a client that started in a blackout, and a new address | Its first three dials raced, as they do on a working network. |

The third was made by the fix for P5, which had passed its own tests. Under the first lay an older fault: the real client,
unlike the simulator's, never took a decrypted packet as a sign of its carrier's life. One build abandoned healthy carriers
several times a minute for that, and no clause objects. It was found by reading events.

Ten thousand simulator seeds had passed while the fourth and fifth were there, because no scenario drew a throttle or a
change of delay. Given one in `--profile`, 19 and 53 of 400 seeds failed within seconds. Real processes find the kind of
fault; the simulator then gives a seed to debug.

## Large packets

Every UDP payload was kept to 1,232 bytes from the first day, and tests at `mtu=1280` passed. None blocked UDP as well.
The kernel's TCP sent 1,500-byte packets, and a tls carrier hung. Both ends now announce a segment size of 1,220.

## The checker's blind spots

A fault at any exit used to excuse every client for a minute. With a fault every half minute, that excused everything:
P4.progress "held" in a run that had 632 stalls of over 5 s. Most came from the lab itself, whose one delivery goroutine fell
half a minute behind while its timers ran on time. Hence the probe that now crosses the middlebox ten times a second.

A confirm before the copy could never have been caught. At a failover the client states the larger of its own confirmed
offset and the standby's, so the two cannot disagree. What shows from outside is a confirm while the standby is paused.
A build that confirms as soon as the destination has the bytes fails that clause with 498,639 bytes.

The checker was wrong in both directions about time. Each row has a doctored history that must still fail.

| Case | It was | Now |
|---|---|---|
| a freeze that turns from one direction to the other | lenient: the second was dated from the end of the first | each direction has its own times |
| a brief blackout downward, overlapping a long one upward | harsh: timed as one, though receipts passed in between | likewise |
| a client paused at any time since its last session event | lenient: the next outage was not judged at all | only a pause in the outage spares it, and none excuses a lost session |
| a new primary that crashes while the client sleeps through its failover | harsh: the crash was not held to concern it | it is |
| a resume that the exit hears in time, but cannot answer | harsh: a late expiry | allowed if only the exit's packets were cut |
| an exit that restarts during a partition | harsh: the restart was taken to heal it | it does not |
| a slow upload on a stream that the origin then cuts | harsh: nothing came back meanwhile, which looked like a stall | the origin reports progress, as for any upload |
| a stream that is first sent in the next session | harsh: it had outlived the expiry | allowed |

Our first rule for the fifth row excused any partition, even one that kept the client from being heard. A review caught it.

## Every run of 500 clients

The first ten, of 86 minutes, are from before the lab was mended. Six were saturated for a part or all, and broke P4 and
P5 widely; in those, four sessions also resumed up to 12 s too late, and 30 were slow to fail over or lost. Of the other four,
three broke `P4.progress`, two `P4.abandon` and `P5.apart`, and all `rebound.P5`.

These followed, each on a newer build or the same. Numbers are violations, and seeds with a star had the `nat` class too.

| Seed | Minutes | Longest probe | Broken |
|---|---|---|---|
| 2001 | 6.5 | 6.8 s | P4 and P5 widely in the last half minute; `rebound.P5` 95 |
| 2002* | 6.5 | 0.9 s | `P5.apart` 1, by the lab's lateness; `rebound.P5` 377 |
| 2003 | 6.5 | 0.8 s | `P3.no-dial` 2, `P4.progress` 4, `P4.abandon` 1, `rebound.P5` 98 |
| 2004 | 6.5 | 31 s | P4 and P5 widely after the last fault, and 121 clients did not recover |
| 2005 | 8 | 0.4 s | `P3.no-dial` 3, `rebound.P5` 79 |
| 2006 | 8 | 0.4 s | `P3.no-dial` 6, `P4.progress` 3, `P4.abandon` 1, `rebound.P5` 81 |
| 2007 | 6.5 | 0.4 s | `P3.no-dial` 3, `P4.progress` 4, `rebound.P5` 1 |
| 2008 | 6.5 | 2.0 s | `P4.progress` 23, `P4.abandon` 1 |
| 2009 | 6.5 | 0.4 s | `rebound.P5` 1 |
| 2010 | 6.5 | 0.4 s | nothing |
| 2011 | 6.5 | 0.4 s | `P4.progress` 3, `P4.abandon` 2, `P5.six` 3, `rebound.P5` 3 |
| 3008 | 5 | 0.1 s | `P4.abandon` 1 |
| 2012 | 6.5 | 0.4 s | `P2.resumes` 1, `P4.progress` 3, `P4.abandon` 1, `P5.six` 2, `rebound.P5` 3 |
| 3009 | 5 | 0.3 s | `P4.progress` 2, `rebound.P5` 1 |
| 2013* | 6.5 | 0.4 s | `P4.abandon` 4, `P5.six` 4, `rebound.P5` 257 |
| 4101 | 10 | 0.2 s | `P4.progress` 1, `P5.six` 2, `rebound.P5` 1 |
| 4102 | 10 | 0.4 s | `P2.resumes` 1, `P4.progress` 1, `rebound.P5` 3 |
| 4105 | 10 | 0.4 s | `P3.no-dial` 1, `P5.apart` 1 |
| 4103 | 7 | 0.2 s | `P4.progress` 3, `rebound.P5` 3 |
| 4104 | 7 | 0.4 s | `P4.progress` 2 |
| 4106 | 7 | 0.1 s | `P4.progress` 5, `P5.six` 1, `rebound.P5` 5 |

The last six had the build that abandoned healthy carriers, and three were stopped when that came to light.
Seven runs of 100 to 200 clients, with faults two or three times as often, came in between; one broke nothing.
No run of any size broke P1, `P3.confirm`, `P3.stated` or `P3.once`.

Then came an hour at e1d3068: seeds 4201 to 4204, 15 minutes each, 15,384 faults. P1 held for 367,497 ends of streams, and P3 in
3,691 failovers. Two idle sessions were refused at 298 s, and one went on at 307 s; an idle session's clock was corrected
afterwards. One carrier of 35,212 took 3.45 s. Two clients stalled on a lone tls carrier, and one download waited 53 s after an
outage. Of 63,680 dials, four clients made a seventh, and seven broke `rebound.P5`.

Two more sweeps of 10,000 new simulator seeds, on the builds of the last six runs and of that hour, failed 45 and 47.
Of those, 42 and 41 were `P5.six`. The rest had a real takeover from a healthy exit, a session lost after another, stalls, two late
abandonments and false alarms. One of the late ones, `censor` 8400977, is a freeze upward that turns downward. The checker times that as one
freeze, which may be harsher than the promise, and we left it so. `censor` 8400311 took 18 s: its freeze came 12 s
after the session began, as it fell idle, and the client next asked at its keep-alive.

Three early runs on six machines, of 59 to 99 users with 12 power losses and 9 partitions, lost no session. One broke `P1.reset`, and that
matched a fault in `lab load`, which could end before it had reset a stream. With no tunnel at all it sent a FIN for 338
of 61,826 aborts, and after the fix for none of 59,314.

## The last check

It used new seeds, and judged the product from outside. On bc4eee6, 11 minutes of chaos let one session go on after 344 s, six machines
stalled one stream for 5.7 s, and 35 of 10,000 simulator seeds failed. These led up to those runs:

| Build | Run | Result |
|---|---|---|
| 7b74d73 | six machines, 149 clients, 772 failovers | nothing broken |
| 3e85a95 | the same with 150, 672 failovers | no clause broken, yet three clients could not fetch at the end, and `freeze_detected` was logged 108 times, against 4 on bc4eee6 |
| 3e85a95 | the long tests | five failed: failovers of up to 5.7 s, and too few carriers or dials to judge |
| 3e85a95 | chaos 8401, 7 minutes | nothing broken |
| 3e85a95 | 4,000 simulator seeds | 8 `P5.six`, and a false alarm from the way the simulator dated a destination's record |
| d8d3fa4 | 4,000 more | 11 `P5.six` |
| d8d3fa4 | a client whose machine lost power 21 times in 130 s | 16 dials, within P5 |
| e2578bd | six machines, 769 failovers; the long tests | nothing broken |
| a6a287e | chaos 8402, 6.5 minutes | `rebound.P5` once: a client restarted in a blackout, and its first dial was resent from a new address |
| a6a287e | 12,000 more seeds | 49 `P5.six` |

3e85a95 is the build that abandoned healthy carriers. A 500-client run and a six-machine run kept every clause on it, and the
simulator saw nothing. What caught it was a test that fails when its clause is *not exercised*: no carrier had stayed up for 5 s.

The stall on bc4eee6 followed a 10 s pause of all three of a client's relays. Its carriers revived within a second, and five fetches
then took 8 s more. Stale packets from the relays' queues may have lowered the rate; that was not confirmed.

Every change to the checker and to an existing fault test was read again. Three had become looser:

| Change | What hid | Now |
|---|---|---|
| A test of probing watched a longer route for one minute, where it had watched ten. | 17 and 27 packets a second, against limits of 9 and 23 | Ten minutes again, but with limits of 18 and 31. |
| A test of a new address in a blackout lost its idle clients' fetches. | `rebound.P5` in 1 of 12 seeds, the price of [answering quickly after a lull](address-changes.md) | The old workload runs too, and is held to `P5.six` and `P5.apart` only. |
| Any partition excused a late resume. | nothing seen | Mended, as above. |

## Ten more hours

Each round was seven to nine runs of 500 clients side by side, each on its own 8-core virtual machine, with seeds not used before and
the newest build. A run had 6 to 9 minutes of faults, about 250 a minute. Numbers are clients in breach. P1 held throughout,
as did every clause of P3 about bytes. No node crashed, and every client could fetch afterwards.

| Build | Seeds | Minutes | Runs passed | P2 | P3 | `P4.abandon` | `P4.progress` | P5 | `carriers.*` |
|---|---|---|---|---|---|---|---|---|---|
| 86bb041 | 11100 to 11106 | 56 | 0 of 7 | 2 | 1 | | 2 | 11 | not judged |
| ecf5ea2 | 11200 to 11207 | 69 | 1 of 8 | 1 | | 3 | 1 | 15 | not judged |
| b6c035b | 11300 to 11307 | 72 | 1 of 8 | | | 2 | 2 | 12 | not judged |
| a03aba5 | 11400 to 11407 | 64 | 4 of 8 | | | | | 4 | not judged |
| 4f17bbb | 11500 to 11507 | 64 | 1 of 8 | | | | 3 | 8 | 3 |
| 8807199 | 11600 to 11607 | 64 | 3 of 8 | | | | | 4 | 2 |
| 13275df | 11700 to 11707 | 64 | 1 of 8 | | 1 | 4 | 3 | 5 | 21 |
| c64c823 | 11800 to 11807 | 64 | 1 of 8 | | 1 | 9 | | 1 | 5 |
| d7a8bba | 11000 to 11007, 11013 | 71 | 0 of 9 | | | | 3 | 4 | 8 |

Seed 11207 ran on 2566127, which has the same product. The row of 13275df leaves out the clients of seed 11700,
which broke P4, P5 and `carriers.*` widely: UDP was blocked for 64 s in all, the machine fell behind, and the probe took 3.9 s. It took 1.1 s in
11402, and under 0.4 s in every other run. Sixty clients on tls cost as much CPU as on 86bb041, so we blame the machine.

Two runs on six machines, of 150 clients for 440 s, broke nothing: 269 failovers on 57b8540, and 132 on c64c823. The second had seven
power losses, with empty and old disks, six pauses and seven partitions. In the first, an exit that lost power was never restarted, by our mistake.

Every breach of P5 but one followed a NAT's change of address in a blackout. Of the first 26, twelve were clients that started in the blackout,
and six had a request that ended a lull. [Address changes](address-changes.md) has the fixes. These were the other instructive ones:

| Seen | It needed | Cause |
|---|---|---|
| stalls of 7 to 16 s, with `session_waiting` once a second | a pause or a hold of about 29 s | Stale packets made a link seem recently heard, so it was let speak. It had not *sent* for longer than a NAT remembers, which was taken for sleep and hushed every link. That repeated for 28 s. |
| a failover after 11 to 13 s | one carrier, and signs of congestion or of freezing | A takeover waits for 14 pongs, and such a link was pinged once a second. The number had just risen from 10, for a good reason. |
| abandoned after 3.1 to 3.8 s | all carriers frozen as a request ended a lull | The fourth carrier's turn came after 3 s. A fix for P5 made this, and it was the commonest breach for two rounds. |
| 15 s without a byte after a partition healed | relays that heard the exit, but could not reach it | The exit looked starved, so it was asked ever more rarely. The fix for starved exits made this. |
| a new carrier abandoned unasked | a change of network | The machine's addresses were first read 1 s into the outage, just after a dial had come up from the new one. |
| 5 to 8 s without a byte | the only carrier throttled to 64 kbit/s | Its late pongs counted as congestion, so no second carrier was dialled for over 70 s. |

Three of the six were made by other recent fixes, each of which had passed its own tests and the simulator's fixed seeds.
One quiet hour proves little, too: a03aba5 showed no stall, though the first row's fault was in it.

The lab was wrong twice.

- A hold's packets were delivered when it ended, even through a later blackout, while the log had the flow frozen. The client heard them,
  and was judged late. Dropping them would have made the fault milder, so the log now has that moment's thaw.
- `P3.no-dial` took a quiet minute to mean that a client had no reason to dial. One had a single carrier, since its other relays were resting,
  and a rest ended 0.97 s after its exit died. Our first excuse lasted until the client logged trouble, which a failover often does not. It now lasts 1.2 s.

A slow machine can fail `carriers.healthy` and `carriers.kept` while the probe stays low, since the middlebox runs ahead of the clients.
Most of those breaches came in the last seconds, when all 500 fetch at once.

These were seen in the last round, and were open at its end. `lab check --timeline` was written for such tracing.

| Seed | Clause | What happened |
|---|---|---|
| 11007 | `P5.six` | A new client's first dial moved, was given up after 1.7 s, and was counted once. |
| 11006, and 11804 | `rebound.P5` | After sleep the scout was a new flow, and moved before its repeat, under a second later. |
| 11002 | `rebound.P5` | After five dials, two carriers took their turns from a new address. |
| 11004 | `P5.apart` | Two forgotten flows each sent a packet as the process woke. Most likely it was paused with both in hand. |
| 11001, 11004 | `P4.progress` | New tls carriers at 30% loss, with the streams of an outage waiting. |
| 11005 | `P4.progress` | The only carrier was throttled upward to 64 kbit/s. |
| 11001 | `carriers.kept` | A carrier came up 26 ms before its dial's deadline, which then ended it. |
| 11000, 11003, 11005, 11013 | `carriers.*` | False alarms in the first seconds of a run, or after its last fault. Not traced. |

## Until the runs began to pass

Runs of 500 clients and 10 minutes, each on its own 8-core virtual machine, with new seeds. Numbers are clients in breach. P1 and the clauses
of P3 about bytes held throughout, no node crashed, and every client could fetch afterwards. No probe took a second.

| Build | Seeds | Runs passed | P2 | `P3.no-dial` | `P4.abandon` | `P4.progress` | P5 | `carriers.kept` |
|---|---|---|---|---|---|---|---|---|
| bcfdaaa | 14100 to 14111 | 3 of 12 | | 3 | 2 | 4 | 4 | |
| 077f692 | 14200 to 14215 | 10 of 16 | 1 | | 1 | 4 | | 2 |
| 3f303ba | 14300 to 14315 | 12 of 16 | | 1 | | 2 | | 2 |

Before those, an hour at e106bdc passed 3 runs of 6, and failed `carriers.kept` 56 times. We had been blaming such false alarms on slow machines. Most
were one bug: during a drain a carrier serves two sessions, and its clock was read from the idle one. The same bug hid five freezes.

| Seen | It needed | Cause |
|---|---|---|
| a seventh flow, with no change of address | a pause of 52 s, and a packet read before the first timer fired | That packet had waited in the socket, but dated the carrier as just heard. So the scout was refunded as a flow that the NAT still knew. |
| two flows 0.2 ms apart | a pause of 24 s with packets in hand, and a new address | They were sent on waking, past every guard. A batch now expires. |
| abandoned after 3.6 s | an idle session's turns before a dial, and a freeze upward only | No core had asked anything, so only silence was timed, and the exit spoke. |
| a dial before a failover, three times | an idle session that wanted a spare | It did not know that its exit had died. It now asks first. |
| uploads that crawled for 5 to 7 s on a healthy carrier | an outage or a pause just before | [Three causes](standing-streams.md#two-stalls-on-healthy-carriers), in rate control and routing. |

The first row matters most. We had said for days that every breach of P5 followed a change of address, and 10,000 seeds agreed, because the simulator
replays a paused process's backlog in order of time, and the first in it is a timer. Three of these regression tests passed before their fix, when first
written. Each had to be made to fail before it meant anything.

The checker was harsh twice. It dated a standby from news that an outage had held back until both exits were dead (`sim chaos` 14000935). And it timed a
draining session's stream from the newer session's expiry, which is the P2 above.

These were left:

| Seeds | Clause | What happened |
|---|---|---|
| 14100, 14108, 14214, 14311 | `P4.progress` | Only tls carriers, at 30% loss in bursts, with an outage's streams waiting. |
| 14204, 14308 | `P4.progress` | A throttle beside an outage or a freeze. In the second, the only carrier passed 64 kbit/s upward. |
| 14106, 14206 | `P4.abandon` | A tls carrier of an idle session froze, and its kernel then sent a segment, most likely a resend. The client had its answer and did not know. |
| 14101 | P5 | Two changes of address in 18 s, each during a dial. |
| 14109 | `rebound.P5` | A carrier moved after six dials in the minute. |
| 14302 | `P3.no-dial` | The primary and the standby were paused together. The client tried another relay 0.1 s before it took over. |
| 14206, 14312 | `carriers.kept` | After the last fault, when all 500 clients fetch at once. |

## The check of 41ce6e5

[the figures of d55d350](figures-of-d55d350.md#the-evidence) has the counts. Chaos 15001 to 15006 passed five runs of six; in 15005, `u191` stalled for 5.4 s on a new,
lone tls carrier. Six machines and mixed builds broke nothing. Of 12,016 simulator runs, 16 broke `P5.six` and 8 `P4.progress`. Two cases were new:

- `censor` 15001862 made a seventh dial after a single change of address, which came while packets were held on the way down.
- `hour` 15003023 expired after a blackout of only 270 s. It made no dial for 36 s, and then three to burned relays. No clause forbids that.

Each of the checker's last two changes let through a doctored history that it used to catch. A standby that was only paused before its late news excused
a lost session, and a second draining session's expiry excused a stream of the first. Both are narrowed. That changed no verdict on the chaos runs,
the six machines, or the 7,500 seeds with faults at exits. Three older excuses were still too wide.

## The check of c949198

[the figures of d55d350](figures-of-d55d350.md#the-evidence) has the simulator's counts. Chaos 16001 to 16006 passed three runs of six: 16003 broke `rebound.P5` (`u1`, `u53`, `u74`), and 16004
(`u426`) and 16006 (`u72`) broke `carriers.kept`. Six machines kept all five promises, but failed on false alarms. Of 12,016 simulator runs, 20 broke `P5.six`,
11 `P4.progress` and 2 `carriers.kept`. `TestMainJobOnHostile` failed its one run with a stall of 23 s. Nothing was run again for a better result.

The three wide excuses are narrowed, and six doctored histories that passed now fail. That changed no verdict on either hour of chaos, and no simulator run broke the narrower rules.
Three things are left unexplained: the bursts of false alarms after a rise in delay, `u426`'s carrier, and why `censor` 16001047 gave up a carrier that had answered it.

| | Ends of streams | Resumes, expiries | Failovers | Freezes | Longest stall |
|---|---|---|---|---|---|
| Chaos, 14,989 faults | 380,017 | 7,233 and 59 | 4,716 | 33,728 | 3.9 s |
| Six machines | 60,515 | 158 and 10 | 672 | 902 | 3.0 s |

- In 16003 a NAT changed three addresses in a blackout, and each client sent again on an old flow: twice a seventh in the minute, and once 0.9996 s after a dial.
- `u426` abandoned its carrier as its session fell idle, and closed it 12 s later. `u72` replaced one after the last fault, when all 500 fetch at once.
- The six machines had 5 power losses, 2 kills, 3 pauses and 5 partitions. Of 15 clients cut off for 280 to 298 s, 14 kept their sessions, and all 9 at 310 to 335 s expired.
  The fifteenth lost its primary at 295 s. It had a carrier from 298.6 s, which froze at 301.3 s before any takeover, and the next came too late.
- They broke `carriers.healthy` 32 times and `carriers.kept` 4, in three bursts. One followed a pause of six relays, and two followed rises of 0.1 to 0.2 s in a fetch.
  The users' machine was over 80% busy.
- Every client could fetch afterwards. On the six machines three idle ones had one fetch reset first, by a failover from the last power loss.

## The check of cb0cc77

The runs with real processes were repeated after a fix to the exit's receive buffers, once each. [the figures of d55d350](figures-of-d55d350.md#the-evidence) has the counts.
Chaos 17001 to 17006 passed three runs of six, which makes 11 of 18 over three hours. 17001 broke `P4.progress` (`u12`) and `carriers.kept` (`u497`), 17003 broke
`carriers.kept` for 11 clients, and 17004 broke `P4.abandon` (`u333`) and `carriers.kept` (`u181`). Nine of those 13 carriers were closed as silent. The two that were
traced, 17003's `u262` and `u181`, look like 16004's `u426`: abandoned 13 to 14 s after the last fetch, and closed 12 s later.

Six machines broke no promise, but failed on false alarms again, for 36 clients. The schedule crashed all three exits during the long blackouts, so 23 of those 24
sessions were lost and none expired. To test expiry there, a schedule must leave each such session one copy.

## Why 500 clients do not pass

A run fails if any one client breaks any one clause. Its 2,700 faults fall mostly on a few clients, and bring each of them several changes of address, kills and outages within a minute. In three simulated runs at 598e7825, eight clients had a late dial.

A developer, a model, traced six late dials of these and earlier runs, and about twenty from two sweeps of `lab sim`. Nearly all are [collisions of the limit with the promise](budget.md): the client was killed just after its flows fell silent, or a second outage followed
a change of address under a flow that probed. It cannot tell whether the censor has counted four flows or six. While the checker asks for the dial in one case and forbids it in the other, most runs of this size will fail.

Three causes were plain faults, and are fixed.

| Seen | Cause | Test |
|---|---|---|
| After a restart, a dial came 42 s after the last | An inherited possible flow was taken for certain in judging room, so optional repeats took the promised dial's place | `TestAnInheritedFlowHoldsItsPlaceButDoesNotPutOffThePromise` |
| A machine that moved twice in 22 s made no dial | The second change of route undid the explanation of the first | `TestASecondChangeOfRouteLeavesTheFirstExplained` |
| A healthy carrier was closed | [A late repeat of its hello](bugs/a-late-hello.md) | `TestALateRepeatOfAHelloDoesNotTurnItsCarrierAway` |

On real processes, with 120 clients on three cores, one run failed before these fixes and one passed after them. We did not run 500.

## Three runs of 500 real clients at aaaa25d8

`lab chaos --clients 500 --for 10m` ran three times side by side, each on 10 cores of one machine of 32, whose host withheld about 5% of the CPU. **None passed.** No older build ran beside them.
P1, P2, P4, `P5.six`, `carriers.*` and all of P3 but `P3.no-dial` held. Only a few lines of some timelines were kept, so the last column is no full trace.

| Seed | Faults | Longest probe | Broken | What was seen |
|---|---|---|---|---|
| 190801 | 2,704 | 0.38 s | `recovery.first`, `u45` | A NAT had changed its address, as in the known collisions. |
| 190802 | 2,737 | 0.14 s | `recovery.steady`, `u122` | The 30 s began as the client was killed, likewise. |
| | | | `P5.apart`, `u482` | Its third and fourth dials were seen 976 ms apart, in its first four seconds. A client leaves 1,050 ms, so 74 ms of lateness in the lab would do it. |
| 190803 | 2,715 | 0.23 s | `recovery.first`, `u152` | Not read. |
| | | | `P3.no-dial`, five clients | In the two that we read, an exit had been cut off from the relays one way. `u108` replaced a carrier 3.2 s later, and failed over at 4.3 s. |

We could not reproduce the last. Seed 190803 passes with `--simulate`, as do 400 simulated cuts of a settled client's exit from every relay, one way and at 30% loss.
An earlier build had run seed 180701 on 13 cores. Two streams stood for over 5 s beside a working carrier, and two dials were late.

## Two sweeps of 12,000 seeds

[A later entry](the-last-checks.md#earlier-runs) has the counts: 29 failed at aaaa25d8 and 32 other seeds at 6718817b, against 36 at 82ebc578. Those differences are within chance.
So is the luck of the simulated runs of 500 clients, of which two passed at the first build and none at the second. All six broke nothing but the promise to keep dialling.

| Cause | Seeds of 24,000 | What became of it |
|---|---|---|
| A late dial after a restart, or after a new address in an outage | 21 and 9 | Known. We sorted these by the checker's note, and did not trace them |
| A stall on throttled carriers at 30% loss | 11 | Known |
| A stall while only tls worked | 7 | Known, and also sorted by the checker's note |
| Destinations closed late after a partition in an outage | 3 | Known |
| A seventh flow, after a kill 0.04 and 0.4 s after a change of address | 2 | Known |
| Two or more faults of exits at once | 6 | New, and each different |
| A session that took 7 s to resume on a sound carrier, and a frozen carrier that queued pongs revived | 1 each | New |

We fixed none of these. Each new kind came once, and has its seed in `internal/lab/sim/openseeds_test.go`.

The slow resumption first looked like a livelock, since answers of a Welcome's size kept arriving. By their timing they answered questions to the standby, while a dozen tries in a row to resume were lost. We did not confirm that.

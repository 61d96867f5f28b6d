# A relay that hides loss from a phone's kernel

## The problem

A phone has no root, and its kernel sends by CUBIC, which falls to two or three segments at 10 to 30% loss. Requests, receipts and the call then queue in the kernel.
With UDP blocked, an upload at 10% loss had 0.55 Mbit/s of a possible 4.18, a video call at 3% was 54% on time, and the main job at 30% had a fetch p99 of 15 s.

## The design

The relay runs TCP itself and reads records out of order, so it can do without the lost bytes. It acknowledges across each hole, which we call *skipping*, and the kernel sees no loss.

| Question | Choice | What else was considered |
|---|---|---|
| When? | The client asks once its kernel has cut its window, unless the carrier is lean. The relay stops after a minute with no hole | Always. A clean link would then pay the risk for no gain |
| Does the path allow it? | At the next hole the relay resends one old byte, with an acknowledgement across the hole. A kernel ignores all that such a segment says, and reports the duplicate. That report passes the test | Skipping at once, and going back on a stall. Behind a strict check that stops the way down for 1 to 2 s. It is kept for a check that appears later, and for a client's further carriers |
| Who repairs? | The session, with the sender that it has for quic (`session/skipped.go`) | The carrier, by resending everything. The session would need no change, but each resend would wait for news that comes in order, and stale datagrams would be resent |
| And pings and joins? | The pilot relies on TCP for those in dozens of places. So the relay tells the client which bytes it skipped, and the carrier resends such messages | Teaching the pilot a third kind of carrier |
| What if it fails? | Six tests with no answer refuse the path, and the client remembers the network for a day. Three carriers that die after their relays began the test, with none that has outlived a hole, stop it asking for ten minutes. [Later rules](when-to-skip-holes.md) go by outcomes too | |

Until skipping begins or a test fails, the relay echoes an old timestamp for each prompt resend. The kernel then takes the resend for needless and undoes its cut. That acknowledges nothing unseen.

## What each step gained

These are single runs of 20 to 25 s from a client's start, before the exit paced tls carriers. The machine was busy, with timers 6 to 31 ms late at p99, so only large differences count.

| Step | Upload at 10%, Mbit/s | Video at 3%, on time upwards | 30% loss: fetch p50; p99, ms; call upwards |
|---|---|---|---|
| Before (two runs of 40 s) | 0.55 | 54% | 4,693; 14,999; 1% |
| Skipping | 2.15 to 2.71 | 67 to 78% | 511 to 1,179; 4,266 to 6,987; 63 to 80% |
| Undoing cuts, and asking sooner | 2.50 to 2.83 | 33 to 36% | 647 to 1,274; 1,433 to 2,964; 82 to 92% |
| Telling the session when the window is full | 3.47 | 97% | 382; 1,649; 98% |

The last step was the surprise. A window that was cut before skipping began takes CUBIC about five seconds to regain. The controller took the kernel's backlog for the link's queue, and stayed slow long after.
Now the carrier says when its window is full, and the session holds its packets or takes another carrier.

## What failed

- At first an answer counted for whichever test was open. A test that is repeated after its hole has been filled passes any check, so behind `strict` skipping began falsely every few seconds, and fetch p99 rose from 0.6 to 4.6 s. Each test now has bytes of its own.
- Undoing cuts gains little by itself. The window grows only while the kernel knows of no hole, and one cut in three is not undone, as after a timeout. At 10% loss behind `strict` it stayed at 3 to 11 segments, and an upload at 0.6 Mbit/s.
- Undoing every cut lengthened the kernel's timeout, since the echo's age passes for a round trip. Behind `strict` at 30% loss the median fetch took 15 s, against 5.5 s with `--plain-tcp` and 6.1 s before all this (two runs each). With the present limits it took 11 s, and the rest is not explained.
- Hiding SACKs in turns, so that the kernel leaves recovery now and then, was worked through and not built. Each resend that arrives makes RACK give up all that was hidden before it.

## What a censor sees

The lab's `tcp-check=watch` stands beyond the loss, and counts the holes that are acknowledged unfilled in each 200 segments of a client. A tap that misses packets sees such holes in any connection, so it counts through three taps.
The rules flag 1, 3 and 9 holes. The ordinary TCP is the same client with `--plain-tcp`. Each row is one run of the main job for 20 s, and cells are the stretches that were flagged.

    sudo larchway lab bench tcp-only,loss=3%,tcp-check=watch --seeds 1 --for 20s --out results

| Loss | A perfect tap | One that misses 0.1% | One that misses 1% |
|---|---|---|---|
| 0.5%, skipping | 5 of 10 | 0 of 10 | 0 of 10 |
| 3% | 11 of 11 | 11 of 11 | 3 of 11 |
| 10% | 11 of 11 | 11 of 11 | 11 of 11 |
| 30% | 13 of 13 | 13 of 13 | 13 of 13 |
| Ordinary TCP, at all four | 0 of 32 | 0 of 32 | 0 of 32 |

So the rule is cheap and good, though 32 stretches say little of false alarms at a country's scale. A censor that stands before the loss sees every segment pass, and this rule finds nothing.
The tests, the old timestamps and the guessed SACKs are further signs, which were not measured. At 0.5% loss skipping begins too, and gained nothing that one run could show.

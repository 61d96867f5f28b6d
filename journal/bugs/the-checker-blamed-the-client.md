# The checker blamed the client for two things that it did not do

Storms on `field` broke `P4.progress` and `carriers.healthy`. Most of that is the client's doing, but two parts were the lab's.

## Uploads were seen in steps of 8 KiB

The origin answers an upload with one byte for each 8 KiB, and the application recorded a stall between two of those. So an upload that moved under 1.6 KB a second seemed to stand for 5 s.
In a simulation of 600 users who move files, 24 broke the clause, and no upload's destination went over 4.2 s without a byte.

| Option | Why not |
|---|---|
| Acknowledge every byte | That is an echo, which changes the load |
| Judge uploads only by the origin's own stalls | An acknowledgement that is stuck on the way down would pass. An origin also goes on waiting after its application has gone |

Now the origin records when the bytes of a slow step arrived, and the checker cuts the application's stall at those times. It does so only if the application had read all that the origin had written.
The bytes that complete a step count only when their acknowledgement arrives, so an echo is judged as before. An old upload still gets few turns beside younger ones, and the checker no longer shows that unless it waits 5 s for a byte.

## The link can force an alarm

In a fade, or behind a neighbour's queue, a ping can take over 2 s with none of our bytes on the link. P4 then makes the client abandon the carrier, and `carriers.healthy` counted that against it.

The middlebox now keeps a second pair of queues that hold only the neighbours' packets, and logs `link_late` when a ping and its answer would wait over 2 s in those. An alarm is excused if one such time covers the whole of the 2 s before it.

We did not run a second link with a neighbour of its own. That costs twice as much, cannot be done with real neighbours, and describes a queue that never existed. Ours is part of the real one, so it errs against the client.
As first written it excused 45 of 545 alarms in `lab field`. A prototype with a second link, which also counted the round trip, put a quarter of the alarms down to the link. With these excused, 17 of the 3,000 users still broke a clause.

## A second reading

A model that had not written these changes compared them with the old checks.

- **Uploads are judged as strictly as P4 says.** A stall is cut only where the origin read a byte of that stream, and only if no acknowledgement was on its way down. Each piece must still be under 5 s.
- **The excuse for alarms was too wide, and was narrowed.** It took any 2 s of the 3 s before an alarm. A link that was late from 3 s to 1 s before it had delivered its answers in time, so that alarm was the client's own.
  Now the answer to a ping sent 2 s before the alarm must have been unable to arrive before it.
- No other clause reads `link_late`. P4's 3 s and 5 s are unchanged.

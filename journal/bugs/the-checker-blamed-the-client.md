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

The middlebox now keeps a second pair of queues that hold only the neighbours' packets, and logs `link_late` when a ping and its answer would wait over 2 s in those. An alarm is excused if one such time covers 2 s of the 3 s before it.

We did not run a second link with a neighbour of its own. That costs twice as much, cannot be done with real neighbours, and describes a queue that never existed. Ours is part of the real one, so it errs against the client.
It excuses 45 of 545 alarms in `lab field`. A prototype with a second link, which also counted the round trip, put a quarter of the alarms down to the link. With these excused, 17 of the 3,000 users still break a clause.

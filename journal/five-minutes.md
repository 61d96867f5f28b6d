# Five minutes

## The problem

A session must be refused 305 s after it loses its last carrier. The exit cannot see that moment, and counted from the last packet
that it heard. Real sessions went on after 307, 315 and 344 s.

| Why the exit's clock was late | By |
|---|---|
| The censor held packets, and let them go during the blackout. | as long as the hold |
| The session was new there, or its request never arrived, so the exit took it for idle. | 27 s |
| The exit heard the client, but its answers were cut off. | as long as the partition |
| A standby adds slack, and counts from when a record reaches it. | 1.5 s or more |

We had called the first a miscount by the checker. The promise counts from the carrier, so the checker was right.

## The options

**Date packets at the exit.** That mends only the first row, and a bare probe has no date.

**Let the client expire the session by itself.** It knows the moment, but only the exit knows the exact offsets.

**Let the client tell the exit**, which we chose. Once its time is up, a flag in each Hello makes the exit or the standby expire that epoch,
and the usual answer follows. This is the one Hello that changes anything before its first packet. The client never takes it back, so
a replay adds nothing. An older exit ignores the flag and goes by its own clock.

## A carrier that lasts a moment

Our first version counted until a round trip was complete. On `hostile`, 7 of 100 blackouts of 295 s then ended in expiry, where 1 had.
The first dial had reached a relay that freezes; the exit had accepted the session, and the client went on to give it up.

Neither end can know whether the last message before a freeze arrived, so one of them must be allowed to err. We let it be in the user's
favour: an accepted join restarts the client's clock, and none of the 100 expired. The checker had timed such a session from the
blackout, and called a resume at 343 s late. That carrier was a carrier, and it now counts from there.

## The last dials

After a blackout of 299 s one dial fitted, and a relay that had been burned meanwhile lost the session. With the client keeping the
305 s, the exit needs less margin.

| Expired, of 100 blackouts on `hostile` | 297 s | 299 s | 300 s |
|---|---|---|---|
| 302 s at the exit, two last dials | 4 | 6 | 17 |
| 304 s, two | 2 | 7 | 11 |
| 304 s, three | 0 | 4 | 6 |

We kept three. The third comes out of the minute before, when dials are further apart. The rest cannot be avoided: unanswered dials take turns
of 3 s for P5's sake, and in a blackout nothing tells which relays are burned.

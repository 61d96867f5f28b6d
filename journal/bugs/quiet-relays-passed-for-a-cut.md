# Quiet relays passed for a cut, and destinations were closed late

**Found by** an independent tester of sessions, a model (`pause-in-outage-closes-late`).

**How it showed.** An abandoned session's destinations were sometimes closed after 313 to 319 s, where 305 are promised. No pause or cut was needed, only a destination that went on sending.

**Cause.** An exit misses a trunk on which it has sent for a second and heard nothing, and asks the relay to ping. Once the only client has gone, that happens to every trunk every two seconds.
Each such second counted as a cut that might have begun 9 s earlier. A log showed four of them putting a deadline off by 14.4 s.

A cut also had one starting time for all relays. While some relays had long been cut off, a brief loss of any other gave its absent sessions five more minutes.

**Fix.** Each path has its own time since which its relay has been missed, and that counts from the second look.

**Cost.** A real cut must last a second longer to put a deadline off.

**Tests.** `TestARelayThatAnswersWhenAskedIsNotCutOff`, `TestAnOldCutOfOtherRelaysClosesNoDestinationLate`.

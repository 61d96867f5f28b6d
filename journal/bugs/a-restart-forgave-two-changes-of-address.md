# A restart could make a seventh connection after two changes of address

**Found by** a reviewer, a model, who read the limits of release 0.5.

**Cause.** [That release](../promises-that-still-break.md#the-restart) let a restarted client dial without waiting for flows that only two unseen changes of address could have made new. It traded the limit of six for a promised dial.

**Fix.** The rule is taken back, since the limit outranks the promised dial.

**Cost.** A client that restarts within a minute of unanswered packets waits out that minute a little more often. The rule had mended 3 of 21 such seeds.

**Test.** `TestARestartWaitsForAFlowThatMayHaveMovedTwice`. Two tests in `restart_doubts_test.go` want the promised dial in that place. They are now expected to fail, with a fetch after 40 to 51 s, and may wait no longer than the first dial's minute.

## The ways that are left

- **More changes of address than the budget allows for.** Each packet of an unanswered flow is a new connection if the address changed just before it, and the client cannot see that. Only a client that never repeats a packet in an outage could rule it out, and that gives up the probes which end most outages.
- **A change in the last second before a kill.** The next process could wait until its predecessor's live flows had left the minute. Every client that is killed within a minute of its start would then be offline for the rest of it.
- **An emptied state folder.** A second count outside the folder would cure it. But that is also how scripts make a new client in the same place, and each would then wait for up to a minute.
- **Systems other than Linux**, where a dial can be noted before its first packet has left. We had no such machine to show a cure on.

None of these was attempted.

# A restarted exit put off joins for ever

**Found by** an independent tester, a model (`restarted-exit-puts-off-for-ever`).

**How it showed.** After both exits of a network with four relays had crashed, each answered 200 Hellos a second for each relay, nearly all with `retry_after`, on half a core. Of 10,000 clients, over 1,000 had no session after 90 s.

**Cause.** Most Hellos after a crash lead to no join, and those had a rate for each relay. The ones that waited for it made the queue look busy, so each spare carrier was told to come back, which was one more Hello with no join.

**Fix.** A backlog turns nobody away. A spare gives way for a second at most, and only to Hellos that can be read now. An account's Hellos count against their relay's rate only while the exit is short of CPU.
[The design](../overload-that-ends.md#hellos) has the cost. In the tester's run, 99% of 1,800 sessions and 80% of their carriers were back after 15 s. In another, on busier cores, that took 36 s for the sessions and 77 s for the carriers.

**Tests.** `TestACrowdsHellosThatLeadToNoJoinWaitForNoRate`, `TestNobodyGivesWayToHellosThatWaitForTheirRate` and `TestABacklogDelaysOnlyThoseWithACarrierAndTurnsNoneAway`.
The last replaces `TestOverloadDelaysOnlyThoseWithACarrier`, which required the refusal.

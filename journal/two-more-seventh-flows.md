# Two more ways to a seventh flow

**Found by** a sweep of the simulator's `censor` scenario. Neither has been shown on real processes, and neither is fixed.
A third seed, 501000127, is [known](seventh-flows.md): two changes of address around an outage in an idle client's first minute.

**A change in a sleep** (501002050). The address changed while the client slept. It woke in an outage, sent on one old flow, and was killed 0.35 s later, before any silence had made it save that doubt.
The next process's first dial was a seventh flow. It is the known case of a change just before a kill, but the change itself can be much older. Not tried: saving the gate as the client wakes.
Test: `TestAChangeOfAddressInASleepThatEndsJustBeforeAKillKeepsTheLimit`.

**A change under the first handshake** (501002153). At a round trip of 300 ms, the first dial repeated its hello from a new address while the answer to the first was on its way.
`firstAnswered` takes so prompt an answer to mean that the relay will report any move. The simulated relay had taken the repeat's address as the first, and reported none, so the client's sixth dial was a seventh flow.

If `firstAnswered` also asks that the dial had not yet repeated, the seed passes. We left that out: every client with a round trip over 250 ms would hold a doubt through its first minute,
and that is [the place which its probe needs](a-spare-that-meets-an-outage.md) after an outage. Test: `TestAChangeOfAddressUnderTheFirstHandshakeKeepsTheLimit`.

# The last dials went to blocked relays

**Found by** an independent tester who recorded clients' requests, a model. Of 20 sessions, 7 expired after outages of 200 to 299 s that ended in a block of UDP, with or without the relays in use.

**Causes.** We ran that record again, and 3 of 20 expired, after outages of 218 to 246 s. Each had one last dial over TCP, and it went to a relay that had been in use.

1. Beside a parked flow the last call had four places, and gave two dials to UDP and one to TCP. The parked flow is a try over UDP too.
2. The dialer knew a relay as used only by its record. A carrier that the fleet vouches for never has to prove itself, and so left none. Those relays had also ignored the fewest dials, which ranked them first.
3. A client with no UDP keeps its silent tls carriers open, and their relays took turns by the same count. In the simulator both of its last dials over TCP went there, in 12 seeds of 12.
4. Two slots of one call could go to the same relay.

**Fix.** The pool remembers which relays had carriers when the outage began. Each slot of the call says whether it is for those or for the others, and a relay that the call has tried comes after those that it has not.
Beside a parked flow, the second dial over TCP now comes before the second over UDP.

With eight relays and outages of up to 280 s, no simulated session now expires if the four in use are blocked, or the other four, whichever transport is left. The tester's record then had no expiry in 20.

**Cost.** Beside a parked flow, a network that comes back with only UDP has one dial and not two.

## What is left, and why no schedule can cure it

If a random half of the relays is blocked as well as one transport, 11 of 32 simulated sessions still expire. Chance alone would give a fifth to a quarter.

A link that returns at 279 s leaves under a minute, and so six dials. One transport then has three at most, and the client cannot tell a blocked relay from a dead link.
With six relays or more, those three can all be among the blocked half. With eight that happens one time in 14, and with two dials 3 times in 14.

Three dials over TCP would all have to be single shots, which a link with a round trip of a second cannot answer. That would lose the sessions that `TestTheLastCallLeavesNoGapOnEitherTransport` keeps.
Closing the parked flow when the saving begins frees two places. But it trades one try over UDP for another, gives TCP no third dial, and makes every outage that ends in its last 72 s last until the call. We built neither.

**Tests.** `TestTheLastCallTriesUsedAndUnusedRelaysByEachTransport`. `TestTheLastCallFindsAnyHalfOfTheRelays` is expected to fail.

## A consequence

With two dials over TCP in a call that had failed, the dials after it all went over UDP for 80 s, and `TestTheLastCallGetsThroughASlowLinkThatHasLostUDP` found that. TCP's longer turn is now only for a client with a parked flow, which is what makes places scarce.

## A session that seemed to outlive its 305 s

In release 0.5, `lab sim outage --seed 98101116` said that a session went on after 305.002 s. Its trace shows a carrier up at 302.4 s, and a packet of a Welcome's size back at 304.3 s.
That tls carrier then stalled twice at 30% loss, and the resume was logged at 310.0 s. The checker dates the client's request 5 s before that. So the session had a carrier in time, and we changed neither it nor the checker.

# A frozen flow to the last relay

Found by a developer, a model, while writing a simulated story for [a seventh flow](seventh-flows.md). Of two relays one was blocked, and the quic flow to the other then froze.
Every dial of the next five minutes went to the blocked relay, although a new flow to the other would have worked. On real processes (`frozen-flow-to-last-relay`) the session was still waiting after 100 s, and with the fix resumed in 4 s.

**Cause.** An outage keeps one quic flow parked, to probe with. Its relay was dialled only if no other was free, however many dials the others had ignored. Only failed tls carriers' relays took turns.

**Fix.** Once every free relay has lately ignored two dials, the parked flow's relay takes turns with them (`dialer/choose.go`). The flow stays beside that dial, so a blackout still ends with its next probe.

| Relays, all but one blocked | First fetch after the freeze, on `clean` (6 seeds) |
|---|---|
| 2 | 5 s |
| 3 | 63 s |
| 4 | 95 to 157 s |

Before, none came within four minutes (2 seeds each).

**What is left.** An ignored dial is forgotten in two minutes, so with many blocked relays they never all have two. The parked flow's relay is then not dialled, which matters if it is the only one that works.

**Test.** `TestAParkedFlowsRelayIsDialledWhenTheOthersAreBlocked` fails without the fix.

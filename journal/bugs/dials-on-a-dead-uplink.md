# An outage's dials went to an uplink that was dead

Two simulated tests with two uplinks went over their ceilings after other changes had shifted their seeds. In both, the client took its uplinks strictly in turn, whatever it had learned.

| Test | What happened | Change |
|---|---|---|
| `TestEveryPromiseHoldsWhileTwoUplinksFlap`, seed 296: a stall of 60 s | A relay answered a dial on the second uplink, and the handshake then stalled. The next dial, 20 s later, went to the first uplink, which was cut | An uplink on which a relay has just answered keeps the turn |
| `TestARouteThatLeadsNowhereDoesNotDelayTheSearchForRelays`: a stall of 160 s | Five of ten dials went to a second uplink that had never worked | After four such dials it gets one in three |

The first idea was that the first test counted time that no client could affect. [A second reading](../a-reading-of-two-uplink-tests.md) showed that to be wrong, and both tests are unchanged.

On 700 fresh seeds of the second test, the two stalls of over 100 s went from 161 and 162 s to 139 s. The two changes were measured only together. A first version of the second
counted its turns from the wrong dial, and changed nothing. In the first test, four of 400 seeds still break P4, and the longest stall is 13 s.

**Cost.** A second uplink that has never worked, and comes up during a long outage, is found up to one dial later.

# Pongs that TCP had held forced a takeover

Found by an independent tester of the core, a model (`held-pongs-force-takeover`). With UDP blocked and the exits parted, about one client in 80 left a healthy exit after an outage.

**Cause.** Each pong counts as a probe that the primary ignored. TCP delivers an outage's pongs all at once, and no probe that could have been answered went with them.

**Fix.** On a tls carrier that has failed, only the pongs of pings sent since it revived count.
The case still had one takeover after that, most likely because at heavy loss TCP holds later pings back too. So pongs that come together now count as one, and for 10 s after a revival each must take its own round trip.

**A first attempt** at that ignored such pongs altogether, and `TestACrowdFindsNamesAgainAfterTheCensorChangesItsList` then took 135 s where it allows 120. No exit fails in that test.
But the same count also tells a client when to stop pinging and probing, and there every carrier freezes after 25 packets. On the test's seed, the first client to get through under a new name did so after 72 s and not 23, and the crowd waited for it.
On four other seeds, the two versions were within 2 s of each other, so much of that was chance. Bunched pongs are now left out only of the evidence for a quick takeover, and that seed takes 78 s.

**Cost.** A true failover over lossy TCP needs a little longer for its evidence.

**Test:** `TestPongsThatTCPHeldThroughAnOutageAccuseNoExit` and `TestPongsThatTCPDeliversTogetherCountAsOne` count that evidence. The takeover itself did not show in 200 seeds of the simulator.

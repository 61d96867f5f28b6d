# A closed UDP port makes a relay spend its spare

**Found by** an independent tester of the servers, a model: `closed-udp-port-burns`.

**How it showed.** A provider closed one relay's UDP port, with no censor. The relay moved.

**Cause.** When only quic fails at one address, the relay advises that tls is blocked too, since censors' lists hold addresses. No client then tries it.

**Fix.** None yet. It takes some clients' dials over TCP before each verdict, which costs them dials at every real burn.

**Tried.** A relay that had never heard a quic carrier left tls as unknown. The test below then passed, but the case did not: the eight clients had four carriers each and no reason to dial, so nobody tried TCP within the minute, and the relay moved.
`TestAnAddressThatNobodyEverReachesIsBurned` also failed, since it wants the warning for the very same complaints. Exits cannot test the port either, since they must not know the addresses that clients dial. What is left is a dial whose only purpose is that test.

**Test.** `TestAClosedUDPPortIsNoBurn` is expected to fail.

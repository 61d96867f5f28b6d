# A closed UDP port makes a relay spend its spare

**Found by** an independent tester of the servers, a model: `closed-udp-port-burns`.

**How it showed.** A provider closed one relay's UDP port, with no censor. The relay moved.

**Cause.** When only quic fails at one address, the relay advises that tls is blocked too, since censors' lists hold addresses. No client then tries it.

**Fix.** A relay that no client has joined over UDP leaves tls unrated. A client that has failed there over UDP, and has sound carriers elsewhere, then dials it once over TCP. One join shows that only the port is closed, and the relay remembers it.
With no join in 40 s it moves as before, so a blocked first address is still replaced. In the tester's case the relay stayed, and its row said `tls-only`. A port that is closed after clients have used it still counts as a burn, since the trial would delay every real move.

**Tried.** A relay that had never heard a quic carrier left tls as unknown. The test below then passed, but the case did not: the eight clients had four carriers each and no reason to dial, so nobody tried TCP within the minute, and the relay moved.
`TestAnAddressThatNobodyEverReachesIsBurned` also failed, since it wants the warning for the very same complaints. Exits cannot test the port either, since they must not know the addresses that clients dial. What is left is a dial whose only purpose is that test.

**Tried again.** A relay that had never accepted a quic carrier took no complaint about quic for a burn, so that only complaints about tls could move it. The test below passed. In the tester's case the relay no longer moved, but `fleet status` still called it burned.
We then dropped both TCP and UDP at the same relay, as for a new server whose address is already blocked. With the attempt it had not moved after 90 s, and its row said `unreported`. Without the attempt it moved.
`TestAnAddressThatNobodyEverReachesIsBurned` and `TestARestartIsAnnouncedAndHidesNoBurn` failed too. A blocked first address is the commoner fault, and the relay sees the same in both until somebody dials tls. So it did not land.

**Test.** `TestAClosedUDPPortIsNoBurn` passes. `TestAUDPPortThatIsClosedLaterIsNoBurn` is expected to fail.

# Drains that left clients with nothing

An independent tester of the exit, a model, suspected these from the code.

## A client that had just been welcomed

An exit with no session and no copy stopped at once on SIGTERM, though a client that it had accepted was sending its first requests. Those were reset as `lost`.
An offer that is not yet taken up now counts as a session, for the 3 s that an idle client has to move. So a stop can take that much longer.

**Test** (internal/exit): `TestADrainWaitsForAClientThatItHasWelcomed`.

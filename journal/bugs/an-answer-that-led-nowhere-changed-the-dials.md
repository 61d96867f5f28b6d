# An answer that led nowhere spent the minute's dials, and stopped the query by DNS

**Found by** two independent testers, both models (`refused-dials-spend-the-minute`, `answered-syn-stops-dns-advice`).

**How it showed.** When a client's relays crashed for 10 s, it made five dials in 5 s and then none for 58 s. Where a block left SYNs answered, it never asked the fleet by DNS.

**Cause.** The dialer took any answer to a first packet as proof that there was no outage. It gave the quick dials back, and ruled the query out.
But a dead relay's machine answers with a reset, and a proxy or a censor that reads hellos answers every SYN.

**Fix.** A dial that the other side ends takes the quick dials away again. An answer no longer rules out the query.

**What lost.** We first removed the giving back altogether. At 30% loss with only TCP, an answered handshake takes seconds, and the dials beside it are what ends the outage. Three of 600 seeds of `TestStreamsMoveOnALoneTLSCarrierAtHeavyLoss` then broke P4, in stalls of 52 to 66 s.

**What is left.** A handshake that only stalls looks like a slow one, so it still gives the quick dials back once.

**Cost.** A slow handshake can be followed by a query that was not needed.

**Tests.** `TestRefusedDialsDoNotSpendTheMinute`, `TestAClientWhoseSYNsAreAnsweredInVainAsksTheFleet`.

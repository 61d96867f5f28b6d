# An answer that led nowhere spent the minute's dials, and stopped the query by DNS

**Found by** two independent testers, both models (`refused-dials-spend-the-minute`, `answered-syn-stops-dns-advice`).

**How it showed.** When a client's relays crashed for 10 s, it made five dials in 5 s and then none for 58 s. Where a block left SYNs answered, it never asked the fleet by DNS.

**Cause.** The dialer took any answer to a first packet as proof that there was no outage. It gave the quick dials back, and ruled the query out.
But a dead relay's machine answers with a reset, and a proxy or a censor that reads hellos answers every SYN.

**Fix.** Both rules are gone. Only a carrier that comes up ends an outage's count.

**Cost.** After a handshake that stalls, an outage has its three quick dials and not five. A slow handshake can be followed by a query that was not needed.

**Tests.** `TestDialsThatAreAnsweredInVainDoNotSpendTheMinute`, `TestAClientWhoseSYNsAreAnsweredInVainAsksTheFleet`.

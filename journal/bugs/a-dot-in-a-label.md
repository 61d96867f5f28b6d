# A query with a dot inside a label escaped the rules

**Found by** an independent tester of the clients, a model: `tun-dotted-label-leaks`.

**How it showed.** With `--tun`, a query for a service's name such as `dr\.who._ipp._tcp.secret.example` reached the provider's resolver. Under `--tunnel-only` it did so in the clear.

**Cause.** The DNS library refuses such a name, so the client took the query for another protocol on port 53.
The check of replies had the same mistake: it stopped at such a record, and passed the addresses after it unseen.

**Fix.** The client reads such a dot in a question as a space, which no host's name has, and puts it back in its reply. In a reply it passes over a record that it cannot read, and checks the rest.
If that record may hold an address, the name gets a stand-in, or the reply loses its additional records.

**What it broke.** Such a reply was at first built anew, without the answers that could not be read. A tester of the fix, a model, found that (`tun-dotted-answer-vanishes`). Now only its last section is cut off.

**Tests.** `TestAQueryWithADotInALabelMeetsTheRules` and `TestARecordWithADotInALabelHidesNoAddress` failed without the fix.

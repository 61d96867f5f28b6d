# The phone refuses SRV, TXT and MX queries

**Found by** an independent tester of the clients, a model: `phone-refuses-srv-and-txt`.

**How it shows.** The phone's resolver answers them with NOTIMP. Apps for XMPP and SIP need them.

**Cause.** The client itself answers only queries for addresses, and passes the others to the resolver that `--dns` names. The phone names none.

**Fix.** The phone sends SRV, NAPTR, TXT and MX queries for public names to Cloudflare's resolver, through the tunnel. Addresses still get stand-ins, and local names and reverse look-ups go nowhere.

**Cost.** That resolver learns those names, with the exit's address.

**Tests.** `TestThePhoneDoesNotRefuseSRVTXTAndMXQueries`, `TestOnlyPublicNamesOfServicesGoToTheirResolver`.

# The exit's resolver gave up early, and asked too often

**Found by** independent testers of the fixes of leaks and of the clients, and a reader of the tests, all models.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `tun-home-name-lost-to-slow-exit` | With a resolver that takes 2 s, a name took 5 s, and a first connection was reset | Each query was closed when the next was sent | The first query to each server stays open for 5 s |
| None | One account could fill dnsmasq with connections to a few silent names | Names were limited, but each connection sent its own query | An account's equal questions share one query |
| `tun-passes-denied-domain` | A client reached a denied domain by the address that the exit had given it | Look-ups ignored the list | A domain that is denied on all ports has no address, so it gets a stand-in |

Accounts share no query, since one that waits for its owner's ports would hold the others up.

**Cost.** A silent name holds one more port for each server during its first 5 s.

**Tests.** `TestASlowResolversFirstAnswerCounts`, `TestAnAccountCannotFillTheResolver`, `TestALookUpGivesOutNoAddressOfADeniedDomain`.

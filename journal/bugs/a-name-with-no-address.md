# A name with no address was said not to exist

**Found by** a model, as an unchecked lead, and then shown on real processes.

**How it showed.** With `--tun`, a name such as a domain that only takes mail got NXDOMAIN, if it was under a search domain or `--dns exit` was given. That code denies all of a name's records, and all names below it (RFC 8020).

**Cause.** The stub resolver that the exit and the client share gave one result for both kinds of empty answer, and so did the exit's reply to a look-up.

**Fix.** Both keep the difference, and the client gives an empty answer where its resolver did. The query for IPv4 decides, since some servers give the wrong code for IPv6.
The checks on search lists still treat both kinds as missing, so no further name goes direct.

**Cost.** The exit's reply for such a name has four more bytes, which the decoder of earlier clients reads and does not use. With an earlier client or exit, the answer stays NXDOMAIN.
musl ends its search at an empty answer, so it now stops at such a name, as it does with no tunnel.

**Tests.** `TestANameWithNoAddressStillExists` failed without the fix, for a tunnelled and for a direct name. `TestOnlyANameThatItsResolverDeniesIsDenied` holds the other code too.

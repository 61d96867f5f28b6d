# One address could fill a relay behind a proxy

**Found by** an independent tester of the servers, a model: `proxied-relay-one-account-fills`.

**How it showed.** Ten devices took a relay's ten places, and a user at another address stayed out.

**Cause.** The relay saw only the proxy's address.

**Fix.** Behind a proxy, places are shared by the last address in `X-Forwarded-For`. The header is ignored while any carrier is open that came without it. Otherwise a client could make up addresses behind a proxy that passes it on unchanged, and evict everybody.

**Test.** `TestOneAddressCannotKeepOthersOutBehindAProxy`.

**Checked later** behind two real nginx in a row. Five clients at one address filled a relay's four places, and a newcomer at another fetched 1 MB within 0.1 s.

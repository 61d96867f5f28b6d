# Relays did not keep the revocation of an admin

**Found by** a tester of the operator's tools, a model, as a lead.

**How it showed.** After all exits had lost their disks, they had the revocations of accounts and keys back from the relays, but not those of admins. A service that had been stopped meanwhile would have taken the token until the operator's next command.

**Cause.** The table of admins was not among those whose revocations go into parcels.

**Fix.** It is now.

**Cost.** While exits of two releases run, a relay fetches those entries from the new ones, and drops them at the old ones.

**Test.** `TestRelaysBringBackTheRevocationOfAnAdmin` was seen to fail without the fix.

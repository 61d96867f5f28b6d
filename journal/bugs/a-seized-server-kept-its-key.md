# A seized or replaced key went on working

**Found by** independent testers, models: `seized-server-keeps-its-key`, `interrupted-setup-leaves-old-key` and `detour-logs-in-to-seized-server`.

After every step of the manual, the accounts service on a seized machine still sold and revoked accounts, and learned the relays' new addresses. Commands logged in there by ssh until its last exit was retired. An interrupted replacement of a key left the old one in force.

**Cause.** Nothing tied a key or a login to a machine, and the keys to revoke were known only in the memory of the run that replaced them.

**Fix.** [The server's record](../a-record-for-each-server.md) ties them. `node retire --seized` revokes the machine's keys and takes it out of new links, no command logs in there, and `setup` gives it nothing while it has the seized node's file. Every run of `setup` revokes all of a server's keys but the present one.

**Cost.** After a seizure the network has no short addresses until `setup` is run for another server. A thief knows the links that existed, so the manual has the operator replace those.

**Tests.** `TestASeizureEndsTheServersKeyAndItsAddresses`, `TestAMoveAndANewKeyAreFinishedAfterAKillAtEachStep` and `TestTheDetourLastsAsLongAsItsCommand`.

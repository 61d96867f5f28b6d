# A revoked account's file stays in the mirror

**Found by** an independent tester of the servers, a model: `revoked-file-stays-in-cells-mirror`.

**How it shows.** An account whose link is in the log is revoked while the service that writes the mirror is stopped. Its file is not emptied afterwards, and a stray one is written. The link can read its last list, but no later one.

**Cause.** A file's name depends on the account's link. The distributor stored only ids, and after a start it learned the links only of accounts in service.

**Fix.** The state now has each account's link too.

**Cost.** A link has 16 bytes. An account that is revoked during the stop for the upgrade itself still keeps its file.

**Test.** `TestTheFileOfAnAccountThatIsRevokedDuringAStopIsEmptied`.

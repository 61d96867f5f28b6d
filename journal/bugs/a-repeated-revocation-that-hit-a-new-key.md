# The repeat of a key's revocation ended its replacement

**Found by** an independent tester of the operator's tools, a model: `repeated-key-revoke-hits-replacement`.

**How it showed.** `accounts key revoke` failed because few exits answered. The operator added a new key of the same name, and repeated the command, which revoked that one too.

**Cause.** The name was free from the moment of the commit, though the command had failed and was yet to be repeated.

| Option | Against |
|---|---|
| Ask for an id when a name has been used twice, as a seizure does | A script that alternates two names would stop working. |
| Have the repeat spare the newer key | That one may be meant, and a stolen key would stay in use. |
| **Keep the name taken until the revocation has finished** | Chosen, and the only one built. |

**Fix.** The revocation leaves the same note as [an extension](a-repeated-extension-counts-twice.md), and `accounts key add` refuses the name while that is there. After a revocation that succeeded, the name means the new key.

**Cost.** During an outage, a replacement needs another name.

**Test.** `TestTheRepeatOfAKeysRevocationEndsNoNewerKey`, which was seen to fail without the fix.

A tester of the fix, a model, found that `fleet sync` called the revocation finished with as few exits (`sync-finishes-revocation-without-quorum`). That now takes more than half. The same test was seen to fail before that.

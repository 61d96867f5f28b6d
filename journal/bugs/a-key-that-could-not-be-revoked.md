# A delegated key worked, and could not be revoked

**Found by** an independent tester of the operator's tools, a model: `unlogged-key-cannot-be-revoked`.

**How it showed.** `accounts key add` was killed at its commit, or met a full disk. Its file worked, but the key was in no list.

**Cause.** The file was put in place before the commit.

**Fix.** It is put in place after the commit, as a node's file is.

An earlier tester had suspected a related loss. `accounts key revoke` signs the key's changes again, and could miss some if few exits answered. It still revokes the key then, but fails and asks for `fleet sync`. It first asked for a repeat, which would revoke a new key of the same name (`repeated-key-revoke-hits-replacement`).

**Test.** `TestAKeyThatIsNotLoggedHasNoFile`, `TestAKeysRevocationIsNotDoneWhileItsChangesMayBeMissing`.

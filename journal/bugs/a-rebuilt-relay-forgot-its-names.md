# A rebuilt relay refused the name in old invites

**Found by** an independent tester, a model: `rebuilt-hidden-relay-refuses-old-invites`.

A hidden relay that had been renamed, and later started on an empty disk, answered only to its new name. With one relay, the owners of earlier invites were locked out.

**Cause.** Its former names were only in its state folder.

**Fix.** The authority puts the last 16 in the relay's signed settings, and so in its file. They count only under the secret that they were used with, so a burned name still finds no relay that has moved. Earlier releases pass the new field over.

**What is left.** A relay that was renamed under release 0.5 gets them when it is next signed. A restored folder knows only the names that it saw.

**Tests.** `TestARelaysFileHasItsFormerNamesUnderItsSecret` and `TestNamesFromTheAuthorityNeedNoDisk`.

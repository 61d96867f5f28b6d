# The shop's links left out a mirror after a merge

**Found by** an independent tester of the operator's tools, a model: `restored-folder-hides-mirror-from-shop`.

**How it showed.** Two copies of the folder each added a mirror. After `fleet sync`, `mirror list` had both, but a delegated key's links named one.

**Cause.** A delegated key reads the whole list from one cell, in which the later copy's list won.

**Fix.** A folder that merges writes that cell again if it differs from the merged list.

**Test.** `TestADelegatedKeyLearnsTheMirrorsOfBothCopiesOfAFolder`.

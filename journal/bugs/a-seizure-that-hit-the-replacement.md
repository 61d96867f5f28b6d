# A repeated seizure retired the replacement

**Found by** an independent tester of the operator's tools, a model: `repeated-seizure-retires-replacement`.

**How it showed.** An exit was retired with `--seized --offline`, and its name was given to a new one. The repeat that the manual asks for retired the new exit, and voided its counts.

**Cause.** The command took the last node with the name.

**Fix.** If several nodes have had the name, the command changes nothing and lists them, and `--id` chooses one. Either may be meant, and neither mistake can be undone.

**Cost.** A script that reports the seizure of a node whose name was used before must now give `--id`.

**Test.** `TestARepeatedSeizureSparesTheNodeThatHasGotTheName`.

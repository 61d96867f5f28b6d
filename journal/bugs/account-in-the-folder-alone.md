# `user add` reported success with no exit told

**Found by** a model that read the manual's account of restores.

**How it showed.** With no exit in reach, `user add` and `user bulk` ended with status 0. If the folder was then restored from a backup, the account worked, was not listed, and could be revoked only by its link.

**Cause.** A network is prepared before any exit runs, so these commands took silence for normal.

**Fix.** The folder notes that an exit has answered it. From then on they still print links that work, but end with status 1 and ask for `fleet sync`. A refusal was the other choice. It would have taken away the promise that a link can be issued in an outage.

**Cost.** A script that issues accounts with no exit in reach must give `--offline`. The commands on nodes still succeed then, since they are how dead exits are replaced.

**Test.** `TestAnAccountThatOnlyTheFolderHasIsNotReportedAsDone`.

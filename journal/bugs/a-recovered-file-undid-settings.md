# A node that was recovered from an old file lost its later settings

**Found by** an independent tester of the operator's tools, a model: `restore-and-setup-undo-node-set`.

**How it showed.** The folder was restored from before a server's nodes, while no exit ran. After `setup` and `fleet sync`, those exits ran on their first settings, though the folder had the later ones and `fleet status` said `ok`. A range that had been closed was open again.

**Cause.** The folder took the nodes from their files without their signed settings, and so signed the old values again at a new revision. It also began a second row for each such node in the log, since a file does not say when its node was born.
When the exits answered, the older row won and the second was ignored. But nodes follow the latest signed settings of either row.

**Fix.** Recovery keeps the file's signed settings, so nothing is signed unless something changes. A second row with the same keys and a change of its own is merged into the first, flag by flag, and the node is signed again.
`setup` also no longer waits a minute for a node that drains, of which a restored folder may not know.

**Cost.** None that we know of.

**What remains.** If the restored folder changes such a node before any exit answers, the node runs on its file's settings until the next command reaches an exit. `setup` ends with such a command.

**Tests.** `TestANodeThatIsRecoveredFromAnOldFileKeepsItsLaterSettings` and `TestAChangeOfARecoveredNodeIsMergedWithTheFleets` were seen to fail without the fix.

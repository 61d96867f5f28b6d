# Files that Windows had rewritten were called damaged

**Found by** an independent tester of the operator's tools, a model, as a lead.

**How it showed.** A service's key or a monitor's file was refused if an editor had added a byte-order mark. So was a network's folder whose `nodes.log` had CRLF, as after a backup in git.

**Cause.** The readers took only the bytes that they write.

**Fix.** A state file is decoded by its mark. A line of a log may end in CR if its checksum fits without that.

**Cost.** None that we know of.

**Test.** `TestFilesThatWindowsHasRewrittenAreRead` was seen to fail without the fix.

# Ended sessions' copies stayed on an exit's disk

**Found by** an independent tester of sessions, a model (`room-file-keeps-sessions`).

**How it showed.** After a restart, `copies.json.room` held the standby's copies for good, though the manual calls it filler.

**Cause.** To keep the file's room on a full disk, the exit only renamed it.

**Fix.** Each start overwrites that room in place, which also clears what a crash or an earlier release left. If the disk refuses, the room is removed.

**Cost.** A start writes the room once. A file system that copies on write may keep the old blocks until it reuses them, as with any deleted file.

**Test.** `TestARemovedFileLeavesItsRoomButNotItsContents`.

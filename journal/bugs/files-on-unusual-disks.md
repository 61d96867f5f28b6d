# Writing files under sudo, on FAT, and when killed

**Found by** a model that compared the code with the system's manual pages. The script's owner was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `node bulk` under sudo, the folder's owner could not read `deploy.sh` or a new node's file. | Only files that replaced a node's file kept their owner. | A kit's files go to the owner of the network's key. | `TestNodeBulkUnderSudoLeavesTheOwnerItsScript` |
| By the code, `init` and `--png` failed on FAT. | A file that must not exist yet was put in place by a hard link. | Where linking fails, it is renamed after a check. | `TestAFileIsCreatedOnceWhereThereAreNoHardLinks` |
| A kill could leave a hidden file with a key. | Nothing removed temporary files. | A writer locks its temporary file, and the next process that writes in the folder removes those that nobody holds. | `TestOnlyAKilledWritersTemporaryFileIsRemoved` |
| A write failed after it had been made, where folders cannot be synced. | `EINVAL` was taken for a disk fault. | It is ignored for folders. Other errors still count. | `TestAFolderThatTakesNoSyncIsNoFailure` |
| By the units, systemd killed a node whose `drain-time` was over 48 minutes before it had stored its copies. | `TimeoutStopSec` was an hour. | It has no limit, since a node ends its own drain. | None |

Nothing here was run on a real FAT disk or under systemd. Windows keeps its temporary files, since an open file cannot be renamed there.

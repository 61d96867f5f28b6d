# A restored state folder repeated stand-ins

**Found by** reading the code.

**How it showed.** After a client's folder was put back from a copy, it gave out just the addresses that had followed that copy. Every address that a program had kept from those led to another site.

**Cause.** The folder had the seed of the order and the place in it, and nothing else decided the next address.

**Fix.** Each start shuffles the 128 blocks of addresses that have rested longest, and the addresses in each. The folder has the blocks' new order, so an ordinary reboot still repeats none.

**Cost.** A block can come again after 129 others, where it was 255. Addresses that were in use still rest.

**Still open.** Two runs from one copy know nothing of each other, and a router may have no clock at boot. So a kept address meets each new name with a chance of about one in 32,000 (`TestARestoredStateFolderRepeatsNoStandIn`).

**Tried.** The commit "Try skipping ahead in a state folder that is seen to be a copy" stores the folder's inode. A start that finds another inode skips the 160 blocks on which the lost runs are likeliest to have drawn.
`TestARestoredStateFolderRepeatsNoStandIn` then passed, but only because it restores once, into a new folder. These are the addresses that two runs of 2,000 names share, as means of 20:

| Restore | Without | With |
|---|---|---|
| Into a new folder | 94 | 0 |
| Over the old file, which looks as a disk's image or a snapshot would | 133 | 147 |
| The same copy, into a second new folder | 149 | 223 |

The first column's figures differ only by chance. So the attempt cures one kind of restore and worsens another. A file system whose inodes change at each mount would also make every reboot skip, and come round to recent addresses. It was reverted.
Nothing on the machine is sure to outlast a restore but the clock. We did not build on that: slices of the range by the hour would make a restore within the hour far worse, and slices by the minute have too few addresses.

A guest whose kept address [misses](../real-addresses-for-guests.md#keeping-a-guesser-to-its-own-stand-ins) is now kept from all but fresh stand-ins and its own for ten minutes, which narrows the risk for its other kept addresses.

**Test.** `TestARestoredStateFolderRepeatsAStandInOnlyByChance`.

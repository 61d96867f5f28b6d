# A restored state folder repeated stand-ins

**Found by** reading the code.

**How it showed.** After a client's folder was put back from a copy, it gave out just the addresses that had followed that copy. Every address that a program had kept from those led to another site.

**Cause.** The folder had the seed of the order and the place in it, and nothing else decided the next address.

**Fix.** Each start shuffles the 128 blocks of addresses that have rested longest, and the addresses in each. The folder has the blocks' new order, so an ordinary reboot still repeats none.

**Cost.** A block can come again after 129 others, where it was 255. Addresses that were in use still rest.

**Still open.** Two runs from one copy know nothing of each other, and a router may have no clock at boot. So a kept address meets each new name with a chance of about one in 32,000 (`TestARestoredStateFolderRepeatsNoStandIn`).

**Test.** `TestARestoredStateFolderRepeatsAStandInOnlyByChance`.

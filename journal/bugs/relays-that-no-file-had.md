# The oldest relays of a very large fleet were shut out

**Found by** us, as the cost of keeping an exit's file under systemd's 1 MiB.

**How it showed.** Exits that started from their files alone dropped those relays at their firewalls, until `fleet sync`.

**Cause.** Every exit's file had the same newest relays, so no exit could tell the others of the rest.

**Fix.** Each exit's file begins at another relay, and the exits exchange what they have as usual. `node bulk` warns only if all the files together are too small.

**Cost.** The order of the records in an exit's file has changed.

**Test.** `TestTheExitsFilesHaveEveryRelayBetweenThem`, which was seen to fail without the fix. No fleet of that size was started.

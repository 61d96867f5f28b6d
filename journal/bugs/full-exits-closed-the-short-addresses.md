# Exits with full disks closed the short addresses

**Found by** an independent tester, a model: `full-disk-closes-short-addresses`. The fix for stale pages had caused it, and release 0.5 does not have it.

**How it showed.** Both exits served their users and answered the accounts service, but could write nothing. Every short address then got 503, so nobody could start with one or learn of a new relay from it.

**Cause.** A page asked whether half of the exits had taken their last call, which is the test for a change. A page needs only that the database hears what they are told.

**Fix.** For a read, an exit also counts if it has refused its last call and the last exchange of differences with it succeeded. An answer alone is not enough, since a refusal of that exchange is one too. `/health` and changes fail as before.

**Test.** `TestAnAddressIsServedWhileTheExitsCanStoreNothing`.

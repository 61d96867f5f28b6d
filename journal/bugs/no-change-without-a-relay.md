# An account could not be changed while its pool had no relay

**Found by** an independent tester of the operator's tools, a model: `cells-only-refuses-changes` and `emptied-pool-refuses-changes`.

**How it showed.** Where only cells serve the accounts, or a pool's last relay was retired, no command could suspend, renew or reset them. A second instance of the service refused payments, and `node retire --seized` corrected nobody's reset.

**Cause.** Every change ran the check that is meant for a new link. Only the instance with `--cells` knew that the default pool needs no relay.

**Fix.** A change is checked only if it moves the account to another pool. The instance with `--cells` leaves a note in the database, so the others issue accounts too.

**Test.** `TestAnAccountCanBeChangedThoughItsPoolHasNoRelay`, `TestEveryInstanceLearnsThatOneGivesOutCells`.

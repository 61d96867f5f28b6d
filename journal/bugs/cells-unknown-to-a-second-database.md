# A second database never learned that cells are given out

**Found by** a model that read the accounts service for decisions which rest on something outside the log.

**How it showed.** Where the default pool has only cells, every instance should issue accounts. By the code, one with a database of its own refused, saying that the pool has no relay.

**Cause.** The instance with `--cells` said so in a note, which only its own database had.

**Fix.** It says so in the log. That costs one row, which is never removed.

**Test.** `TestEveryInstanceLearnsThatOneGivesOutCells` now looks at a second database too.

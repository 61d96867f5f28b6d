# Advice is lost to a slow resolver (open)

Found by an independent tester, a model (`advice-lost-to-slow-resolver`).

**How it showed.** Unbound, with a cold cache and 250 ms from its servers, needs eight round trips. It sends no reply that took over 1.9 s, and expects the query again. The client next asks after 150 s.

**Cause.** All copies of a query leave at once, since a later one could count as a second flow.

**What was tried.** Each sends one more copy, and the last column has 40 simulated blackouts.

| When the copy leaves | The case | `blackout-dns`, recovery p90 |
|---|---|---|
| Never, as now | fails | 2.7 s |
| After 1 s, unknown to the budget | passes | not run, since it can break the limit of six flows |
| After 2.45 s, if the budget affords a query of 3.35 s | fails | not run |
| After 1.2 s, if the budget affords a dial that repeats, with or without a place for a parked flow | passes | 15.7 s |

A client cannot tell a block from a blackout before it has an answer, and blackouts are far more common than such a resolver. So none was kept.

**Test.** One check of `TestAdviceComesThroughAResolverThatDropsItsSlowReplies` in internal/lab/sim is expected to fail.

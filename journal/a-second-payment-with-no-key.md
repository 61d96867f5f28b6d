# A second payment with no key

**The problem.** `user set --extend` with no `--key` takes every run for a repeat until one has succeeded. So a second payment after a failed one adds no time, and a command that is killed in its last instant and repeated adds it twice.

| Option | Verdict |
|---|---|
| Refuse a run with no key while an attempt is unfinished | Not built. The manual tells scripts to repeat the command until it succeeds, and such a script would then never end. |
| Take every run for a new payment | Not built. The same scripts would add the time once for each try. |
| **Count once, and say so with the line to type for each other payment** | Kept. |

No rule can be exact. A repeat and a second payment are the same command on the same folder, and call for different results. Likewise a command cannot remove its attempt and report its status in one step.

We looked for a way in which a run is taken for a repeat in silence, and found none. A run that fails says so in its error, and the run or the `fleet sync` that succeeds prints the count and the lines to type.
The one run that says nothing is that for accounts whose expiry has been set since, and it does add the time. `TestNoPaymentThatFailsWithNoKeyIsDroppedUnsaid` and `TestTheAdviceOnPaymentsWithNoKeyCountsEachOnce` hold this.

# Extensions are stored, and the expiry is derived

**The problem.** An extension was written as a sum: the expiry that its writer knew, plus the period. Of two sums that crossed, only the later held. Tallies and traces were added, fix by fix, so that readers could
work out what the later one had missed, and a command used the same numbers to guess whether its failed extension still counted. An independent tester, a model, ran 400 random histories of failed and repeated
extensions beside a shop, and 13 ended with too few days or too many. A total cannot say which payments are in it, so no further patch could be right.

## Options

Only the last was built. The others were weighed on paper.

| Option | Against |
|---|---|
| Commands take the service's lease, so that there is one writer at a time and a plain sum is enough | A command that is killed after its commit still holds a sum that comes out later, and so does `--offline`. Settings would need the lease too, or a later sum would undo them. A list of many accounts outlasts a lease of 3 s. Two halves of the exits that cannot meet still lose a payment. |
| A row for each payment, in a table of its own | The log never drops a row, so every exit would keep every payment for good. |
| A cell for each payment, which only writers read, and a sum that they mend after a merge | The exits obey a wrong expiry until some writer runs, and the cells still need a way to go. |
| **A cell for each payment, from which every reader derives the expiry** | Merging needs a rule that drops cells. |

The first was the plan. It was given up because the cases that went wrong are those in which a writer holds no lease: it is cut off, offline or dead.
The service keeps its lease, which still keeps two databases from giving out one name. Commands take none.

## The design

An *addition* is a cell whose field is a keyed hash of the caller's key. Two payments have different fields, so merging keeps both. A repeat has the same field, so it counts once, whichever database or copy of the folder makes it.
A reader starts from the latest setting and applies the later additions in the order of their times. Top-ups are kept in bytes.

`Registrar.Apply(user, change, key)` serves the API and `user set --extend --key`. A command with no key uses the name of its attempt's file, which its repeat finds again.
Such a repeat also stamps the addition anew, which puts it after a setting that the folder has not heard of. The API's other calls are settings, and keep their sealed notes of keys.

Old additions are folded into a *carry*, and a merge drops the cells that the carry holds. Our first thought was one time below which everything is dropped. That would lose an extension that a folder had kept
to itself for longer. The next was a mark for each kind of writer, with the stamp of its last folded addition, since one folder's additions arrive in order.
The marks were first inside the carry's value. A stale folder's new carry could then lower them, and holders kept different entries, though with the same expiry. A mark is now the stamp of a cell of its own, which no merge lowers.
Only the service still has one. A second copy of the folder could fall below the commands' mark, so each of their additions now [leaves a stub](a-check-of-additions.md).
Only a writer that has just heard from the exits folds, since a stale one would drop what it had never seen.

Each addition also writes the sum that its writer knew, which is what an exit of the fourth release obeys. That release's tallies are still read, and never written.

The API used to take a second `reset` or `revoke_sub` with no key within a minute for a repeat. That guess is gone. A repeated reset forgives a few seconds' use, and a repeated `revoke_sub` returns the link that works.

## Results

`TestEveryPaymentCountsOnceInRandomHistories` drives a real folder, two databases and an exit's ledger through 12 random steps. Each try succeeds, is cut off, is killed before or after it tells the exits, crosses others,
or stays with its writer, and settings and pauses of 40 days come between. It runs 100 histories, or as many as `-histories` says. None of 10,000 ended wrong.
Of 1,000, at least 20 end wrong if a repeat does not stamp its addition anew, and one if the carry has a single mark for both kinds of writer. Each of those has a test of its own too.

A row with nothing but an expiry that the service extends each month stays at 62 bytes. One that is extended every hour stays at 641. [The trail](late-settings.md) has since added to both.

## What remains

- With no key, nothing tells a repeat from a second payment. Two runs that fail are one extension, and a run after a reported success is a new one. Each success still adds the period once.
- A program of the fourth release that writes beside one of this release can still cross it, as before. The changelog says to upgrade the commands and the service together.

# Four commands on accounts did other than they said

**Found by** an independent tester of the operator's tools, a model. Each test below was seen to fail without its fix.

| Case | How it showed, and why | Fix | Test |
|---|---|---|---|
| `replace-link-prints-nil` | With no relay in the pool, `user replace-link` ended the old link and printed `<nil>`, or crashed. Nothing checked that a link could be made. | It refuses, and changes nothing. | `TestALinkIsNotReplacedIfNoNewOneCanBeMade` |
| `failed-replace-link-acts-later` | It failed at its QR code after the commit, and told no exit, so the next unrelated command ended the old link. | Every command that has committed a change tells the exits, even if it then fails. The error says that the link is good. | `TestAChangeIsToldThoughItsCommandFailsAfterwards` |
| `lifted-expiry-returns-from-hold` | An account on hold has no expiry, so the service could not see that a command had lifted it, and set one at first use. | `user set --expires` ends the hold itself. | `TestLiftingTheExpiryEndsAHold` |
| `extend-name-twice-counts-once` | Both extensions began from the expiry that was read first. | `--extend` refuses such a list, which may be a slip or two payments. | `TestAnExtensionRefusesAnAccountThatIsNamedTwice` |

We considered having the service compare the expiry's stamp with the hold's. A repeated `PUT` sets the expiry again and leaves the hold alone, so stored holds would have become accounts with no end.

**Cost.** A list of extensions that names an account twice now fails.

A tester of the fix, a model, found that ending the hold undid a note that the folder had missed (`offline-expiry-undoes-note`). The command had rewritten the service's whole cell.
It now names the ended hold in a cell of its own. `TestLiftingTheExpiryUndoesNoNoteThatTheFolderHasMissed` was seen to fail before that.

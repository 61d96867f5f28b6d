# An extension undid a new expiry or quota

**Found by** an independent tester of the operator's tools, a model: `top-up-undoes-command` and `repeated-put-never-made`.

**How it showed.** `user set --quota 100GB --expires 1y` left no trace when the API extended that account at the same moment. So did a PUT that the service had committed before a crash, once a command had extended the account. A repeated POST got 409 and left its account.

**Cause.** An extension writes a sum of the value that it knew, with a later stamp. The tallies mended only one extension of time against another.

**Fix.** A setting and an increase each leave a trace in a field of their own. If the latest increase had not heard of the latest setting, readers take that setting and add the increases that it missed. Letting the setting simply win would have let one that was made offline undo a week of payments. Stamping an increase just after the value that it builds on would have let unconfirmed ones beat a later confirmed one, after a lost database.

That left [an extension that the setting had overruled](an-overruled-extension-came-back.md), and [the refused repeat](a-refused-repeat-left-its-account.md).

**Cost.** By the format, each trace adds 13 to 20 bytes to an account's row at every exit, and there are at most four.

**Test.** `TestAnIncreaseDoesNotUndoASettingThatItMissed`.

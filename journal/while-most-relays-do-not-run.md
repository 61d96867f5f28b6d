# While most relays did not run yet, clients and links were left without news

**Found by** an independent tester of the operator's tools, a model. The first two came from [the short lists](growing-moving-and-upgrading-further.md); the last was a lead of an earlier tester.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `bulk-hides-retirement`, `bulk-hides-new-secrets` | After a large `node bulk`, 9 of 12 clients kept a retired relay, and 4 of 12 were stranded by new secrets | The relays that a client kept were outside its ranking, and an empty list was not sent | A short list is ranked among the relays that run. It names those that the client uses or says that it keeps, for the rest of the session, and that ranking's retired ones | `TestAClientHearsOfItsOwnRelaysWhileManyDoNotRunYet`, `TestAShortListLeavesTheBestOfTheOthers` |
| `bulk-then-reboot-narrows` | A client that connected while one of two relays rebooted dropped it for good | A list was short only if another relay ran at that moment | It is short whenever the pool has more relays than it names | `TestALoneRunningRelayDisplacesNoneThatIsRestarting` |
| `bulk-then-dead-links` | `user add` gave links with no running relay, and no warning | It never asked | It draws the account's id until one of its twelve works. `user bulk` counts such links. Every link has a working relay first | `TestANewAccountGetsARelayThatRuns` |
| `invite-after-start` | In an exit's first 10 s, `user invite` gave a link though every relay was dead | They were `unknown` | It asks again until the exit has had the time to hear them, with the folder closed | `TestALinkHasSubstitutesForRelaysThatNoExitHasHeard` |

**Options that lost.** Naming every running relay would tell an account of more than its 24. Answering for any relay that a client names would let one account ask after the whole pool,
so only its first 24 among those that run count. Drawing ids in `user bulk` would crowd its accounts for good on the few relays that run today.

**Limits.** While its list is short, an account that knows the id and address of such a relay learns its secret. A client of 14d9d8e hears of changes only to relays that it has used in the session.

**Cost.** Two more lists in each session meanwhile. `user invite` and `user reinvite` can take 10 s after an exit's start. With more than twelve relays, `user add` and `user bulk` make one more call to the exits.

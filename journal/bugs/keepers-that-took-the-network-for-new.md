# Keepers that were new or wiped took the network to be new

**Found by** a tester of [an earlier fix](a-keeper-that-was-cut-off.md), a model: `two-wiped-keepers-undo-reset` and `new-exits-make-stale-keeper-vouch`.

**How it showed.** The only exit with an account's count was down. Two others that had lost their disks, or had just been added, said that it had used nothing. A reset was confirmed and gave nothing back.

**Cause.** Keepers that had never had a shard could not tell a dead exit from one that had yet to start, and assumed the latter. They also asked only the shard's present keepers, and did not wait to hear which exits there were.

| Option | Against |
|---|---|
| Wait for every exit in service | One machine that fails to deploy would stop a new network's shop. |
| Vouch for accounts that are younger than the disk | The shop would work at first, and stop at some later reboot. |
| Take a log with no accounts for a new network | Wiped exits have an empty log too. |
| **Ask the relays which exits have ever run** | Chosen, and the only one built. |

**Fix.** Relays already keep a signed list of the exits' port records, which names every exit that has run. Exits now pass those names to each other.
If none of a shard's keepers can fill the others, they wait until they have caught up with the records, and then for every exit on that list.
A missing exit is passed over only if it is the only one, is no keeper, an exit that once had the shard has answered, and some exit has run all along. The missing one cannot then have served alone.

That also covers a network's first exit on an empty disk, and an exit that served alone while all three keepers were down.

A tester of this fix, a model, found that it believed relays which had been away themselves (`standby-server-taken-for-never-run`). A spare server had started, served and died meanwhile.
The list now counts for nothing after an absence that all the answering exits share. `TestAnExitMayHaveStartedWhileAllOthersWereAway` was seen to fail before that.
The same tester showed that two missing exits can have all of a count, though another has run all along (`keepers-vouch-while-stand-ins-are-down`, `new-exits-vouch-beside-one-that-stayed`).
Our first rule passed over any number. `TestKeepersThatWereAwayVouchForNothingWhileTheirStandInsAreDown` was seen to fail with it.

**Cost.** If every exit has been down and one stays down or has never started, all reads and resets of use wait until it is back or retired. Before, only those of the accounts that it keeps did.
With two exits down, so do those of accounts whose keepers are all new or have all been away.
That tester counted the service's 503s for 100 accounts, once each, when replacements were added before the dead exits were retired. With a dead server there were 21, against 10 before the fix.
With one of three exits dead and three added there were 16, against none. That was before the two repairs above, which can only add to them. `node retire` ends them.
While no relay has called, a silent exit counts as one that has run. The reply to a hello has a new field.

**What remains.** Keepers of an earlier release still vouch as they did. If the relays lose their disks together with the exits that answer, no node knows that the missing exit has run. `TestTwoWipedKeepersVouchForNothingThoughTheRelaysAreWipedToo` is expected to fail.

**Tests.** `TestTwoWipedKeepersVouchForNothingWhileTheThirdIsDown`, `TestNoKeeperVouchesWhileTheExitThatServedAloneIsDown`, `TestWipedKeepersWaitToHearOfTheOtherExits` and `TestWipedExitsLearnFromARelayWhichExitsHaveRun` were seen to fail without the fix.
`TestAnExitThatHasNeverStartedHoldsUpNoCount` and `TestADeadExitHoldsUpOnlyTheCountsThatItKeeps` bound the cost.

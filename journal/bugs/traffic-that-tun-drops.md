# Traffic that `--tun` dropped

**Found by** independent testers of the clients and of the fixes of leaks, all models.

## A rule ahead of all ours

**How it showed.** A routing rule with a priority under 89 sent guests to another default route, where the kill switch dropped their packets.

**Cause.** Rules were overtaken only from priority 88, and a rule cannot jump backwards.

**An attempt, undone.** We overtook such a rule from the priority before its own, and kept its local destinations by a copy of it after our early rules. `TestARuleAheadOfAllOursCutsNobodyOff` passed.
But the jump also passed over the administrator's other rules up to priority 88. A tester of that fix, a model, showed guests getting past a prohibition of the same priority, and past one that a `throw` route leads to (`tun-early-rule-skips-prohibition`).
That is worse than being cut off, so the test is expected to fail again. `TestAProhibitionHoldsBesideARuleAheadOfAllOurs` failed with the attempt.

## A local host in a burst

**How it showed.** While 24 direct names were being looked up, a new local host got a stand-in, which its guest is refused.

**Fix, in part.** A name under a search domain, or with no top-level domain, is looked up in any case, and its address was thrown away. It is now given out. Names under `.lan`, `.local` and `.home.arpa` may take the spare places.
`TestAHostWithALocalNameGetsItsAddressInAnyBurst` failed without that. A local host with a public name looks like the rest of the burst, which must not wait (`TestARouterWaitsForASlowLocalNameButNotForABurst`), so `TestANewLocalHostGetsItsAddressInAnyBurst` still fails.

## Still open

No fix was built for these. Each drops traffic where the other choice would let some out or through.

| Test | Why it stays |
|---|---|
| `TestGuestsWhoseRuleHasALastResortAreNotCutOff` | A rule that refuses the same guests next may mean that they are to use that one route or none |
| `TestAPrivateRouteThatComesAfterACrashIsTaken` | We found nothing beyond [the four options](a-private-route-after-a-crash.md) |
| `TestAPrivateSubnetThatIsRoutedByMarkIsReached` | Sparing marks [leaked, and was undone](what-the-fixes-of-lans-broke.md) |
| `TestAGuestWithManyOldAddressesStillReachesNewOnes` | Its packets are those of a guest that guesses 40 times and is then right |
| `TestAnyServerByTwoNewNamesSeesOnePort` | With one port, [a reply would not say which stand-in it is for](../one-resolver.md) |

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

Each of these drops traffic where the other choice would let some out or through. Each attempt made its test pass, and none landed.

| Test | Attempt | What it broke |
|---|---|---|
| `TestAPrivateRouteThatComesAfterACrashIsTaken` | [Keep the list of private routes only while the client runs](a-private-route-after-a-crash.md) | Private addresses leak after a crash and a flush of the rules. |
| `TestAPrivateSubnetThatIsRoutedByMarkIsReached` | Spare packets whose mark another routing rule matches | `TestAPacketThatAMarkRoutesAgainStaysOffTheUplink` saw all four kinds of private packet cross the uplink. The two tests have the same rule, route and packet, and differ only in what the owner meant. |
| `TestAGuestWithManyOldAddressesStillReachesNewOnes` | Admit a guest that is out of guesses to the stand-ins that it has itself looked up. The test was given that look-up. | Hosts behind a second router's NAT are one guest. A scan by one then found 200 of 200 sites that its neighbours had looked up, where it finds none. |
| `TestAnyServerByTwoNewNamesSeesOnePort` | Let two names share the exit's port, and give a reply the name that was last sent to | `TestRepliesBearTheNameThatWasUsed` got the reply for one name from the other, which is a wrong answer. [A reply does not say which it is for](../one-resolver.md). |

No fix was built for `TestGuestsWhoseRuleHasALastResortAreNotCutOff`. A rule that refuses the same guests next may mean that they are to use that one route or none.

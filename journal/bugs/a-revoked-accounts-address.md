# A newcomer was given the address of a revoked account

**Found by** an independent tester, a model. It was listed as a known issue, with no test.

**How it showed.** The operator revoked a cell's last account, as one does with an informer who is alone at last. The next account got the same address and secret. The censor could then block it, and the newcomer took the blame.

**Cause.** Any address with no members counted as free, and free addresses are given out before new ones are opened.

**Fix.** The service stores which addresses each revoked account held. Such an address begins no new cell. It stays open until its place is needed, so an account that is put back in service finds it again.
If it cannot be replaced, for lack of spares or budget, it is still given out, since the newcomer would otherwise have none.

An account that has only expired is no suspect. To replace its address too would spend a small shop's spares on ordinary turnover.

**What is left.** A cell that still has members keeps its address, and others can join it when supply is short. To move a cell of thousands for each revocation would cost each of them a dial.

**Cost.** One address for each cell that revocations empty. The stored state gains a field, which earlier releases ignore.

**Tests.** `TestANewcomerIsNotGivenARevokedAccountsAddress` was seen to fail without the fix. `TestARevokedAccountsAddressIsBetterThanNone` and `TestAnExpiryCostsNoAddress` keep the two exceptions.

**Fixed later, for newcomers.** The old address was still given out if no other could be had, and a newcomer could also be squeezed, shared or merged into a cell that had lost a revoked member.
All four ways now ask `keptFrom`, and the newcomer waits for a spare. That costs service where there are no spares. A stranded newcomer is excepted, since it would lose its session.
The table records only the addresses that an account held when it was revoked. Those that it left in earlier merges would take a history for each account, which was not built.
`TestANewcomerWaitsForAnAddressThatNoRevokedAccountKnows` replaces the test that wanted the old behaviour.

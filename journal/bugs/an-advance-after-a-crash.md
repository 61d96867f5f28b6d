# After a crash, one account used up a server's UDP ports

**Found by** an independent tester of the fixes, a model: `busy-account-and-crash-starve-others`. It came with [the advance of ports](four-new-flows-a-second.md).

**How it showed.** One account asked for 120 flows a second to one server, and the exit was killed after 150 s. Another account then got no flow to that server for about 19 s.

**Cause.** The crash forgets the account's allowance and its advance, so it got both again. An advance left 8,192 idle ports, but nearly all of those still rested from that server.

**Fix.** An advance also leaves 4,096 idle ports that rest from no server of that one's class (`restedLocked`). They are counted at most once a second for each class, since a count takes thousands of look-ups.

To store advances in the record of ports was not built. It changes a format that other exits keep, and names accounts in it.

**Cost.** After a crash the busy account is refused sooner: in the tester's case it got almost no flow to that server for over a minute. A class is an eighth of all servers, so the count errs towards refusing an advance.
The 35 minutes that were calculated for a port's way from one account to another still do not hold across a crash. The floor of five minutes does.

**Test.** `TestACrashLetsNoAccountUseUpAServersPorts` was seen to fail without the fix: the other account lost 142 flows after a crash at 150 s, and 353 after one at 250 s. It now loses none.
In the tester's case it loses two, and no port passes between the accounts within 370 s.

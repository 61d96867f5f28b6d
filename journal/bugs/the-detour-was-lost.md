# Commands lost their way through ssh

**Found by** an independent tester, a model: `detour-ends-before-its-command` and `moved-exits-lose-the-detour`.

Once the operator's address had changed, `node drain --wait` and `node retire --seized` failed halfway. After a server's exits had moved to its second address, commands did not try ssh at all.

**Cause.** ssh ended with a command's first step, and later steps kept the dead dialer. `node set` had the same fault where it undoes a drain. Logins were filed under the address that the exits had once had.

**Fix.** Later steps are added by one function, `then`, inside which the way lasts. A login is part of [the server's record](../a-record-for-each-server.md), which knows its nodes by their ids.

**Tests.** `TestTheDetourLastsAsLongAsItsCommand` and `TestTheDetourFollowsExitsToTheServersOtherAddress`.

# One account got only four new UDP flows a second to one server

**Found by** an independent tester of the core, a model: `one-account-four-flows-a-second`.

**How it showed.** A client made 30 short flows a second to one server. After 160 s, only four a second were answered.

**Cause.** An account gets 4,096 idle ports and then four a second, so that it cannot hurry other users' ports round to itself. Its own may not go to the same peer for five minutes, and by then they were back in the common queue.

**Fix.** An account that would be refused gets an advance of idle ports, and keeps those for itself when they settle (`egress/advance.go`). Each still rests for five minutes from its peer. The account's four a second pay the advance off.
One account can have under half of the ports, and all together under two thirds. The last 8,192 idle ports are never advanced. A watched port that was taken from another account is never kept, since it could then meet that account's peer after only five minutes.

After an upgrade the kept ports are suspects to the head, which bound them in order to watch them, and so took them from the older process. It now leaves alone those that an older process claims.

| Lost | Why |
|---|---|
| Raise the rate to 30 | One account could go round all ports every 14 minutes, for ever. |
| Keep ports for every busy account | One that only looks up names needs none, and would shorten the others' round. |
| Keep any of the account's ports, up to the size of its advance | Built. Those that were watched when the advance began filled it, and the surplus went to the queue in one run. When the load then rose, another account's flows to that server got no port for 37 s. |
| Look for a rested port among only the first 64 | A shorter run still held up those flows for a few seconds. A flow now looks at 256. |

**Cost.** Thirty flows a second need 9,000 resting ports in any design, and those are missing from the common round. By calculation, one account can now reach a port 35 minutes after another user's flow closed there, where it needed 86.
The floor of five minutes is the same. Three accounts together can use up the ports for one server, where it took five. After a crash the kept ports rest from everybody, as any do that may have been in use.
Where two exits share an address, an account gets about 17 flows a second of the server's 40, and with three it gets no advance.

**Tests.** `TestOneAccountGetsThirtyNewFlowsASecondToOneServer`, `TestAnAccountKeepsUpThirtyFlowsASecondToOneServer` and `TestAdvancesAreSharedAndLeaveOthersTheirPorts` were seen to fail without the advance.
`TestAGreedyAccountGoesRoundItsOwnPortsAndGivesThemBack` failed when no port was kept, and `TestAnAccountKeepsNoPortThatItTookFromAnother` when any was. In the tester's case, 450 of the last 450 flows are now answered.

Repeated runs on crowded cores showed that a flow which needed an advance was dropped if the reserved ports ran out just then. It now waits for the next record, as others do. `TestAFlowThatNeedsAnAdvanceWaitsForTheNextRecord` failed before that.

A crash let the advance [use up a server's ports](an-advance-after-a-crash.md).

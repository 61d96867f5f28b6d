# Sharing an account among its users

## The problem

A gateway's devices and a hop's users all use one account. In release 0.5 the exit knew a stream's user, and used that for two things: the streams' turns and its check of memory. Everything else went by account or by session.
An independent tester, a model, showed five ways in which one user stopped the others in plain use ([the bug](bugs/one-user-stops-the-others.md)). They had one cause, so we listed every limited thing between a user and a destination.

## The rule

The exit cannot check who a user is, so a user must only divide the account's share. We use the rule that accounts already follow among themselves: whoever asks must leave as much as it holds.
For a user, that means that its own holdings count twice in the account's test. A client that is not shared has only user zero, for whom nothing changes. Where a thing can be taken back, the user with most gives way.

| Limited thing | Where | How users share it | Test with one greedy user |
|---|---|---|---|
| New connections and flows | hop | 20 a second for each address, now remembered while it is idle | `TestAnAddressThatClosesEverythingOpensNoFaster` |
| The session's 255 numbers | hop | An address gets its last one again, and a newcomer the one that was left longest ago | `TestANumberStaysWithItsUserWhileTheExitCountsClosedConnections` |
| UDP flows | hop | The user with most gives way, as before | `TestOneAddressOpensOnlyItsShare` |
| Places for streams and flows | client | Counted twice, as before | in `client` |
| Closed flows that linger | client | The user with most gives way | `TestOneUsersClosedFlowsHurryNoneOfAnothers` |
| Streams' turns | session | Round the users, as before | `TestUsersTakeEqualTurnsHoweverManyStreamsTheyHave` |
| Datagrams' turns, queue and memory | session | A line for each user, served by bytes | `TestOneUsersDatagramsLeaveAnothersVideoCallOnTime` |
| A busy exit's ration of large datagrams | session | Counted twice | `TestOneUserCannotSpendTheWholeRationOfDatagrams` |
| Streams' memory | session | Three quarters of what the others leave | `TestOneUsersUnreadDownloadsLeaveAnothersTheLink` |
| Loans for sockets' buffers | session, exit | The same | `TestOneUserCannotBorrowAllOfASessionsMemory` |
| Sockets' memory | exit | Counted twice, now for flows too | `TestOneUserOfASharedSessionLeavesTheNextSomeSockets` |
| Flows beyond the 512 that are assured | exit | The user with most gives way | `TestOneUsersFlowsDisplaceNoneOfAnothers` |
| Dials | egress | Each user has one in the account's queue | `TestOneUsersDialsDoNotDelayAnothers` |
| Names open at the resolver | egress | Counted twice, and silent names once more | `TestDeadNamesLeaveOthersAPlaceAtTheResolver` |
| Sockets for queries and for further addresses | egress | Counted twice | `TestOneUserLeavesAnotherSpareSockets` |
| TCP ports to one destination, open or in TIME-WAIT | egress | Counted twice | `TestUsersDivideTheirAccountsPortsToADestination` |
| UDP ports, and advances of them | egress | Counted twice | `TestOneUserLeavesAnotherUDPPorts` |
| The rate of asking for UDP ports | egress | A user has half of the account's | The same |

Three things are still the account's alone. Its allowance of idle UDP ports is, but beyond that the account reuses its own ports or takes an advance, which is shared.
The windows that its idle sockets have promised are, and a user who finds them spent keeps a small window towards the destination. Its quota and rate are the operator's to set.

## How the exit learns a flow's user

| Option | For | Against |
|---|---|---|
| A byte in each datagram, or a new frame | Plain | An exit of 0.5 would drop the datagram or the session, so it needs a negotiation |
| A note that lists flows by user | Older exits ignore it | It can come after the flow's first datagram, which is when the flow is admitted |
| The low byte of the flow's id | Costs one byte | An older client's ids 1, 2, 3 would be taken for three users |
| **Bits 40 to 47 of the id** | An older exit sees a large number, and an older client has only user zero | A shared session's datagram grows by up to 6 bytes |

Each user's flows are numbered apart, so that the exit's set of closed flows stays a few ranges.

## Names

Counting twice was not enough. A retry joined its name's place without asking, so a device that had been first kept its half for ever, the next device half of the rest, and the sixth left nothing.
It also did nothing for a computer that runs a BitTorrent program beside its own browser. Now a name that has been open for 5 s is silent. It must earn its place again at each retry, and silent names count once more against each other.
Those who find no place wait in a line, where they used to poll. A client that is not shared and meets 60 dead names at once for the first time still waits up to 11 s, since nothing yet tells them from live ones.

## Moving a session

An exit moves a session that it has no ports for. One user's refusal says nothing of that, and a move would give that user a fresh share. So a shared session is moved only when a second user is refused.

## What was left as it is

One user's flows share that user's line, in which small datagrams of light flows go first. A line for each flow would change the order of every client's datagrams, and no case asked for it.
Datagrams still have first call on half of the session, ahead of streams. So a user of UDP can have more than an equal share, but never more than half while streams wait.

## What it costs

These are single runs of `lab hop`, before and after side by side, on a machine that was busy with other work.

| | Before | After |
|---|---|---|
| One user's fetches, p50 and p99 | 261 and 466 ms | 266 and 507 ms |
| Its download | 8.16 Mbit/s | 8.22 Mbit/s |
| Its call's packets on time, up and down | 100% and 98.8% | 100% and 98.4% |
| Five users' fetches beside a greedy one on UDP, p50 and p99 | 824 and 2,752 ms | 518 and 1,236 ms |

A gateway of this release worked with exits of 0.5, and one of 0.5 with these exits, in three of the tester's cases without their greedy device.

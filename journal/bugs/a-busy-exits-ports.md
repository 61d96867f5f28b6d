# A busy exit had no UDP after a restart or an upgrade

Found by a reviewer of [the fix for forgotten peers](a-peer-that-pauses.md), a model (`busy-exit-no-udp-after-restart`). At 125 new flows a second, none was answered for 300 s, resolvers apart.

**Cause.** The record of ports said that a port rested, but not from whom, so the next process kept it from everybody. A busy exit has used every port within five minutes.
And a flow looks only at the first 64 reserved ports, so that many which rest from everybody held up all that stood behind them.

**Fix.** Addresses fall into eight classes, by a hash that all processes share. The record, and a loan to an older process, say from which classes each port rests, and it serves the others at once.
Ports that rest from nearly everybody are reserved last. Zeros, which earlier releases skip, divide the record by classes.
With the reviewer's script, 6,250 of 6,250 flows were answered after a kill.

After an upgrade, that script then showed new sessions with no port from 160 s on. Each port that the busy older process had borrowed came back as a suspect, and rested from everybody.
The older process now returns a port once it has settled. Its rests go with it both ways, with the time that is left of each, or they would grow at every round.
In the eight minutes after an upgrade, 58,750 of 58,750 flows were then answered, and a new session had UDP.

| Lost | Why |
|---|---|
| Skip the rest | It gives one user's datagrams to another. |
| Store the filters | A seized disk would tell whether an address had been visited. Three bits do not. |

**Cost.** For five minutes after a restart or an upgrade, a flow on such a port shows a second port to about one further peer in eight. A record is 514 bytes longer.
An older process of an earlier release is still lent no port that rests.

A second reviewer, a model, found that every port in a record of an earlier release passed for rested (`upgrade-from-release-skips-rest`). Such a record has only their order, so the three quarters
that were used last now rest from everybody. To rest them all would stop UDP for five minutes at each such upgrade. The first quarter is safe unless the exit had over 70 new flows a second.
The cost is that one server can have only about 5,800 new flows in those five minutes, as a third reviewer measured (`upgrade-starves-udp`). `TestThePortsThatAnEarlierReleaseUsedLastRest` shows it.

**Rests began again at a restart.** The second reviewer saw a server that had had two thirds of the ports wait for minutes, and the rest of its class with it. The record now says how long each port has rested,
in steps of 30 s, and those that have rested longest come first. So ports come free about as they would have. On real processes, with 2,000 ports and four flows a second to one server, 470 of the 960 flows
after a kill had been unanswered, and now none was, in one run each. A record is 4.6 KB longer. `TestAPopularServerKeepsItsRateThroughARestart` and `TestARestartShortensNoRest` show it.

**Still open.** A server that has run out of ports waits for their rests, and after a restart the others of its class wait with it. To serve them the record would have to tell them from that server,
and whoever had the disk could put the same question to it. The share of addresses that it wrongly shuts out is exactly the doubt that is left about a visit, so the two cannot both be small.
`TestAServerThatHadEveryPortShutsOutNoOtherAfterARestart` is expected to fail.

| Option, none of them built | Against |
|---|---|
| Divide addresses differently for each port, so that a server loses only an eighth of the ports | Each port then tells three more bits of the same server. At a quiet exit, the disk would confirm a visit of a few flows. |
| Name only the servers that had most ports | One user can be the cause, so the disk would name a server that this user chose. |
| Keep one filter of the last five minutes' peers in other exits' memory, and hand it over in an upgrade | It keeps the disk clean. But after a crash it must lack no peer, so each first datagram to a new peer would wait for another exit. For upgrades alone it is sound, and needs a new message with each loan and return. |

**An attempt that failed.** We held back an eighth of the ports, and gave a server that had used the others only four of those, and then one every 10 s. That needs nothing more on the disk, and the test passed.
But every server then runs out sooner, with no restart too, and after a restart a busy server of the same class still gets only that trickle. One account at 30 flows a second lost 1,136 flows after a restart, where it had lost none,
and after an upgrade from an earlier release a server got 4 of the 50 usable ports. That is worse than the bug, so it was undone.

**Tests:** `TestABusyOlderProcessLeavesTheHeadItsPorts`, `TestABusyExitStillHasPortsAfterARestartOrAnUpgrade`, `TestPortsThatRestFromEverybodyHoldUpNoOthers`, `TestAnEarlierReleaseIsLentNoPortThatRests`.

# An exit with room refused an account's streams

**Found by** independent testers, models (`crashed-client-keeps-its-sockets`, `exit-refusals-not-in-status`, and two leads).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client that was killed with 260 connections could open as few as 7 after its restart, at an exit of 128 MiB. An empty exit of 2 GiB refused at about 6,000 if they came quickly | The account's first streams were made wide until half of the floors were gone, and that pressure was then held against it | The floors widen at most an eighth of themselves for an account with many sockets. The rest borrow | `TestAnAccountIsMovedBeforeItRunsOutOfSockets` |
| The other exit was empty meanwhile | Nothing moved an account that had its share | Its session is moved when it is within a sixteenth of that | The same |
| One account got 3,561 connections to one server, and then 32 to any other | One quota covered all destinations, though Linux's search for a port is slow only at the crowded one | The quota is for each destination, and one account may have three quarters of it, about 10,500 | `TestAnAccountLacksPortsOnlyWhereTheyAreScarce` |
| The status had no warning | Only a shared client noted the exit's refusals | Every client does | `TestTheStatusShowsThatTheExitRefusesAConnection` |

At first a gateway's session was also moved when only one of its devices had its share. In the next session that device's earlier streams no longer counted against it, so it took the others' room,
which `TestADeviceThatFillsTheExitShutsNoOtherOut` showed. Only the account's own share now moves a session.

A crashed client's sockets stay until its session expires, since the exit cannot tell a crash from an outage.

With two exits of 20,000 descriptors each, one client then opened 8,000 streams to 400 servers in 12 s at one exit, and 7,000 more to one server. It was moved once, and none was refused.

**Cost.** At an exit of 128 MiB, an account's streams beyond the first 32 are wide only by loan, and so fewer can be fast at once. An account that asks for all it can get now reaches its share at each exit by itself, where it needed several sessions.

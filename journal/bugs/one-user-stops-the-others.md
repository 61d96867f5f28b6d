# One user of a gateway or a hop stopped the others

**Found by** an independent tester, a model, in five cases. The last three rows came from the manual's limits and from reading the code.

| How it showed | Cause | Afterwards |
|---|---|---|
| One device retried 80 dead names, and 60 of another's 60 fetches hung | The resolver's 60 places were the account's, and a retry kept one without waiting | None failed, and the median took 10 ms |
| One address with no account had a hop pass on 12,370 connections in 15 s, and a user then waited 34 to 50 s | The hop forgot an address's limit when it had nothing open. The exit counted each port in TIME-WAIT against the whole account | 799 in 30 s, and no wait |
| One device took all 3,561 connections to a site | Ports were shared by account | It kept 4,000, and another got 50 of 50 |
| One device's 300 sockets a second closed another's only socket | The exit evicted the session's stalest flow, whoever's it was | The socket kept its port, and every call came |
| A television's 12 Mbit/s over UDP left none of a video call's packets on time | All large datagrams waited in one queue | All came within 150 ms |
| Beside 600 unread downloads, another user's got 0.6 MB in 5 s, in the model | They held all of the session's memory | 11.4 MB |
| One user's 3,000 dials went ahead of another's one | An account had one queue | It waits for one dial |
| One user could spend the account's UDP ports and sockets for queries | Quotas knew only accounts | Each leaves the next user some |

**Fix and tests.** Each limited thing is now [shared by user](../sharing-by-user.md), where the tests are listed.

**Cost.** A datagram of a shared session is up to 6 bytes longer. One user alone gets less than its account could: 30 names at once in place of 60, two thirds of its UDP ports, and three quarters of its session's memory.
A hop remembers an address for two minutes after its last connection. Flows are shared by user at the exit only if both the client and the exit are new.

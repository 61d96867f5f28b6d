# A node that was killed after an upgrade could not bind its port

**Found by** an independent tester, a model, twice in runs with heavy load. It had not been traced.

**Cause.** Only a node's first process locks the state folder. When that is killed, the later ones take up to 10 s to store their standby copies and end, and they have the ports meanwhile.
A restart in that time failed to bind, and could have read the folder before the copies were in it. This is from reading the code.

**Fix.** Each later process holds a shared lock, and a new first process waits for up to 12 s until none does.

**Test.** `TestARestartWaitsForTheLaterProcessesOfTheRunBefore`.

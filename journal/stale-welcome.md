# A session was lost because the client slept on a Welcome

Found by the simulator (`lab sim chaos --seed 84000754`). A Welcome waited in a tls carrier's socket while the client slept and its exit restarted. The client woke, started the session on it, sent its requests, and was told
that no exit knew them.

A client that wakes now drops its unanswered starts, takeovers and questions, and asks again. That costs a round trip after a sleep.

Test: `TestAWelcomeThatWaitedOutASleepStartsNoSession`.

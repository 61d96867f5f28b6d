# A session was lost because the client slept on a Welcome

Found by the simulator (`lab sim chaos --seed 84000754`). A Welcome waited in a tls carrier's socket while the client slept and its exit restarted. The client woke, started the session on it, sent its requests, and was told
that no exit knew them.

A client that wakes now drops its unanswered starts, takeovers and questions, and asks again. That costs a round trip after a sleep.

Test: `TestAWelcomeThatWaitedOutASleepStartsNoSession`.

## And one that waited out an outage

Found by `lab sim outage --seed 103001348`. TCP held a Welcome through a blackout of over five minutes. The session that it started was lost at once, and its requests were reset.
When a carrier is heard after 20 s of silence, questions that are as old are now asked again. Test: `TestAWelcomeThatWaitedOutAnOutageStartsNoSession`.

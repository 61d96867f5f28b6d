# Two attempts to shorten a new process's wait for a dial (open)

A developer, a model, built both and measured them together in the simulator. Each helped on one network and did more harm on another, and neither made its test pass. Neither was kept.

**A restart over tls** (`TestAClientThatRestartsOverTLSGetsPastABlockedRelay`). The first dial was made a single shot whenever the last process had left a dial in the minute, so that its repeats would take no places.
These are the mean waits for a fetch, before and after, over 20 seeds with no UDP. The first relay was blocked.

| Network | The last process ran for 1 s | For 2 s |
|---|---|---|
| `clean` | 6.0 s, 1.9 s | 1.8 s, 1.8 s |
| `tcp-only` | 13.6 s, 11.4 s | 18.9 s, 21.5 s |
| `clean` with a round trip of 1.1 s | 36.7 s, 7.0 s | 36.6 s, 73.8 s |

The last row is much the same with no relay blocked. A new process does not know its link's round trip, which is the likely reason that its single shots end before their answers can come.
`TestAClientRestartsSoonOnASlowLinkWithoutUDP` is expected to fail.

**A start in an outage** (`TestAClientThatStartsInAnOutageIsOnlineSoonAfterIt`). The third dial was given a whole timeout. Over outages of 1 to 59 s, the mean wait fell from 7.9 to 6.3 s on `clean`, but rose from 12.6 to 18.6 s with no UDP.

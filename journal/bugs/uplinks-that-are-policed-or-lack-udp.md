# Uplinks that are policed, or lack UDP

**Open.** No fix has been tried, and these have no tests yet. All are in release 0.5.

**Found by** an independent tester, a model. Each passes with its trigger left out.

| Case | How it showed | Cause, by reading |
|---|---|---|
| `preferred-without-udp-is-left` | The preferred uplink blocked UDP and passed TCP. For 75 s everything took the second, which made 34 to 36 MB of mobile data. Two runs of two. | `pilot/dialer/uplinks.go` turns to the next uplink before the next kind of carrier, and tries tls on the first only as every fourth dial. |
| `standby-without-udp-is-not-ready` | With `standby` or `both`, a second uplink with no UDP had no carrier after 100 s. A failure of the first cost 3.3 to 5.7 s, against 0.2 s with UDP. Three of three. | The same rule, with the waits and the reserve of a standby's dials. |
| `both-follows-throttled-uplink` | With `both`, the quicker uplink was policed to 64 kbit/s beside a healthy one of 8 Mbit/s. Fetches took 8 to 32 s. Five of five. | `session/uplinks_both.go` chooses the leader by round trip alone, which a policer does not raise, and keeps all that is waited for on it. |

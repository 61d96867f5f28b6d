# Ceilings for the pilot's expected failures

**The problem.** An expected failure named a symptom, such as "no end of a fetch", and not its size. With a client that never dials, 11 of the 33 in `internal/pilot` stayed green. Several also stopped at their first bad seed, so the rest were never checked for wrong bytes.

**The choice.** A wait has a goal and a ceiling. Missing the goal is the expected failure. Missing the ceiling, or a set-up that brings no byte, fails in other words. Each story now runs on until service is back.
A late dial is expected only where the checker names its hardship, which ends with the minute in which flows are in doubt. Stories of many seeds run them all, and bound the share that fail.

With `dialer.Next` changed never to dial, all 31 expected failures that remain in that package fail the run. The other two were [fixed](bugs/a-last-call-with-one-slot-over-tcp.md).

| Wait | Measured | Ceiling |
|---|---|---|
| A new client that starts in an outage | 22 s | 25 s |
| A restart at a blocked relay over tls; on a slow link; on a lossy one | 11 s; 38 s; 42 s | 15 s; 45 s; 45 s |
| A young client that loses its relays; one with few good relays | 32 s; 38 s | 35 s; 45 s |
| The only exit drains for a minute | 64 s | 68 s |
| Destinations close after a cut; a session ends whose exits lost power | 365 s; 360 s | 370 s; 365 s |
| A frozen spare with `--save-data`; a freeze at a round trip of 3 s | 7.5 s; 4.2 s | 12 s; 5 s |
| `blocked-8`, `blocked-10` and `udp-blocked` | 37, 98 and 68 s | 75, 150 and 110 s |
| One relay of twelve works after an outage | 14 min 45 s | 16 min |

Running on showed one thing that nobody had seen. The last row's test used to stop at 150 s, and one of its three seeds needs almost a quarter of an hour.

## Limits that were restored

| Test | Result |
|---|---|
| Seed 500371 of `censor` was excused a late dial. | It passes with no excuse, and is back among the seeds that once failed. |
| The 30 seeds of a long outage on `hostile` had become a rate. | They pass, as `TestALongOutageThatMovesAClientBreaksNoPromise`. |
| `TestPolicies` allowed a stall beside a tls carrier. | Its own seeds pass with none. Only the further runs that measure the rate may have one. |
| A hardship in the pilot's other stories passed in silence. | It is reported as a known failure, and its rate is still bounded. |

## The review

A model that wrote none of these changes read each against the test that it replaced.

| Change | Verdict |
|---|---|
| Two rows went with the second policy for counting flows. | As strict. The rows of the policy that remains are unchanged. |
| Two tests expect `refused` in place of `no_exit`. | Stricter, since the state is narrower. |
| Two tests of a blocked CDN lost their marks. | Stricter. Their bodies are the same. |
| The ceiling for dials on a slow disk | Too weak, and mended. It did not look at the time after the last dial, so dials could have stopped altogether. |
| Three patterns name one more clause. | As strict. Each story now runs on, and a ceiling in other words bounds the same wait. |
| An expiry also ends the wait for a lost session. | As strict, since the checker fails an expiry that comes early. |
| The other ceilings, the restored seed and `TestPolicies` | Stricter. The reviewer did not measure the ceilings again. |

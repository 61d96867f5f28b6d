# Ceilings for the expected failures of the session and the simulator

**The problem.** An expected failure only had to fail in the expected words. Several accepted a stall of any length, and several stopped at their first bad seed, so that the others were never checked for wrong bytes.

**What was done.** Twenty-five tests now run all their seeds, fail on any other broken promise, and judge their figures with `testkit.Ceiling` and `Floor`. A figure between its goal and its ceiling is the known issue, and a worse one fails CI.
Any change that shifts a packet deals the seeds anew, so a ceiling is about twice what was measured. The tests have the ceilings, and these are the measurements behind the larger ones.

| Test | Measured |
|---|---|
| Two uplinks that flap, 400 seeds | 6 broke a promise, with stalls of up to 15 s. |
| A lone tls carrier at heavy loss, 600 seeds | 7, with stalls of up to 10 s. |
| A lone newcomer on `hostile`, 100 seeds | 7 stood for over 10 s, and one for 21 s. |
| A route that leads nowhere, 100 seeds | 6 stood for over 30 s, and one for 82 s. |
| tls on a longer route, 30 seeds | 11 downloads were slow, and the slowest had 0.28 Mbit/s of 3. |
| A far and jittery link, 20 seeds | 8 were slow, and the slowest had 1.3 Mbit/s. |

**What they had hidden.** No seed had a wrong byte. Four known issues were worse than their descriptions:

- While two uplinks flap, a healthy carrier is closed in one run, and not only abandoned.
- With a route that leads nowhere, 6 runs of 100 miss the dial that is due every 30 s.
- Where only tls passes, 2 or 3 newcomers of 20 are not served at all within 90 s.
- When a lone tls carrier is throttled from 20 Mbit/s to 64 kbit/s, the modelled path does not recover in four minutes, though the throttle lasts one. That may be the model's TCP. The wait therefore has no ceiling, and the test requires that the path is given up, so that a real client would dial.

None of the four has had an attempt at a fix. `TestEverySessionResumesJustBeforeItsDeadline` was left as it is, since another test bounds the same rate.

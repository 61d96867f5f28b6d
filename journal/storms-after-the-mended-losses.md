# The storms after the mended losses

**The question** was what the fixes since 66f486e9 cost. That build and 6edee212 ran the storm alternately on an idle machine of 32 cores, with 3,000 sessions on `hostile` and 2,000 on `field`.
Endpoints, and later fixes to the dialer and the exit, came after 6edee212 and are not measured here. Each cell has the old build and then the new, in milliseconds.

| Seed | `hostile`, fetch p99 | While arriving | `field`, fetch p99 | While arriving | Failed fetches on `field` |
|---|---|---|---|---|---|
| 88101 | 369 (invalid); 341 | 912; 968 | 1,561; 1,674 | 2,836; 2,302 | 6; 9 |
| 88102 | 305; 315 | 949; 1,147 | 2,125; 2,125 | 2,125; 2,022 | 6; 9 |
| 88103 | 299; 21,594 (invalid) | 1,049; failed | 2,325; 2,395 (invalid) | 2,646; 2,672 | 6; 9 |

During the new build's last two storms its processors waited 2,778 s for their host, against 4 to 70 s in the other runs. On `hostile` it then broke P4, and that run was not repeated.
No run had a wrong byte or a seventh flow. Both builds broke P4 and `carriers.healthy` on `field` in every run.

**Not traced.** The new build failed three more fetches on `field` in each run, and was slower while sessions arrived on `hostile` in both valid runs.

**CI.** On six cores its stages took 3,295 s in sequence, and most of that was waiting for the clock. So a machine of 32 cores now runs four stages side by side, each on its own cores.
The first such run found that `TestSurvey` called a relay burned on the report that a closed UDP port now gives. The test has both cases, and a second reader found it stricter.

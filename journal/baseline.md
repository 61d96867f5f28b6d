# The baseline

The tag `baseline` is commit `1c491e8`: the first with which real programs ran through
`hostile` and `tcp-only`, `all-freeze` completed 100 KB, a 295 s blackout resumed and a
320 s one expired. Later versions are measured against it:

    sudo larchway lab bench lossy hostile clean tcp-only all-freeze --tunnel larchway,baseline=PATH

Three seeds on a quiet 32-core AMD EPYC, with the range in brackets. The main job, except
on `all-freeze`.

| Network | Fetch p99, ms | Page p95, ms | Call on time, down | Download | Wire / payload |
|---|---|---|---|---|---|
| clean | 254 (253–257) | 684 | 100% | 15.1 Mbit/s | 1.09 |
| lossy | 297 (286–350) | 1,097 | 99.9% | 8.35 | 1.79 |
| hostile | 278 (276–304) | 1,063 | 99.8% | 8.33 | 1.78 |
| tcp-only | 3,222 (2,783–3,911) | 8,495 | 27% | 2.98 | 2.07 |
| all-freeze | | | | 0.87 (0.55–0.88) KB/s | |

No stream broke, and no run had more than 6 new connections in 60 s.

## It is not a slow baseline

The core was tuned in [the model](rate-control.md) while the other parts were still being
written, so repair and rate control were in place before the first whole run. What they
gained is in [repair.md](repair.md): a p99 of 1,360 ms with resending alone.

## `7e05026` against it

The two alternated, three runs each, on a machine that ran nothing else. Each run was three
seeds of 30 s, so the p99s are from about 450 samples.

| | `baseline` | `7e05026` |
|---|---|---|
| `lossy` fetch p99, ms | 319, 289, 290 | 303, 331, 282 |
| `lossy` download, Mbit/s | 8.30, 8.30, 8.32 | 8.37, 8.38, 8.36 |
| Two sessions on `lossy`: the slower's share, % | 47, 45, 45 | 49, 47, 49 |
| UDP blocked, 10% loss: fetch p99, ms | 1,424, 979, 978 | 1,018, 1,794, 935 |
| The same: download, Mbit/s | 12.6, 12.5, 12.4 | 10.9, 10.6, 12.3 |
| Open link, Gbit/s | 4.69, 4.56, 4.53 | 4.87, 4.92, 4.82 |
| Its CPU, s a GB | 6.9, 6.8, 6.9 | 6.5, 6.3, 6.4 |

The headline did not move. The open link gained 7%. With UDP blocked, short runs lost up to
15% of their download, and in the full runs the main job's call fell from 27% on time to 8%.
The first proved to be noise, and the second came with [the cap on segments](udp-blocked.md). The work between the two went mostly into faults and into networks
away from the standard ones.

## `2e334b5` against it

The same method.

| | `baseline` | `2e334b5` |
|---|---|---|
| `lossy` fetch p99, ms | 282, 349, 347 | 280, 307, 343 |
| `lossy` download, Mbit/s | 8.26, 8.27, 8.39 | 8.43, 8.43, 8.32 |
| Open link, Gbit/s | 4.79, 4.66, 5.31 | 4.61, 4.96, 4.82 |
| Its CPU, s a GB | 6.7, 6.9, 6.0 | 6.7, 6.2, 6.4 |

None of these differs by more than the runs do, so the open link's 7% above was probably noise too. The gains are on
[slow and changing links](slow-links.md), in [what a quiet session costs](probing.md), and at [the exit](exit-capacity.md).

## `41ce6e5` against it

The same method.

| | `baseline` | `41ce6e5` |
|---|---|---|
| `lossy` fetch p99, ms | 307, 311, 341 | 311, 273, 326 |
| `lossy` download, Mbit/s | 8.33, 8.22, 8.24 | 8.38, 8.40, 8.44 |
| Open link, Gbit/s | 4.36, 4.48, 4.98 | 4.40, 4.58, 4.67 |
| Its CPU, s a GB | 7.3, 7.3, 6.4 | 7.1, 6.8, 6.8 |

Only the download's 2% is outside the scatter. The work since went into [keeping the promises](what-chaos-found.md), and cost the main job nothing.
It did cost [an idle client's first request, and a cold start](address-changes.md).

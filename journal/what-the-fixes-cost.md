# What the bug fixes cost

Many fixes since 8c0759b0 add a wait or a check to a path that every user takes. We timed the main job and the storm against that commit, alternately, on 32 cores that ran nothing else of ours. The host had other tenants.

## The main job at 7d546405

Each cell is one run of `larchway lab bench lossy hostile --seeds 4 --for 70s --tunnel larchway`, with seeds 93310, 93320 and 93330. The new build comes first.

| Network | Fetch p99, ms | Download, Mbit/s |
|---|---|---|
| `lossy` | 254, 254, 249; 258, 249, 254 | 8.07, 8.25, 8.49; 8.10, 8.25, 8.46 |
| `hostile` | **21,882**, 253, 255; 298, 248, 255 | 8.04, 8.17, 8.47; 8.05, 8.20, 8.40 |

One of the new build's twelve trials on `hostile` stood still for 24 s. We did not keep its history, so the cause is not traced. In the simulator, 300 newcomers on that network gave the same figures with both builds.

## The storm at 7d546405

The host was busy during these runs of 3,000 sessions. 8c0759b0 passed with all three seeds, but it has an older and looser test of [whether a run is valid](bugs/a-storm-on-a-starved-lab.md).

| Seed | Valid | False alarms | Broken |
|---|---|---|---|
| 93201 | No: the host withheld 39% of the CPU | 19 | P4 |
| 93202 | No | 0 | |
| 93203 | Yes | 0 | |

## After the last fixes

The storm of 3195a026 was valid with seeds 94201 to 94203, and so was that of 8c0759b0. No clause broke. The new build had one false alarm in all, and the old none.

The main job of 2b2b21f1 ran as above, with seeds 94310, 94320 and 94330. We kept only the end of each report, which is about `hostile` and lacks the fetches' times.

| On `hostile` | 2b2b21f1 | 8c0759b0 |
|---|---|---|
| Download, Mbit/s | 8.41, 8.22, 8.19 | 8.44, 8.24, 8.15 |
| Page p95, ms | 1,245, 1,214, 1,279 | 1,189, 1,234, 1,295 |
| Longest stall in any trial, ms | 445, 514, 547 | 448, 455, 430 |
| CPU for a whole run of both networks, s | 538, 557, 548 | 552, 503, 532 |

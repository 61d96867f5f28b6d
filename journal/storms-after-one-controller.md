# Storms and links after the work on phones

This compares the fourth release, 66f486e9, with the build that has one controller for tls, skipping, the late link and the new dialer. The hosts took a varying share of the CPU away, so small differences mean nothing.

## Storms

The new build was 9aeab97c. The two ran in turn on 32 cores, each with its own lab, so the new one also has the checker that judges an upload by its bytes.

    larchway lab swarm storm --sessions 3000 --relays 40 --exits 3 --exit-cores 3 --traffic 1.15 --fetch-gap 5s \
        --ramp 20s --settle 30s --quiet 16s --watch 20s --profile hostile,burn-every=0,penalty=2m --seed 88101

The storm on `field` has `--sessions 2000 --fetch-gap 3s` and seed 88102. Each cell has the three runs, and a star marks one that was not valid. No byte was wrong.

| | `hostile`, before | After | `field`, before | After |
|---|---|---|---|---|
| Fetch p99 through the faults, ms | 331\*, 324, 354 | 288, 299, 464\* | 2,325, 2,468, 2,104 | 2,084, 2,517, 2,022 |
| Fetch p99 while arriving, ms | 1,332\*, 1,242, 1,113 | 1,038, 931, 1,018\* | 2,348, 2,348, 2,125 | 2,325, 2,468, 2,808 |
| Failed fetches | 4\*, 3, 3 | 2, 0, 3\* | 6, 9, 5 | 8, 11, 28 |
| Longest stall beside a working carrier, s | 1.8\*, 2.4, 1.5 | 1.3, 1.3, 1.3\* | 8.8, 9.5, 10.6 | 3.0, 3.1, 2.8 |
| Longest stall of all, s | 3.3\*, 3.1, 3.3 | **20, 20, 13\*** | 8.9, 9.6, 10.7 | **20, 20, 20** |
| Breaches of `P4.progress` | 0 | 0 | 4, 2, 6 | 0 |
| Of `carriers.healthy` | 0 | 0 | 5, 10, 5 | 5, 4, 2 |
| Of `carriers.kept` | 0 | 0 | 1, 2, 3 | **6, 7, 8** |

P4 now holds on `field`. Three figures there are worse, and none is traced.

- A few sessions stand for 20 s with no carrier. That is the length of the watch, so the stall may be longer. A guess is the dialer's turn to TCP at relays that it has proved, which wastes dials when those relays are blocked. [That was so](bugs/dials-spent-on-burned-relays.md).
- More healthy carriers are closed. A guess is the thinner probing of a late link.
- More fetches fail.

## Links

This is `lab bench` with phones, at 14f61aa2: one seed, 40 s, and three trials at a time on three cores that other work shared. A run has about 200 fetches, so each p99 is rough.

| Before; after | Fetch p99, ms | Page p95, ms | Mbit/s |
|---|---|---|---|
| No UDP, no loss | 349; 322 | 1,030; 834 | 13.2; 13.0 |
| No UDP, 3% | 694; 373 | 2,426; 1,166 | 11.2; 10.7 |
| No UDP, 10% | 2,196; 437 | 4,431; 1,290 | 6.6; 9.2 |
| No UDP, 30% | 24,479; 761 | failed; 2,112 | 0.1; 5.3 |
| No UDP, an upload at 10% | | | 0.7; 3.8 |
| No UDP, beside CUBIC | 12,152; 1,869 | 14,456; 12,410 | 2.1; **1.3** |
| No UDP, beside BBR | 2,114; 1,628 | 14,558; **failed** | 0.6; **0.1** |
| No UDP, the walk | 1,286; 938 | 4,424; 2,209 | 5.9; **4.3** |
| `lossy` | 308; 293 | 1,066; 1,157 | 7.7; 7.9 |
| `clean` | 337; **404** | 711; **1,536** | 14.7; 14.4 |
| `slow`, no UDP | 2,964; **3,859** | | 0.48; **0.43** |
| 50 Mbit/s, 200 ms, jitter, 25% loss down | 689; 605 | 1,508; 1,477 | 20.4; 25.3 |

A video call at 3% loss with no UDP was on time upwards for 44% of its packets before, and 99.8% after. With no loss, the relays' CPU went from 7 s to 19 s, since they now run every tls carrier's TCP themselves.

Beside BBR, a bisection blamed the late link's commit for part of the loss. Its cap on the window is not the cause: without that, page p50 in two seeds was 6.8 s, against 3.3 s with it.

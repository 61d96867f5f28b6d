# Storms, links and people beside the fourth release

This compares the fourth release, 66f486e9, with the builds that have the changes for proxies, neighbours, newcomers and the first packets. The two ran in turn on 32 cores that had nothing else to do.
Each cell has the fourth release and then the new build. A figure is bold where the new build is worse by over about 5%. No byte was wrong in the storms or on the links, and no run broke P1.

## Storms

The new build was b09f3d83. **It has the controller's measure of a light load, which 078f0deb took back.** Each build ran once on each network, with its own lab.

    larchway lab swarm storm --sessions 3000 --relays 40 --exits 3 --exit-cores 3 --traffic 1.15 --fetch-gap 5s \
        --ramp 20s --settle 30s --quiet 16s --watch 20s --profile hostile,burn-every=0,penalty=2m --seed 96101

The storm on `field` has `--sessions 2000 --fetch-gap 3s` and seed 96102. The fourth release's run on `hostile` was not valid, for a reason that was not kept. The other three were.

| | `hostile` | `field` |
|---|---|---|
| Fetch p50 through the faults, ms | 233; 240 | 450; 455 |
| Its p99 | 296; **348** | 1,924; 1,725 |
| Its p99.9 | 1,657; 1,018 | 7,015; **failed** |
| Failed fetches, of 5,554 and of 6,602 | 5; 3 | 6; **9** |
| Fetch p99 while arriving, ms | 1,028; **1,442** | 2,952; **6,414** |
| Its p99.9 | 1,868; **3,326** | 6,877; **13,261** |
| Sessions that a burn left with no carrier | 10; **24** | 5; **7** |
| The slowest of them to work again, s | 3.8; **11.3** | 4.4; **18.1** |
| Those that kept one work again, p99 after the worse burn, s | 0.36; 0.36 | 1.04; **2.49** |
| After the exit's kill, p99, s | 0.61; **0.69** | 2.52; **3.90** |
| Longest stall beside a working carrier, s | 1.4; **1.8** | 16.7; 3.5 |
| Calls on time upwards, % | 99.4; 99.1 | 86.5; 85.6 |
| Calls on time downwards, % | 99.6; 99.5 | 93.5; 93.9 |
| False alarms | 0; 0 | 184; 178 |
| `P4.progress` | held; held | broke; held |
| `carriers.healthy` and `carriers.kept` | held; held | broke; broke |

Arriving is slower on both networks, and that is not traced. [Without that change](#without-the-measure-of-a-light-load), most of the loss on `field` was gone.

## Links

The new build was again b09f3d83, and its lab ran both programs, as phones. Each link had seeds 96201 to 96203 for 60 s, with 24 trials at once. Waits are pooled, from about 900 fetches, and the rest are medians.
**The fourth release's waits may be inflated**: the host kept its cores waiting for 12% of the time and timers were 5.3 ms late at p99, which the lab calls too busy. For the new build that was 2% and 1.7 ms.

    sudo larchway lab bench NETWORK... --seeds 3 --seed 96201 --for 60s --parallel 24 --tunnel larchway
    sudo larchway lab bench NETWORK... --seeds 3 --seed 96201 --for 60s --parallel 24 --tunnel old=OLD_PROGRAM

| Network | Fetch p50, ms | Fetch p99, ms | Page p95, ms | Mbit/s | Call on time, up, % | Down, % |
|---|---|---|---|---|---|---|
| `tcp-only,loss=3%` | 355; 241 | 617; 303 | 2,370; 1,072 | 11.9; 11.5 | 99.6; 100 | 98.8; 100 |
| `tcp-only,loss=10%` | 1,031; 266 | 4,089; 463 | 13,517; 1,269 | 6.7; 9.8 | 36; 99.9 | 99.6; 99.9 |
| `tcp-only`, which has 30% | 6,085; 359 | 25,638; 805 | failed; 2,546 | 0.3; 6.0 | 2; 99.5 | 68; 96 |
| `upload,loss=10%,block-udp=true` | | | | 0.6; 3.9 | | |
| `tcp-video` | | | | | 42; 100 | 99; 100 |
| `beside-cubic,block-udp=true` | 1,108; 1,067 | 4,114; 1,691 | 10,752; 4,573 | 2.5; 3.2 | 99.9; 100 | 0; 0 |
| `beside-bbr,block-udp=true,loss=2%,queue=100ms` | 530; **821** | 1,511; **1,660** | failed; 7,295 | 0.4; 1.5 | 99; 100 | 82; **44** |
| `radio,block-udp=true,trace-down=WALK` | 558; 319 | 1,170; 738 | 6,133; 4,681 | 5.3; **4.4** | 98; 99.9 | 75; 91 |
| `tcp-only,loss=5%,tcp-proxy=cubic` | 5,134; 731 | 11,217; 1,423 | failed; failed | 0.04; **0.03** | 85; 94 | 12; 65 |
| `tcp-only,loss=5%,tcp-proxy=bbr` | 751; 474 | 1,750; 1,311 | 4,019; 3,239 | 13.0; **9.6** | 95; 92 | 84; 84 |
| `tcp-only,loss=3%,tcp-reassemble=true` | 2,838; 365 | 11,297; 7,523 | failed; 21,627 | 0.4; 1.5 | 21; 89 | 47; 92 |
| `tcp-only,loss=0,flow-police=4M` | 224; 222 | 259; **339** | 7,940; 3,835 | 1.2; 2.2 | 100; 100 | 100; 100 |
| `clean` | 231; 231 | 257; 251 | 690; 680 | 15.0; 15.1 | 100; 100 | 100; 100 |
| `lossy` | 238; 237 | 273; 262 | 1,126; 1,124 | 7.9; 8.0 | 99.9; 99.6 | 99.8; 99.9 |
| `slow` | 912; 885 | 1,291; 1,225 | | 0.69; 0.69 | 96; 99.9 | 99.6; 97.6 |
| The jittery path | 500; 502 | 662; 582 | 2,197; 1,459 | 23.1; 29.0 | 99.9; 99.8 | 99.5; 99.8 |

The jittery path is `clean,rate-down=50M,rate-up=10M,rtt=200ms,jitter=40ms,jitter-passes=true,loss-down=25%,loss-up=5%`, with the main job and no big pages.

At 30% loss the seeds' p99s were 15.9, 29.7 and 15.8 s, against 0.66, 1.10 and 0.72 s. The tunnel's share of the link was 31% and then 43% beside CUBIC, and 24% and then 30% beside BBR.
The fourth release broke `P4.progress` in all three trials at 30% loss and all three behind the reassembler. The new build broke it in one trial behind the reassembler.

## Without the measure of a light load

The storm on `field` and the links ran again at ba065916, half an hour later, with the same commands and seeds. The fourth release did not, so bold compares with its figures above. The storm on `hostile` was not repeated.

The storm was valid. `P4.progress` held, and `carriers.healthy` and `carriers.kept` broke.

| `field` | 66f486e9 | b09f3d83 | ba065916 |
|---|---|---|---|
| Fetch p50, p99 and p99.9 through the faults, ms | 450, 1,924, 7,015 | 455, 1,725, **failed** | 459, 1,868, 4,806 |
| Failed fetches | 6 | **9** | 3 |
| Fetch p99 and p99.9 while arriving, ms | 2,952, 6,877 | **6,414, 13,261** | **3,196, 8,391** |
| Sessions that a burn left with no carrier | 5 | **7** | **17** |
| The slowest of them to work again, s | 4.4 | **18.1** | **One did not while the lab watched** |
| Those that kept one, p99 after the worse burn, s | 1.04 | **2.49** | 1.03 |
| After the exit's kill, p99, s | 2.52 | **3.90** | **3.23** |
| Longest stall beside a working carrier, s | 16.7 | 3.5 | 3.1 |
| Broken streams, of about 21,200 | 166 | 146 | **193** |
| False alarms | 184 | 178 | **230** |

With one run of each, this does not prove that the change caused the slow arrivals.

On the links, timers were 1.9 ms late at p99, and no trial broke a clause.

| ba065916 | Fetch p50, ms | Fetch p99, ms | Page p95, ms | Mbit/s | Call on time, up; down, % |
|---|---|---|---|---|---|
| No UDP, 3% | 242 | 318 | 1,022 | 11.8 | 100; 100 |
| 10% | 265 | 414 | 1,310 | 9.8 | 100; 99.9 |
| 30% | 354 | 687 | 18,331 | 5.4 | 99.8; 96 |
| The upload | | | | 3.8 | |
| The video call | | | | | 100; 100 |
| Beside CUBIC, with 41% of the link | 1,038 | 1,635 | 4,588 | 3.1 | 100; 0 |
| Beside BBR, with 30% | **840** | **1,587** | 7,746 | 1.4 | 100; **42** |
| The walk | 319 | 727 | 4,509 | **4.4** | 100; 92 |
| A proxy with CUBIC | 726 | 1,428 | failed | **0.03** | 94; 65 |
| A proxy with BBR | 469 | 1,221 | 3,648 | **9.6** | 93; 89 |
| The reassembler | 476 | 4,628 | 26,930 | 1.0 | 76; 78 |
| The policer for each flow | 223 | **350** | 2,733 | 3.0 | 100; 99.9 |
| `clean` | 232 | 245 | 670 | 15.1 | 100; 100 |
| `lossy` | 236 | 264 | 1,095 | 7.9 | 99.8; 99.7 |
| `slow` | 894 | 1,158 | | 0.70 | 99.9; 97.7 |
| The jittery path | 505 | 583 | 1,488 | 28.8 | 99.8; 99.4 |

At 30% loss the seeds' p99s were 656, 696 and 641 ms, and their downloads 3.8 to 6.3 Mbit/s. Page p95 there was 2.5 s with b09f3d83, and the 18 s is not traced.

## People

The new build was ba065916, and its lab ran both programs in turn. All six runs were valid, though narrowly: the cores were 81 to 85% busy in the worst 10 s. Timers were 1.0 to 1.4 ms late at p99.

    sudo larchway lab bench people --users 60 --parallel 6 --for 150s --seed 96301 --tunnel larchway
    sudo larchway lab bench people --users 60 --parallel 6 --for 150s --seed 96301 --tunnel old=OLD_PROGRAM

| Seed | 96301 | 96302 | 96303 |
|---|---|---|---|
| Fetch p99 over all, ms | failed; failed | failed; 4,349 | 20,044; 6,057 |
| Its limit | 966; 935 | 728; 720 | 1,022; 1,015 |
| Fetch p50, ms. Its limit was 300 to 311 | 486; 409 | 525; 396 | 467; 410 |
| Failed fetches, of about 45,000 | 1,693; 970 | 866; 0 | 151; 39 |
| p99 after each user's start, ms | failed; failed | failed; 3,532 | 20,044; 5,320 |
| Page p95, ms | failed; failed | failed; 12,521 | failed; failed |
| Calls on time, % | 75; 85 | 72; 90 | 77; 89 |
| Median download, Mbit/s | 4.6; 5.4 | 5.2; 5.9 | 6.6; 7.4 |
| Breaches of `P4.progress` | 177; 155 | 2,072; 1 | 794; 1 |
| Of `P4.abandon` | 0; 0 | 0; **1** | 1; 0 |
| Of `carriers.healthy` | 4; **9** | 0; 0 | 0; 0 |

These are the cohorts' fetch p99s in ms, with the share that failed in brackets.

| Cohort, and its users | 96301 | 96302 | 96303 |
|---|---|---|---|
| UDP passes: 28, 27, 28 | 5,777; 4,618 | 3,351; 2,837 | 1,338; 1,251 |
| Loses UDP: 1, 2, 1 | failed (67%); failed (42%) | failed (44%); 4,240 | 12,546; 3,367 |
| No UDP, no proxy: 26, 27, 27 | 12,466; 4,061 | 29,214 (0.9%); 5,074 | 23,781 (0.4%); 6,242 |
| No UDP, a proxy: 5, 4, 4 | failed (31%); failed (17%) | 13,379; 10,448 | failed (2.2%); failed (1.4%) |
| No UDP, conntrack: 6, 11, 8 | 14,528; 2,988 | 9,635; 3,997 | 9,239; 4,672 |
| A neighbour: 15, 16, 16 | failed (6.3%); failed (4.6%) | failed (1.4%); 4,550 | 28,636 (0.7%); 7,949 |
| A policer: 7, 7, 7 | 16,680; 4,872 | 9,770; 5,793 | 6,395; 1,292 |
| mobile, far: 19, 18, 19 | failed (8.2%); failed (4.5%) | failed (4.0%); 6,883 | failed (1.1%); 17,628 (0.3%) |
| home, far: 9, 9, 8 | 7,568; 4,077 | failed (2.3%); 3,027 | 4,794; 2,550 |
| mobile, near: 12, 12, 12 | 5,234; 4,584 | 13,402; 2,225 | 4,661; 3,272 |
| home, near: 9, 8, 9 | 266; 246 | 799; 432 | 1,256; 601 |
| evening: 10, 11, 11 | 3,329; 1,142 | 5,577; 1,245 | 2,309; 1,072 |
| lossy: 1, 2, 1 | failed (67%); failed (42%) | failed (12%); 2,282 | 274; **1,389** |

The median download with no UDP behind a proxy fell from 0.4, 0.3 and 0.3 Mbit/s to **0.0, 0.1 and 0.0**. With no proxy it was 3.5, 1.5 and 2.8, and then **2.9**, 5.9 and 5.3.
In `home, near` with seed 96302 it fell from 25.7 to **16.0**.

These are the fetches that took over twice the limit's p99, as percentages of all.

| Cause | 96301 | 96302 | 96303 |
|---|---|---|---|
| The fetch's own floor is as high | 0.25; 0.23 | 0.12; 0.12 | 0.22; **0.33** |
| No carrier has lasted yet | 1.15; 0.97 | 1.54; 1.31 | 1.37; 1.05 |
| No carrier, since UDP was blocked | 1.14; 1.01 | 1.78; 0.09 | 0.09; 0.03 |
| No carrier, since a burn | 0; 0 | 0.36; 0 | 0; 0 |
| A carrier has just died | 1.37; 0.57 | 1.60; 0.48 | 1.12; 0.37 |
| tls through a proxy | 5.06; 3.45 | 2.98; 0.61 | 3.04; 0.79 |
| A neighbour | 5.75; 2.15 | 7.58; 1.29 | 4.81; 0.97 |
| A policer | 1.54; 0.49 | 1.67; 0.16 | 0.38; 0 |
| Nothing but the link, on tls | 3.92; 0.28 | 10.24; 1.58 | 5.66; 0.85 |
| Nothing but the link, on quic | 0.09; 0.07 | 0.89; 0.53 | 0.04; 0 |

The target of twice the limit is missed in every seed. In 96301 the new build's failures were behind proxies, where user 10 had most of the slow fetches, and of user 31, who lost UDP at 30% loss.
`--seed 96301 --group-of 10` and `--group-of 31` run those groups again.

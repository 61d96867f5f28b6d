# Storms, links and people beside the fourth release

This compares the fourth release, 66f486e9, with the builds that have the changes for proxies, neighbours, newcomers and the first packets. The two ran in turn on 32 cores that had nothing else to do.
Each cell has the fourth release and then the new build. A figure is bold where the new build is worse by over about 5%. No byte was wrong in any run.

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

Arriving is slower on both networks, and that is not traced.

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

# Figures of earlier builds

The manual's page of figures had grown to 8,600 words about many builds, so that a reader could not tell which were current. It now has one build's figures.
This is the whole page as it stood at 2cb55afb, with every comparison, seed and hash. *This release* here means a build after 0.4. The first to the fourth releases are now called 0.1 to 0.4.

All figures are from [the lab](../docs/design/lab.md), on AMD EPYC virtual machines, with every byte checked. That page defines the networks, such as `clean`, `lossy` and `hostile`, and the loads. In short:

- A *fetch* opens a new connection and gets a 10 KB reply. It cannot take less than 210 ms on the standard networks, and one that fails counts as infinitely slow.
- The *main job* is one user's fetches, pages, call and download, all at once. A call's packet is *on time* if it comes within 150 ms of the path's own delay.
- At *the design's traffic*, 5,000 sessions move about 1 Gbit/s.
- Values that are separated by commas are separate runs, unless the row's label names several quantities.

Each section says which build it measured. *This release* means a build from before its latest bug fixes, which were not measured again unless a section says so.
[The journal](the-fourth-releases-figures.md) has the commits and every run.
A *development build* is an earlier one since the third release. Figures of development builds and of earlier releases were not measured again, and the code has changed since.

Where two releases are compared, they ran alternately, three times each, on 32 cores with nothing else to do. A *trial* is one link with one seed, and about 25 trials ran side by side.
A cell gives the median of its trials, with their range in brackets. Timers were 1 to 2 ms late at p99.

## Where Larchway loses

| Link or load | What is worse | See |
|---|---|---|
| A population of phones | Fetch p99 is six times its limit at best. In one population of three, 2% of fetches failed, all where UDP was blocked. VLESS, with no censor against it, failed 0.5% in another. | [People](figures-of-earlier-builds.md#people) |
| Steady, with 30% loss | Hysteria 2 downloads faster, and sends fewer bytes. | [One user](figures-of-earlier-builds.md#one-user) |
| Mobile | Another tunnel downloads faster on most recordings, and several times faster on the slowest one at heavy loss. | [Mobile and satellite links](figures-of-earlier-builds.md#mobile-and-satellite-links) |
| 30% loss, with UDP blocked | The slowest pages can take 18 s. | [Where UDP is blocked](figures-of-earlier-builds.md#where-udp-is-blocked) |
| Mobile or shared, with UDP blocked | VLESS downloads faster. The fourth release downloads faster on the walk recording, and beside BBR its median fetch and its call are better. | [Where UDP is blocked](figures-of-earlier-builds.md#where-udp-is-blocked) |
| UDP blocked, behind a proxy that terminates TCP | If the proxy sends by CUBIC, pages fail at 5% loss. If by BBR, the fourth release downloads faster. | [Behind a proxy](figures-of-earlier-builds.md#behind-a-proxy-that-terminates-tcp) |
| UDP blocked, behind a box that reassembles or strictly checks TCP | The slowest fetches take seconds, from 3% loss behind a reassembler. At heavy loss streams stall. | [Behind boxes that meddle with TCP](figures-of-earlier-builds.md#behind-boxes-that-meddle-with-tcp) |
| An uplink of 48 kbit/s, UDP blocked at 30% loss, or every flow frozen | Downloads are slower than in the third release. | [Other links](figures-of-earlier-builds.md#other-links), [One user](figures-of-earlier-builds.md#one-user) |
| Behind a CDN | Fetches are several times slower than with no proxy, and a call beside a download is poor. | [Behind a CDN](figures-of-earlier-builds.md#behind-a-cdn) |
| An idle device | VLESS wakes the processor far less often. | [The client's cost](figures-of-earlier-builds.md#the-clients-cost) |
| Servers | A busy exit takes as much CPU as in the fourth release, and the target was half. | [Servers](figures-of-earlier-builds.md#servers) |

## People

These are three [populations of 60 phones](../docs/design/lab.md#people), about half of them with no UDP. Each made about 45,000 fetches. **Fetch p99 was 4.3 s and 6.1 s in two of them, which is six times its limit. In the third over 1% of fetches failed, so it is infinite.**
The build ba065916 and the fourth release ran alternately on 32 cores, and all six runs were valid. Each cell has seeds 96301, 96302 and 96303.

    sudo larchway lab bench people --users 60 --parallel 6 --seed 96301 --tunnel larchway

| | Users | Limit | This build | The fourth release |
|---|---|---|---|---|
| Fetch p50, ms | 60 | 300, 302, 311 | 409, 396, 410 | 486, 525, 467 |
| **Fetch p99, s** | 60 | 0.9, 0.7, 1.0 | failed, 4.3, 6.1 | failed, failed, 20.0 |
| Failed fetches, % | 60 | | 2.14, 0, 0.09 | 3.73, 1.93, 0.34 |
| p99 where UDP passes, s | 28, 27, 28 | 1.2, 0.7, 0.5 | 4.6, 2.8, 1.3 | 5.8, 3.4, 1.3 |
| Where it is lost during the visit | 1, 2, 1 | 0.2, 0.4, 0.3 | failed, 4.2, 3.4 | failed, failed, 12.5 |
| With no UDP, and no proxy | 26, 27, 27 | 0.9, 0.8, 1.3 | 4.1, 5.1, 6.2 | 12.5, 29.2, 23.8 |
| With no UDP, behind a proxy | 5, 4, 4 | 0.7, 0.6, 2.0 | failed, 10.4, failed | failed, 13.4, failed |
| Calls on time, % | 60 | | 85, 90, 89 | 75, 72, 77 |
| The median user's download, Mbit/s | 60 | | 5.4, 5.9, 7.4 | 4.6, 5.2, 6.6 |
| Breaches of P4's progress | 60 | | 155, 1, 1 | 177, 2,072, 794 |

Every fetch that this build failed was behind a proxy, or of one user who lost UDP at 30% loss. It also broke `carriers.healthy` nine times with the first seed, against four, and abandoned one carrier late.
[The journal](phones-beside-the-fourth-release.md#people) has each class, and the causes of the slow fetches.

VLESS ran earlier, with 200 other users and no freezing or burning. Its fetch p50 was 1.5 s and its p99 15.6 s, and 0.5% of its fetches failed. TUIC needs UDP, and 59% of its fetches failed in a run that overloaded the lab.

## Fetches beside their floors

These are [3,000 simulated users](../docs/design/lab.md#floors) on `field`, with seeds 1 to 3,000 and 94,788 fetches. The build is one since the fourth release.

    larchway lab field
    larchway lab field --profile field,burn-every=0,penalty=2m

| Fetch p50; p99; p99.9, ms | No relay freezes | Half of them do |
|---|---|---|
| **All fetches** | 422; 1,727; 4,764 | 427; 2,452; 26,754 |
| Their floors | 385; 1,031; 2,222 | The same |
| Each wait less its own floor | 20; 904; 3,740 | 20; 1,766; 26,295 |
| Fetches in a client's first 20 s | 429; 1,609; 3,568 | 448; 3,540; failed |
| Later fetches | 421; 1,774; 5,048 | 422; 2,040; 18,106 |

With no freezing, 6 fetches failed and page p95 was 5.1 s. With it, 86 failed and page p95 was 5.3 s.

## One user

This is the main job on `lossy`. Each release had twelve trials and kcptun had six, each of 70 s and about 350 fetches. The other tunnels have one hop where Larchway has two, and they are told the link's rate.
**Hysteria's column is from an earlier run**: three trials of 120 s on a busier machine of 12 cores, where Larchway's second release had a p99 of 310 ms.

    sudo larchway lab bench lossy --seeds 4 --for 70s --tunnel larchway,old=OLD_PROGRAM,kcptun,hysteria

| | This release | Third release | kcptun 20210922 | Hysteria 2.12 |
|---|---|---|---|---|
| Fetch p50, ms | 230 (229 to 231) | 227 (226 to 228) | 688 (677 to 704) | 696 |
| **Fetch p99, ms** | 258 (250 to 280) | 261 (247 to 352) | 1,131 (1,093 to 1,159) | 1,452 |
| Page p95, s | 1.1 (0.9 to 1.4) | 1.1 (0.9 to 1.5) | 4.0 (2.9 to 4.3) | 2.6 |
| Call on time, % | 99.8 (99.5 to 100.0) | 99.8 (99.6 to 99.9) | 63.6 (62.9 to 66.8) | 70, downwards |
| Download, Mbit/s | 8.5 (8.0 to 9.1) | 8.5 (7.8 to 8.9) | 2.7 (2.3 to 3.2) | 9.6 |
| Wire bytes for each of payload | 1.79 (1.76 to 1.82) | 1.79 (1.77 to 1.81) | 3.52 (3.49 to 3.56) | 1.56 |

The two releases are level here. The targets of 9 Mbit/s and 1.7 wire bytes are missed.

On `all-freeze`, a download's first 70 s carry 0.45 KB/s (0.02 to 0.69) over twelve trials. The third release carries 0.55 (0.02 to 0.67), and the target is 0.75.

The next table is from builds before the third release.

| Other `lab bench` scenarios, three seeds | Larchway |
|---|---|
| `cold-start`: launch to first fetch, p50 and p99 | 0.6 and 1.2 s |
| `tcp-lone,rtt=300ms`: download, with and without the relay's TCP helper | 0.73; 0.10 Mbit/s |
| `sweep-rate-500`; `sweep-far-fast` (200 Mbit/s, 400 ms) | 83%; 75% of what the link can deliver |
| `open`, two seeds | 4.2 to 4.6 Gbit/s down, 3.2 to 3.8 up |

### A client with no fleet to learn from

These are from the simulator, on `lossy` and with 200 seeds a row unless the row says otherwise. The first row is the third release's, those on repeated outages and on idling are a development build's, and the rest are older.

    larchway lab scorecard --networks named

| Situation | Result |
|---|---|
| A newcomer on `hostile`, 1,000 seeds | Fetch p99 2.5 s (1.7 to 4.1) and p99.9 27 s; 13% of clients have a p99 over 2 s |
| All its relays in use are blocked | Stalls 2.2 s, and 2.5 s at p90 |
| 8 of its 12 relays are blocked, 1,000 seeds | Fetch p90 23 s |
| Four outages of up to 20 s come in quick succession | Streams move 0.5 s after each, and 2.4 s at p99 |
| All UDP is throttled | Half the rate is back in 20 s, and 24 s at p90 |
| Its address changes | Stalls 1.1 s |
| Its exit is killed; paused | Works again in 0.6 s; 1.7 s, at p99 |
| It is idle on `clean`, one seed | 2.5 KB a minute, and 4.1 KB in a minute after dials, when it also pings every 4 s |
| It sends 100 bytes every 10 s, 40 seeds | 4.9 MB an hour, or 1.44 with `--save-data` (24 seeds) |

## Mobile and satellite links

This is the main job on recorded links, with a round trip of 100 ms and 0.5 to 2 s of queue. Only the walk, T-Mobile and Starlink recordings were used for tuning.
A late development build and the third release ran alternately, three times each, for a minute on 32 cores. Timers were 2 to 5 ms late at p99.

    sudo larchway lab bench radio,trace-down=RECORDING,loss=2%

Each cell reads **development build / third release / best other tunnel**, and the first two are medians. The other tunnels are Hysteria 2 (with BBR, or told the rate), TUIC and VLESS.
They ran earlier, with one seed and on a busier machine, which may understate them.

| Recording, loss | Fetch p99, s | Page p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|
| Starlink, 2% | 0.38 / 0.47 / 0.70 | 0.7 / 0.7 / 1.5 | 36.4 / 30.4 / 35.2 | 100 / 99 / 97 |
| Home, 2% | 0.49 / 0.82 / 1.19 | 1.5 / 2.2 / 2.2 | 10.7 / 8.1 / 11.4 | 98 / 98 / 86 |
| Taxi, 2% | 0.50 / 0.56 / 1.35 | 0.9 / 1.5 / 2.0 | 16.2 / 13.3 / 16.4 | 99 / 99 / 93 |
| Walk, 2% | 0.76 / 0.80 / 1.82 | 2.2 / 3.6 / 4.2 | 5.7 / 3.2 / 6.0 | 97 / 98 / 71 |
| T-Mobile, 2% | 0.99 / 1.60 / 2.55 | 3.2 / 14.8 / 6.0 | 5.9 / 2.3 / 6.6 | 90 / 92 / 71 |
| Verizon, 2% | 4.34 / 5.46 / 9.57 | 25.2 / failed / failed | 0.7 / 0.3 / 1.1 | 84 / 84 / 64 |
| Starlink, 30% | 0.43 / 0.49 / 2.17 | 0.8 / 0.8 / 3.6 | 23.9 / 20.2 / 17.7 | 99 / 99 / 68 |
| Home, 30% | 0.62 / 0.72 / 3.98 | 2.1 / 3.1 / 6.7 | 6.1 / 4.2 / 6.1 | 97 / 98 / 67 |
| Taxi, 30% | 0.47 / 0.62 / 3.49 | 1.4 / 2.9 / 5.9 | 9.6 / 8.0 / 10.2 | 99 / 99 / 69 |
| Walk, 30% | 0.94 / 0.94 / 5.57 | 4.1 / 19.2 / 8.9 | 2.5 / 0.9 / 2.8 | 95 / 97 / 69 |
| T-Mobile, 30% | 1.48 / 4.17 / 5.21 | 5.4 / 16.5 / 13.7 | 2.7 / 0.8 / 3.5 | 86 / 88 / 68 |
| Verizon, 30% | 5.73 / 7.48 / 22.39 | failed / failed / failed | 0.1 / 0.1 / 0.7 | 78 / 77 / 60 |

Another tunnel downloads more in most rows. The median fetch is up to about a fifth slower than the third release's. Calls are worse than that release's on the walk and T-Mobile, since it left much of those links unused. On Verizon some pages time out.

## Other links

These runs alternated in the same way, and each cell reads **development build / third release**. The first table is beside someone else's TCP download on `clean`.

| Neighbour, queue | Seeds | Fetch p99, s: median | The worst | Share of the link, % |
|---|---|---|---|---|
| CUBIC, 500 ms | 6 | 1.24 / failed | 1.27 / failed | 46 / 11 |
| CUBIC, 100 ms | 9 | 0.44 / 0.66 | 0.53 / 14.7 | 48 / 52 |
| BBR, 500 ms | 3 | 0.80 / 2.35 | 0.85 / 13.6 | 48 / 45 |
| BBR, 100 ms | 6 | 0.49 / 5.2 | 0.57 / 18.5 | 42 / 29 |

The next table is the main job for 70 s, and its cells read **this release / third release**.

| Network | Trials | Fetch p50, ms | Fetch p99, ms | The worst p99 | Page p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|---|---|---|
| `clean` | 3 | 224 / 223 | 234 / 258 | 310 / 266 | 0.6 / 0.7 | 15.6 / 15.2 | 100.0 / 100.0 |
| `hostile` | 6 | 230 / 227 | 260 / 320 | 2,191 / 20,690 | 1.0 / 1.2 | 8.5 / 8.5 | 99.8 / 99.6 |
| `wandering` | 3 | 330 / 397 | 418 / 944 | 420 / 977 | 0.9 / 1.6 | 15.2 / 14.3 | 100.0 / 88.0 |
| `slow` | 6 | 860 / 938 | 1,092 / 2,074 | 1,324 / 5,308 |  | 0.7 / 0.6 | 99.5 / 94.3 |
| 8 Mbit/s, shared with three other clients that download | 3 | 442 / 413 | 659 / 1,820 | 1,123 / 3,915 | failed / failed | 0.3 / 0.2 | 96.4 / 98.6 |
| `tcp-only` | 6 | 392 / 855 | 674 / 1,582 | 1,002 / 1,856 | 4.0 / 3.9 | 4.7 / 7.2 | 96.8 / 75.7 |

These are of the development build again, and are medians of three to nine seeds:

| Network | Fetch p50, ms | Fetch p99, ms | Page p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|---|
| `clean,jitter=30ms` | 325 / 316 | 373 / 389 | 0.94 / 0.88 | 15.2 / 14.5 | 100 / 100 |
| `clean,loss=8%,burst=170ms` | 230 / 229 | 789 / 994 | 1.3 / 1.6 | 11.0 / 9.8 | 95 / 95 |
| `clean,police-down=10M` | 228 / 229 | 253 / 263 | 1.7 / 1.8 | 5.7 / 5.4 | 100 / 100 |
| 300 Mbit/s and 30 ms | 77 / 77 | 97 / 108 | 0.18 / 0.19 | 257 / 223 | 100 / 100 |
| `clean,rate-up=250k,queue=500ms` | 518 / 5,336 | 2,027 / 9,132 | 2.9 / 17 | 15.1 / 13.8 | 89 / 63 |
| The same with 200 kbit/s | 1,360 / 13,482 | 4,179 / 26,135 | 6.2 / failed | 14.8 / 12.9 | 57 / 49 |

On the two thin uplinks the third release stalled a stream for over 5 s in every run, and the development build in none.
With an uplink of 48 kbit/s, a download gets 14.7 Mbit/s, where the third release got 16.4.

On `field`, each user has a different link. The next runs were of an earlier development build. They alternated on 11 cores, which were overloaded while the sessions arrived, so they are rough. Both builds ran behind the same middlebox.

    larchway lab swarm storm --sessions 700 --relays 20 --exits 3 --exit-cores 2 --traffic 1.15 --fetch-gap 2s \
        --ramp 14s --settle 10s --quiet 8s --watch 10s --profile field,burn-every=0,penalty=2m

| Seeds 8881 to 8883 | Development build | Third release |
|---|---|---|
| Fetch p99 through the faults, s | 2.0, 3.7, 1.8 | 3.2, 7.4, 7.6 |
| While they arrive, s | 2.8, 7.6, 4.4 | 3.6, 6.4, 4.7 |
| Fetches that failed, of 1,500 to 2,100 | 2, 7, 6 | 9, 10, 13 |
| Runs that broke P4's progress | 2 | 1 |
| Runs that abandoned too many healthy carriers | 2 | 2 |

## Where UDP is blocked

This is the main job on a phone, with the TCP helper at the relays. Each row has three runs of 60 s on 32 cores, and so about 900 fetches. Each cell reads **the build ba065916 / the fourth release**.
The fourth release ran half an hour earlier, while the host kept the cores waiting for 12% of the time, so its waits may be inflated.

    sudo larchway lab bench tcp-only,loss=3% beside-cubic,block-udp=true --for 60s --seed 96201 --tunnel larchway

| Link | Fetch p50, ms | Fetch p99, ms | Page p95, s | Download, Mbit/s | Call on time, down, % |
|---|---|---|---|---|---|
| `clean` with 3% loss | 242 / 355 | 318 / 617 | 1.0 / 2.4 | 11.8 / 11.9 | 100 / 99 |
| 10% loss | 265 / 1,031 | 414 / 4,089 | 1.3 / 13.5 | 9.8 / 6.7 | 99.9 / 99.6 |
| 30% loss | 354 / 6,085 | 687 / 25,638 | 18.3 / failed | 5.4 / 0.3 | 96 / 68 |
| 4 Mbit/s for each flow | 223 / 224 | 350 / 259 | 2.7 / 7.9 | 3.0 / 1.2 | 99.9 / 100 |
| The walk recording, 2% loss | 319 / 558 | 727 / 1,170 | 4.5 / 6.1 | 4.4 / 5.3 | 92 / 75 |
| Beside CUBIC, 500 ms of queue | 1,038 / 1,108 | 1,635 / 4,114 | 4.6 / 10.8 | 3.1 / 2.5 | 0 / 0 |
| Beside BBR, 2% loss, 100 ms of queue | 840 / 530 | 1,587 / 1,511 | 7.7 / failed | 1.4 / 0.4 | 42 / 82 |

An upload alone at 10% loss gets 3.8 Mbit/s, against 0.6. At 3% loss all of a video call's packets are on time, against 42% of those going up.
At 30% loss the slowest pages differ widely between runs: a slightly earlier build's p95 was 2.5 s.

VLESS's fetch p99 is about 3.6 s at 3% loss and 5.1 s at 10%, and at 30% its fetches fail. Beside a neighbour or on a mobile link, its download is faster than ours.

### Behind boxes that meddle with TCP

This is the main job on a phone with no UDP, from the client's first start. Each cell is the median of two runs of 20 to 35 s, and so of 100 to 175 fetches each. Four or five cores ran four to six trials at once, and timers were 6 to 18 ms late at p99. No byte was wrong in any run.

    sudo larchway lab bench tcp-only,loss=3%,tcp-reassemble=true --seeds 2 --for 30s --tunnel larchway,vless

| Box and loss | Fetch p50, ms | Fetch p99, ms | Download, Mbit/s | P4's progress | VLESS, in one earlier run: p50; p99; download |
|---|---|---|---|---|---|
| No box, 10% | 276 | 556 | 10.2 | held | |
| No box, 30% | 405 | 1,261 | 6.1 | held | |
| A strict check, 3% | 288 | 412 | 10.9 | held | 1,076; 4,414; 14.6 |
| A strict check, 10% | 451 | 1,459 | 9.8 | held | |
| A strict check, 30% | 3,434 | 8,019 | 3.8 | broke | |
| A reassembler, 3% | 444 | 4,083 | 3.4 | held | 432; 2,323; 0.5 |
| A reassembler, 10% | 1,918 | 5,781 | 1.1 | held | |
| A reassembler, 30% | 16,868 | failed | 0.1 | broke | |

In three runs of 60 s on 32 cores, behind a reassembler at 3% loss, ba065916 had a fetch p99 of 4.6 s and downloaded only 1.0 Mbit/s.

### Behind a proxy that terminates TCP

This is the main job on a phone with no UDP, on `clean` with 5% loss. The builds and the method are those of [the first table](figures-of-earlier-builds.md#where-udp-is-blocked).

    sudo larchway lab bench tcp-only,loss=5%,tcp-proxy=cubic tcp-only,loss=5%,tcp-proxy=bbr --for 60s --seed 96201

| The proxy sends by | Release | Fetch p50; p99, ms | Page p50, ms | Download, Mbit/s | Call on time up; down, % |
|---|---|---|---|---|---|
| CUBIC | This | 726; 1,428 | failed | 0.03 | 94; 65 |
| | Fourth | 5,134; 11,217 | failed | 0.04 | 85; 12 |
| BBR | This | 469; 1,221 | 1,580 | 9.6 | 93; 89 |
| | Fourth | 751; 1,750 | 2,615 | 13.0 | 95; 84 |

Of ten such users drawn from [people](../docs/design/lab.md#people), 1.6% of the fetches failed and 25% took over 2 s. All the failures were of two users behind CUBIC, whose carriers could not carry their fetches.

## Behind a CDN

This is the main job on `clean`, with a late development build and a reverse proxy in front of each of four relays. Each cell reads **[ordinary requests](../docs/operate/relays.md#a-cdn-that-refuses-websockets); WebSocket**.
Each value is from one run of about 1,100 fetches, of which none failed. The machine was busy, and timers were 3 to 5 ms late at p99.

    sudo larchway lab bench nginx,loss=3% nginx-websocket,loss=3% --tunnel larchway --seeds 1 --for 220s

| Proxy, loss | Fetch p50, ms | Fetch p99, ms | Ratio of the p99s | Download, Mbit/s | Call on time downwards, % |
|---|---|---|---|---|---|
| nginx, none | 640; 583 | 1,638; 1,373 | 1.19 | 13.5; 13.7 | 65; 76 |
| Caddy, none | 622; 598 | 1,390; 1,391 | 1.00 | 13.6; 13.8 | 64; 74 |
| nginx, 3% | 852; 793 | 1,760; 2,069 | 0.85 | 12.4; 12.8 | 47; 63 |
| The same with seed 2 | 728; 807 | 1,534; 1,905 | 0.81 | 12.7; 13.2 | 57; 64 |
| Caddy, 3% | 909; 687 | 1,703; 1,589 | 1.07 | 12.5; 12.7 | 41; 70 |
| The same with seed 2 | 807; 696 | 1,639; 1,679 | 0.98 | 12.9; 13.3 | 51; 67 |

Ordinary requests stay within the target of 1.3 times a WebSocket's p99. But both are several times slower than a tls carrier with no proxy, and a call beside a download is poor.
These clients sent by BBR. On a phone, which sends by CUBIC, [ordinary requests download more slowly](../docs/known-issues.md#a-cdn-limits-or-buffers-requests).

## Through a hop

The users are phones that can reach only [the hop](../docs/operate/hop.md), over links with no loss or delay. The border is `lossy`. Each value is from one run of 12 to 60 s and 50 to 330 fetches,
on three cores of which the host took back 20 to 50%.

    sudo larchway lab hop [--udp] [--block-gates] [--users 5 --greedy-downloads 8 --greedy-uploads 2]
    sudo larchway lab hop --users 20 --profile lossy,rate-down=100M,rate-up=100M

| Case | Fetch p50, ms | Fetch p99, ms | Download, Mbit/s |
|---|---|---|---|
| One user's main job, two runs | 357; 367 | 601; 705 | 5.7 in the second |
| The same over quic, two runs | 404; 530 | 869; 972 | 0.46; 0.15 |
| Five who browse, beside one with eight downloads and two uploads | 312 | 623 | |
| The same, if that one uses quic (`--greedy-udp`) | 907 | 3,104 | |
| Nine who want 1.8 Mbit/s of a `clean` border of 1.2 | 11,154 | 28,585 | |
| Twenty who browse at 0.2 Mbit/s each, on a border of 100 Mbit/s each way | 302 | 886 | |

When the four gates in use were blocked, no stream broke. In six runs that shared those cores, the download stalled for 2.5 to 4.5 s against a target of 3 s, and the slowest fetch took 3.4 to 7.3 s.
The targets of 0.4 s for one user and 1 s for 50 were missed. With 50 users those cores were exhausted: the median fetch took 5 s in one run and 25 s in another, and many pages failed.

## Where only some server names pass

The network is `freeze-25`, and it allows 3 of the operator's 30 [names](../docs/operate/names.md). These runs were on a busy machine, with development builds a few changes apart.

| 1,000 clients | The first is served | A newcomer's first fetch: p50, p99 | Served again after the censor changes its list: p50, p99 |
|---|---|---|---|
| `lab search --clients 1000 --newcomers 300 --exits 8`, simulated | 12 s | 5.5, 13 s | 72, 130 s |
| `lab swarm change --names 30 --first-fetch`, with two providers | 9 s | 2.0 s at p50 | 55 to 65, 71 s |
| The same with one provider, Chrome's hello frozen and `--liars 0.1` | | 2.8 s at p50 | 54, 89 s |

No stream broke. In a swarm TCP loses no packets, and each swarm timed 64 sessions after the change. Newcomers who arrived as the list changed waited up to 71 s.

| `lab bench`, where TCP loses packets too | Result |
|---|---|
| `borrowed-start`: a newcomer's first fetch, in three sets of 38 to 84 | p50 4.3, 4.4 and 5.4 s. The slowest took 11 s, took 14 s, and failed |
| The same with `drop-split-hellos=tcp`, 44 fetches | p50 4.8 s, slowest 15 s |
| With `freeze-hellos=chrome`, 31 fetches | p50 5.2 s; 4 failed |
| With `block-udp=true`, 24 fetches | p50 11 s; 2 failed |
| With `drop-split-hellos=tcp+udp`, two trials of two minutes | p50 13 s; one in eight failed |
| `borrowed-name` against `tcp-only`, two seeds: fetch p99; download | 1.35 against 1.44 s; 6.7 against 7.1 Mbit/s |
| `freeze-packets`, with no loss and no allowed name, five seeds: first byte | 2.7 s, and 3.0 s with UDP blocked |

In those runs only 30 clients had searched before, and an exit may not yet have known a name.

## The client's cost

These are of a development build, through the proxy on `clean`, on three busy cores of an x86-64 virtual machine. Wake-ups are counted over all threads. Each figure is the median of three runs of 20 s, except that idle is one run of a minute.

    sudo larchway lab bench device

| | Larchway | Its target | Hysteria 2.12 | VLESS |
|---|---|---|---|---|
| Share of a core in a download at 20 Mbit/s | 9.3% | half of Hysteria's | 25% | 9.2% |
| Wake-ups a second in a call | 345 | 400 | 1,028 | 316 |
| Wake-ups a second when idle | 2.5 | 1, missed | 6.5 | 0.3 |

The next are of the Android app's core, built for x86, on a TUN device. Each is one run, or three where there is a range.

    sudo go test -run none -bench Cost -benchtime 1x ./internal/lab/android

| | Measured | Target |
|---|---|---|
| Wake-ups a second: idle; in a call | 2.9; 295 | 1, missed; 400 |
| Peak memory with 16 downloads on `lossy`: 64-bit; 32-bit | 25 MB; 21 MB | 35 |
| The same with no limit on the rate | 39 to 40 MB at 2 Gbit/s; 35 MB at 0.3 | 35, missed on 64-bit |

Stripped for arm64, `larchway-client` takes 16.8 MB, which misses its target of 15.

## A gateway

These are of a development build. 200 devices browse and keep 600 chats open for a minute through [a gateway](../docs/use/gateway.md), while ten watch a video of 2 Mbit/s and five call.
The gateway's link has 200 Mbit/s, a round trip of 100 ms and 5% loss, and the first hop is loopback. A lone client then fetches and downloads on such a link.
Everything ran on three cores, which lost 5 to 40% of their time to other tenants and also ran tests at the lowest priority. Each column is one run.

    sudo go test -run none -bench Gateway -benchtime 1x -v ./internal/lab/e2e

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Fetch p99, ms | 979 | 314 | 322 |
| A lone client's fetch p99, ms | 251 | 381 | 252 |
| Their ratio, whose target is 1.2 | 3.9, missed | 0.8 | 1.3, missed |
| Page p50; p99, ms | 929; 3,585 | 664; 1,411 | 571; 801 |
| Slowest video segment, s | 8.6 | 3.8 | 1.8 |
| The gateway's cores; peak MB | 0.53; 183 | 0.41; 169 | 0.45; 179 |
| A lone client's download, Mbit/s | 75 | 58 | 106 |

No stream broke in these runs. On such a machine the exit can [take the link for a far slower one](gateway.md#200-devices-and-video-segments-of-14-s), and earlier runs were much worse.

## Servers

For 5,000 sessions and 1.1 Gbit/s on `lossy`, an exit takes 2.7 to 3 cores and 570 MiB. Uploads and light loads cost more for each GB. An exit of two cores is full at about 740 Mbit/s.
In these runs a development build alternated with the fourth release on 32 cores, and all were valid. No target was reached.

    S="larchway lab swarm --exits 2 --spares 1 --exit-cores 8 --traffic 1.15 --fetch-gap 10s"
    $S --sessions 5000 --relays 40 --profile lossy --ramp 25s --settle 8s --quiet 10s
    sudo $S --sessions 1600 --relays 4 --profile tcp-only,loss=0 --ramp 12s --settle 7s --quiet 6s

| | Development build | Fourth release | Ratio of medians | Target |
|---|---|---|---|---|
| An exit on `lossy`, CPU-seconds for a GB | 20.3, 20.7, 21.7 | 21.3, 20.7, 20.1 | 1.00 | 0.5 |
| Fetch p99 there, ms. That build had a longer tick at this load than today's | 285, 288, 285 | 263, 258, 263 | 1.08 | |
| A relay's cores for 80 Mbit/s of tls carriers, as root | 0.32, 0.34, 0.34 | 0.50, 0.55, 0.56 | 0.62 | 0.45 |
| Its peak memory with about 1,500 such carriers on loopback, MiB | 296, 282, 296 | 137, 136, 138 | 2.2 | |

On three busy cores, a relay that leaves TCP to the kernel took 0.59 of the fourth release's CPU. [The journal](servers-that-sleep-less.md) has that run, and each change's gain.

No run has shown 20,000 sessions and 4 Gbit/s on one exit, which would take about 11 cores at this cost. In one run, an exit held 10,000 sessions and 175 Mbit/s in 1.1 cores and 650 MiB, with a fetch p99 of 255 ms.
When an exit with 5,000 such sessions is killed, and has two standbys, they work again within 0.75 to 0.76 s at p99, in three valid runs on 32 cores.
With 10,000 they took 2.1, 2.3 and 3.4 s, against a target of 2 s. No clause broke, but none of those runs was valid. [The journal](a-large-exits-death.md) has the command.
With the second release, 17,000 sessions with a stream each came through a five-minute outage in 1.4 GiB.

### Starting and overload

When 400 relays and 60 exits of this release start at once on 8 cores, with 300,000 aged accounts, they [settle](bugs/a-fleet-that-starts-together.md#on-cores-of-its-own) in 51, 45 and 43 s. The target of 30 s is missed.
A new fleet takes 50 s or more, and one of the third release had not settled after 53 to 72 s.

The rest are of a development build. An exit of that fleet that loses its disk is ready again in 1.6 to 5.1 s.

| An exit with too many sessions, on `lossy` | Admitted | Their fetch p99 | Runs with a stall of over 5 s |
|---|---|---|---|
| 128 MiB, offered 1,400 | about 630 | 0.25 to 0.30 s | none of 3 |
| One core, offered 3,000 | 1,700 to 2,170 | 1.3 to 3.1 s | 1 of 6 |

    larchway lab swarm --sessions 3000 --exit-cores 1 --traffic 1.5 --exits 2 --spares 1 --relays 6 --workers 4 \
        --fetch-gap 10s --ramp 28s --settle 6s --quiet 12s --profile lossy

The first row has `--sessions 1400 --exit-cores 2 --traffic 0.5 --exit-memory 134217728` instead.

### Losing and upgrading an exit

These are the second release's, from `lab swarm kill`, `pause`, `power` and `partition`, with three exits, at the design's traffic on `hostile`. The checker found no breach of P3.

| The exit is | Sessions, machines | Its sessions work again, p99, s | Calls' longest gap, s | Other users' p99, as a multiple of normal |
|---|---|---|---|---|
| Killed | 4,500, one | 0.60, 0.65; 1.27 on a contended host | 0.6, 0.6, 1.1 | 1.27, 1.35, 2.11 |
| Paused | 1,200, one | 2.1, 2.2, 2.2 | 1.8 to 2.0 | 0.91, 0.99, 1.37 |
| Power cut, five times, with a wait 0.25 s shorter than this release's | 1,400, six | 2.0 to 2.1 | 1.6 to 2.1 | 0.99 to 2.7 |
| Cut off from all relays: both ways; outward; inward | 1,400, six | 3.2; 2.9; 5.8 | 3.0; 3.3; 3.5 | |

`lab swarm upgrade` upgrades every node twice in 24 s, with 4,500 sessions on one exit. In three runs on `clean`, no request failed, no stream was reset, no settled client dialled, and nobody stalled for a second.
On `lossy` none was reset either, but 0, 1 and 11 video segments came too late, and 6, 12 and 26 sessions stalled for up to 1.7 s. About eight do with no upgrade.

### The accounts service

These are from `lab shop` on a development build, with 1.5 million accounts and three exits on loopback. Everything shared three cores of a busy virtual machine.

| Database | Changes a second | p99, ms | Filled from empty, s |
|---|---|---|---|
| SQLite | 500 | 43, 72, 33, 36 | 53 |
| SQLite | 1,500 | 85 | |
| PostgreSQL 15 with a synchronous standby | 500 | 58, 58, 71 | 45 |

On a real network, each answer also waits for a round trip to half of the exits, and to those that keep the account's use.

### The panel

These are 300 searches through `/api/users/find` on a development build, with 1.5 million accounts that have no notes. Three exits on loopback, the database and the service shared two cores of a busy virtual machine.

| Database | Median, ms | p99, ms | Worst, ms | Parts are found after a start, s |
|---|---|---|---|---|
| SQLite | 58 | 89 | 181 | 7 |
| PostgreSQL 15 | 78 | 140 | 149 | 9 |

In those first seconds a search took up to 233 ms. The service's live heap was 120 MB. Notes add their length to that, and slow the search. On a real network, a search also waits for two round trips to the exits.

## The fleet

Sessions at the design's traffic arrive within 20 s, on `hostile`. The *storm* begins at 66 s: a tenth of the relays are blocked, then the busiest tenth, and then an exit is killed.
With 4,500 sessions, all three runs of this release were [valid](../docs/design/lab.md#valid-runs).

    larchway lab swarm storm --sessions 4500 --relays 40 --exits 3 --exit-cores 3 --traffic 1.15 --fetch-gap 5s \
        --ramp 20s --settle 30s --quiet 16s --watch 20s --profile hostile,burn-every=0,penalty=2m --seed 8891

| 4,500 users, seeds 8891 to 8893 | This release | Third release |
|---|---|---|
| **Fetch p99, from 50 to 66 s, ms** | **271, 266, 268** | 260, 255, 258 |
| Fetch p99.9 in that time, from 2,000 fetches, ms | 308, 441, 331 | 392, 358, 412 |
| Fetch p99 in the first 50 s, when everybody is new, s | 0.99, 1.01, 1.21 | 1.08, 0.98, 0.89 |
| Fetch p99 from 50 s on, through the faults, ms | 334, 433, 376 | 441, 420, 412 |
| Fetches that failed, of about 14,000. All were at the killed exit | 6, 7, 2 | 6, 11, 4 |
| Calls on time, % | 98.8 to 99.6 | 99.3 to 99.6 |
| After a burn, a session that kept a carrier works again, p99, s | 0.32 to 0.49 | 0.31 to 0.48 |
| A session that lost all its carriers works again, slowest | 4.5 s, but one of 39 was not back while the lab watched | 3.7 s, of 22 |
| After the exit is killed, its sessions work again, p99, s | 1.07, 1.10, 0.80 | 0.85, 0.94, 1.04 |
| Healthy carriers abandoned | 0, 0, 0 | 404, 615, 603 |
| The checker's clauses that broke | None | `carriers.kept` in all three |

The storm's targets are set for 3,000 sessions, and beside the second release. **In both runs with the first seed, the host gave much of the CPU to other tenants**, and the lab called this release's run invalid.

| 3,000 users, seeds 8881 to 8883 | This release | Second release | Target |
|---|---|---|---|
| Healthy carriers abandoned | 42, 0, 0 | 738, 0, 0 | At most 3 |
| Clauses that broke | 1 (`carriers.kept`), 0, 0 | 4, 0, 0 | None |
| Fetch p99 through the faults, ms | 392, 341, 276 | 416, 384, 279 | 300, met once |
| Fetch p99.9 in that time, s | 1.6, failed, 1.8 | 1.8, 2.2, 0.6 | |
| Fetch p99 in the first 50 s, s | 24.3, 1.06, 1.15 | 5.3, 1.19, 1.29 | 0.7, missed |
| Fetches that failed, of about 9,000 | 13, 7, 1 | 4, 5, 1 | |

On a machine with steady CPU, 3195a026 ran that storm with seeds 94201 to 94203. All three runs were valid and broke no clause, and one healthy carrier was abandoned in all.
With seeds 93101 to 93103, an earlier build's fetch p99 through the faults was 334, 321 and 337 ms, against 308, 285 and 282 ms for 8c0759b0.

A first dial has no advice on which relays freeze, so p99 among newcomers cannot be under 0.6 s.

With seeds 8901 to 8903, fetch p99 through the faults was 327, 308 and 583 ms, and the second release's was 354, 341 and 399. The host starved the last pair.
The p99.9 was a failed fetch, 24.3 s and 5.5 s, against 1.7, 0.6 and 1.0 s. It is a run's seventh slowest fetch, so [the killed exit's resets and a few newcomers](the-storms-tail.md#the-slowest-in-a-thousand) decide it.
In simulated storms, 13% of the sessions that lose every carrier take over 10 s to work again, and 2% over a minute, because they are [out of dials](../docs/known-issues.md#six-dials-a-minute-make-a-search-slow).

The rest of this section is the second release's. With the scenario `abuse` in place of `storm`, 1,500 sessions and two cores an exit, ordinary users' p99 is 1.03 to 1.08 times as long, and no request fails.

Larger fleets have run once each, on many machines, with four providers of which one blocks UDP. The lab's own network adds 40 to 65 ms to a fetch, and nothing is subtracted.

| 60,000 sessions at the design's traffic, 80 relays, 12 exits | |
|---|---|
| Fetch p99 while arriving | 2.6 s; 19 of 48,754 failed |
| Settled p50, p99 and p99.9 | 331 ms, 507 ms, 2.1 s; 10 of 23,566 failed |
| After each of two burns, a session that kept a carrier works again, p99 | 1.2, 1.3 s |
| A session that kept none works again, p50 | 3.3, 3.5 s; 50 of 567 were not back in 28 s |
| After an exit's kill; after its machine lost power, p99 | 1.7 s; 2.5 s |

In a `siege` of ten minutes with 6,000 sessions and a mirror, fetch p99 was 412 ms and every burned relay served again within 13 s. No session was lost and no stream reset.
Of 15,000 sessions, 7,475 were cut off for 280 s. None expired, and they resumed after 1.0 s at p50 and 36 s at p99.

## The whole fleet

300,000 sessions, 400 relays and 60 exits ran through the storm once, on `hostile`, with 1.5 million accounts of which 1.2 million were a year old. **Traffic was a tenth of the design's, except at three exits that had all of it.**
It took 186 virtual machines of 8 cores, whose network adds about 110 ms to a fetch. Nothing is subtracted. The runs in this section are of builds shortly before this one, and [the journal](the-whole-fleet.md) has their commands.

**The run is not [valid](../docs/design/lab.md#valid-runs).** The lab kept up over all machines taken together, but other tenants left 21 of them short of CPU at times.

| | All users | The control, with no loss | Ratio at p99 |
|---|---|---|---|
| Fetch p50, p99 while arriving | 341, 763 ms | | |
| Settled | 327, 538 ms | 321, 399 ms | 1.35 |
| Through the storm | 341, 650 ms; 13 of 120,996 failed | 331, 464 ms | 1.40 |

| After | Sessions | Work again: p50, p99 |
|---|---|---|
| 40 relays are blocked, with a carrier left | 99,517 | 0.22, 0.64 s |
| The same, with no carrier left | 66 | 2.6, 23 s |
| The busiest 40 are blocked, with a carrier left | 178,584 | 0.27, 0.98 s |
| The same, with no carrier left | 862 | 3.4 s; 14 were not back in 60 s |
| An exit at full traffic is killed | 4,976 | 0.73, 1.19 s |

No byte was wrong, no session was lost, and promises P1, P2, P3 and P5 held. These of the checker's clauses broke:

| Clause | Times | Where |
|---|---|---|
| `P4.progress` | 5 | One was on a starved machine. Four were newcomers who waited 7 to 10 s; the fix for that has not run at this size. |
| `P4.abandon`; `recovery.first` | 41 of 576,972; 1 | All were on two starved machines of clients. |
| `carriers.healthy`; `carriers.kept` | 439; 330 | Nearly all that were traced were on those two, or at one starved machine of relays. |

The next runs were valid, each on one machine of 32 cores and on `hostile`.

| Run | Result |
|---|---|
| `vanish`: 4,988 sessions of one exit are cut off for 290 s while downloading | All resumed, within 5.0 s at p99, and no stream broke. The exit took 1.7 GiB of its 4 at most. |
| `late`: the busiest carrier of each of one exit's 5,000 sessions is held up every 10 s, at the design's traffic | No clause broke. Fetch p99 rose from 255 to 459 ms. |
| [3,000 relays](the-next-size.md) and 12 exits, with 200 sessions | No clause broke. An exit took 0.31 of a core and 134 MiB, and `fleet status` took 0.4 s. |
| 200 exits and 24 relays, with 200 sessions | No clause broke. An exit took 0.11 of a core and 91 MiB, and a relay 0.02 and 41 MiB. |

## Cells

These are of development builds. `larchway lab insiders` simulates a censor that holds accounts, and runs the real code that assigns [cells](../docs/operate/cells.md). It has 1.5 million accounts with 3,000 more a day, 400 relays, and 1,600 addresses with 400 new ones a day.
It gives addresses out once a day, and assumes that every block is known by the next day and that a mirror reaches everyone. No design can serve 99% with fewer than 6.6 trials of an address for each of the censor's accounts.
The first four rows give the worst of three seeds, and the others have one seed.

| The censor, with 1,000 accounts unless said | Flags | Honest accounts served: day 7 | Days 61 to 90 | Of those from before; newcomers | Addresses bought until 99% |
|---|---|---|---|---|---|
| Blocks at once | | 92% | 99.99% | 100%; 99.97% | 4,010 |
| Each account sleeps until a day of its own | `--censor sleep` | 99.8% | 99.9% | 99.9%; 99.97% | never under 99% |
| Blocks at once, and gets 100 more a day | `--enrolling 100` | 93% | 98.8% | 100%; 91% | not reached |
| Sleeps, and gets 100 more a day | both | 99.4% | 91.8% | 99.6%; 39% | not reached |
| Half of all addresses freeze | `--freezing 0.5` | 74% | 100% | 100%; 100% | 8,012 |
| 10,000 accounts | `--hostile 10000` | 4% | 93.8% | 92.9%; 99.98% | 43,364, with 3,200 held and 1,200 a day |
| All wake on day 31 | `--censor ambush` | 100% | 100% | 100%; 100% | 4,243 |
| Half collect addresses until day 61 | `--censor hoard` | 99.9% | 96.9% | 96.4%; 99.99% | 7,936 |
| Each waits until it is cleared | `--censor patient` | 68% | 97.9% | 97.6%; 99.9% | not reached |
| Each keeps one address working | `--censor keep-one` | 86% | 99.9% | 99.9%; 100% | 7,745 |
| Blocks after a week | `--censor delay` | 100% | 99.8% | 99.7%; 99.97% | 6,515 |
| Half block only addresses that they have left | `--censor frame` | 99.3% | 100% | 100%; 100% | 2,410 |
| Rests for three days after each blow | `--censor relapse` | 90% | 99.3% | 99.2%; 100% | 21,710 |
| All strike every fifth day | `--censor waves` | 88% | 98.9% | 98.7%; 100% | 18,617 |

With `--days 240`, these shares are served in the last 80 days.

| The censor | All | Of those from before; newcomers |
|---|---|---|
| Blocks at once; or sleeps | 100%; 99.97% | |
| Blocks at once, and gets 100 more a day | 97.7% | 100%; 92% |
| Sleeps, and gets 100 more a day | 84.3% | 99.9%; 45% |
| Gets 100 more a day, and each sleeps for 130 days (`--censor veteran`) | 97.3% | 99.9%; 91% |

On the first day of a censor that blocks at once, about half are served. If it also enrols, newcomers get nothing for the first week. In days 61 to 90, over 97% have two addresses, and so two carriers, even where half of the addresses freeze.

On real processes, a late development build went through one valid siege of twelve minutes on `hostile`, on 32 cores. The censor held 100 of the 3,100 accounts.

    larchway lab swarm siege --sessions 3000 --relays 300 --informers 100 --mirror --siege-for 12m \
        --addresses 2 --cell-addresses 4 --cell-spares 12 --addresses-per-day 2400 --exits 4 --exit-cores 2 --workers 6 \
        --traffic 0.02 --fetch-gap 5s --ramp 75s --settle 60s --quiet 10s --profile hostile,burn-every=0,penalty=2m --seed 21

| Measure | Result | Target |
|---|---|---|
| Honest fetches that failed, in each third of the siege | 3.3%, none, and none of 21,582 | Under 1% in the last |
| Addresses opened before the siege; and during it | 1,187; 547 | At most 1,200 during it |
| Sessions that expired; the longest outage | None; 178 s | |
| Sessions with no carrier at the end; with one; with two; with more | 15; 84; 1,652; 1,248 | |
| The checker | No clause broke, and there was no false alarm | No clause breaks |

With no informers, fetch p99 through the storm's faults was 395, 392 and 446 ms with cells (`--cell-addresses 4 --cell-spares 12`), and 403, 395 and 395 ms without. The runs alternated, on 32 cores. In the first with cells, the lab fell behind while sessions arrived.

    larchway lab swarm storm --sessions 3000 --relays 100 --exits 4 --exit-cores 3 --workers 4 --traffic 0.05 --fetch-gap 1s \
        --ramp 12s --settle 28s --quiet 1s --watch 7s --profile hostile,burn-every=0,penalty=2m --seed 4417

At 1.5 million accounts, the mirror's folder has the new addresses 0.5 s after one burn is judged, 2.3 s after 40, and 27 s after 1,140 at once. Accounts with sessions go first, and then wait 7.5 s. Writing all files for the first time takes 84 s.
`BenchmarkTheMirrorOfTheWholeFleet` measures that, here on two cores.

## The promises

These runs checked [promises P1 to P5](../docs/design/limits.md) under random faults. Each names the build that it ran on.

| Run | Failed | What broke |
|---|---|---|
| `lab sim`, 2,400 seeds of each of five scenarios from 94500001, at 22c8b2b9 | 31 | A late dial after a restart or a new address 14, P4's progress 9, destinations closed late after an expiry 4, a dial in a failover 3, a healthy carrier closed 1 |
| `lab chaos --clients 500 --for 10m`, seed 94101, on six cores, at 7d546405 | **The one run** | Of 2,685 faults: two dials were late, and one routine dial fell within a failover. P1, P2, P4 and P5 held |

None of those broke P1. The [known issues](../docs/known-issues.md) give the rates on networks that are chosen to be the worst.

In the fleet of 60,000, a stream stood still beside a working carrier 3 times, and no other promise broke until the run was cut short. The siege and the blackout broke none. [The run of 300,000](figures-of-earlier-builds.md#the-whole-fleet) broke P4. No run has shown a wrong byte.

[An independent check](the-last-checks.md) of builds up to f48595c8 recorded 18,863 streams and 35,920 datagrams on real processes, through 711 faults. No byte was missing or repeated.
One session expired after an outage of 298 s at 30% loss, which is [a known issue](../docs/known-issues.md#a-session-must-be-reached-within-five-minutes).

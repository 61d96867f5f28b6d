# Release 0.5 beside its targets

This puts every target that was set for release 0.5 beside what was measured. Then come the last runs in full, the worse ones too.

*Before* is release 0.4, 66f486e9. *Final* is e8ad01b2. It ran in turn with 66f486e9 on 32 cores of an AMD EPYC virtual machine that had nothing else to do, with seeds that nobody had tuned on.
Every other figure is the newest in the journal, and its row names the build, or the commit that recorded the figure. Those were not repeated on the final build.
**The release is not quite that build.** A few fixes came afterwards, and these runs were not repeated. A rescue's dial over quic repeats its hello more often on a lossy link (006605a8), and a young client no longer spends its one quick dial on a blocked relay that it was using (4c4e54c6).
A long outage also tries relays that the advice calls blocked (9625934c). Others concern DNS zones, a revoked client's status and the offset that a reset states.

**Most targets are missed.** Phones with no UDP are far quicker than before on lossy links, and over a whole population 0.7% of fetches fail where 3.7% did. But that population's p99 is five to seven times its limit in two runs, and infinite in the third.
The storm on `hostile` has a slower tail than before, no exit became cheaper, and the largest fault tests still do not pass. No run showed a wrong byte.

## Phones with no UDP

These are of the final build, from [the runs below](#links). They are medians of three seeds, where the targets asked for six.

| | Target | Before | Now | Verdict |
|---|---|---|---|---|
| 30% loss: fetch p99, ms | 600 | failed | 775 | **Missed** |
| Its page p95, ms | 2,400 | failed | 2,900 | **Missed** |
| Its download, Mbit/s | 7.5 | 0.3 | 6.1 | **Missed** |
| Its call on time, up; down, % | 97 | 0.4; 64 | 99.7; 94 | **Missed** downwards |
| 10% loss: fetch p99, ms | 400 | 3,874 | 428 | **Missed** |
| 3% loss: fetch p99; page p95, ms | 300; 1,100 | 709; 2,045 | 342; 1,282 | **Missed**, both |
| An upload at 10%, Mbit/s | 3.3 | 0.43 | 3.83 | Met |
| A video call at 3%, on time up; down, % | 99 | 50; 99.5 | 100; 100 | Met, with 1.2 Mbit/s and not 1.5 |
| Beside CUBIC: fetch p99; page p95, ms | 1,400; 4,000 | 5,201; 9,780 | 1,760; 6,030 | **Missed**, both |
| Its share of the link, % | 40 | 31 | 44 | Met |
| Beside BBR: page p95, ms; share, % | 4,000; 40 | 26,196; 22 | 11,321; 31 | **Missed**, both |
| The walk: fetch p99, ms; download, Mbit/s | 700; 5.5 | 1,321; 5.6 | 768; 4.5 | **Missed**, both |
| **`people`: fetch p99 in three runs, s** | Twice the limit: 2.6, 1.7, 1.8 | failed, failed, failed | failed, 4.5, 6.1 | **Missed** in all |
| The same | A third of VLESS's with no censor: 4.7, 4.7, 5.0 | | The same, with the censor | **Missed** in two. No other peer ran |
| Behind the middleboxes, no byte is wrong | None | None | None | Met |
| No stream stalls for 5 s there | None | 3 trials of 15 | 1 of 15, for 18 s, behind the reassembler | **Missed** |
| No figure is worse there | None | | The policer's fetch p99, and the pages and download behind BBR, among others | **Missed** |
| Nothing over UDP gets slower | Nothing | | Within about 5%, but for `all-freeze` and the home recording's fetch p99 | **Missed** in those two |

| Other aims | Now | Verdict | From |
|---|---|---|---|
| The senders are split off with the same histories in 1,000 seeds | The same digests | Met | [14fbff5e](traits-and-senders.md) |
| A relay runs TCP for over 1,024 carriers | 1,580 | Met | [3181dc06](servers-that-sleep-less.md#on-32-cores) |
| Measure how well a rule on sequence numbers finds skipping | It flags all stretches from 10% loss, and none of 32 of ordinary TCP | Measured, and the rule is good | [1b1c1c2f](skipping-holes.md#what-a-censor-sees) |
| A CDN's carrier plays a video at 30% loss, which had 4 s of 30 | Not measured | Not shown | |

## Links like our users'

| | Target | Before | Now | Verdict | From |
|---|---|---|---|---|---|
| The storm on `field` | No clause breaks in three seeds | P4, `carriers.healthy` and `carriers.kept` break | P4 holds, and the other two break, in one seed | **Missed** | [Final](#storms) |
| Fetch p99 while arriving: on `field`; on `hostile`, s | 1.7; 0.6 | 2.2; 1.3 and 0.9 | 3.1; 1.3 and 1.3 | **Missed**, both | The same |
| 3,000 simulated users: fetch p99; p99.9, ms | 1,300; 3,000 | 1,826; 5,644, by a prototype | 1,651; 3,755 | **Missed**, both | `larchway lab field` at 31f1412f |
| Their wait over their own floor, p99 | 450 | 992 | 841 | **Missed** | The same, in which 24 users had a clause broken |
| The jittery path with big pages: page p50; fetch p99, s | 2.0; 0.56 | 4.3; 2.2 | 2.2; 0.59 | **Missed**, narrowly | [53280871](jitter-is-not-a-queue.md), simulated |
| `slow`, from its first second: fetch p99, ms | 1,050 | 1,076 | 1,107 | **Missed**, even 10 s after the client's start | Final |
| `lossy`: download, Mbit/s; fetch p99, ms | 9.3; no worse | 8.1; 264 | 8.1; 262 | **Missed** | Final |
| Downloads on the taxi, home and Verizon recordings, % of the limit | 85 on each | 90, 85, 79 | 90, 85, 84 | **Missed** on Verizon | Final. The other three were not measured |
| New seeds of `lab sim` that break a promise | None of 12,000 | 7 of 3,000 | 33 of 12,000 | **Missed** | [7950e409](promises-that-still-break.md#new-seeds). At f239072a, 9 of 3,000 others from 97600001 |
| `lab chaos --clients 500 --for 10m` | Three of three | Never passed | The one run failed | **Missed** | [A variant of 2cb55afb](promises-that-still-break.md#chaos-with-500-clients) |

## Scale

| | Target | Before | Now | Verdict | From |
|---|---|---|---|---|---|
| An exit's CPU for a GB on `lossy` | 0.5 of before | 20.7 s | 20.7 s, or 1.00 | **Missed** | [3181dc06](servers-that-sleep-less.md#on-32-cores) |
| Fetch p99 in those runs, ms | Within 10% | 263 | 285 | Met | The same |
| A tls relay's CPU as root | 0.45 | 1,370 µs a second for a session | 844, or 0.62 | **Missed** | The same |
| With the kernel's TCP | 0.45 | 993 | 581, or 0.59 | **Missed** | The same, on three cores |
| The lab's workers | 0.65 | 2.16 cores | 2.15, or 1.00 | **Missed** | The same |
| Bytes on trunks for each of payload | 1.2, if relays resend | 1.72 | A model gives 1.08. It is not built | **Missed** | [The same](servers-that-sleep-less.md#relays-that-resend) |
| 5,000 sessions and 1 Gbit/s on an exit of two cores | p99 under 300 ms, and nobody turned away | As now | Full at 740 Mbit/s and 3,840 sessions, with 0.8 to 1.8 s | **Missed** | [A build before 3181dc06](servers-that-sleep-less.md#an-exit-of-two-cores) |
| An exit of 10,000 sessions is killed: service again, p99, s | 2, in valid runs | 17.3 | 3.4, 2.1 and 2.3. No run was valid | **Missed** | [3181dc06](servers-that-sleep-less.md#the-lab-and-the-kill-of-10000) |
| Dials in that kill | None | 5,307 | 21, 33 and 39, none of which the checker lays to the failover | **Missed** | The same |
| Clauses that it breaks | None | P3 and P5 | None | Met, in invalid runs | The same |
| Advice reaches 20,000 sessions, s | 5 | 40, by arithmetic | Handed over in 2.1. Delivery is not measured | Not shown | [9aeab97c](a-large-exits-death.md#two-more-changes) |
| 20,000 sessions and 4 Gbit/s on 8 cores, and service 1.5 s after their kill | | | Not measured, since the kill did not hold on one machine | **Missed** | |
| All five promises for 300,000 sessions on `field` | | | Not measured, since that storm does not pass on one machine | **Missed** | |

## Ways through

| | Target | Before | Now | Verdict | From |
|---|---|---|---|---|---|
| A third kind of carrier needs no edit in `pilot` | None | Nine tests failed | One row, in the simulator | Met | [Endpoints](relays-list-endpoints.md#what-was-measured) |
| The check of the disguise passes, with no loss | 3 captures of 3 | It failed | 0 of 3. See below | **Missed** | The captures of [56350a35](what-arriving-costs.md) |
| The same at 30% loss | 3 of 3 | | 1 of the last 3, before the change that fails those above | **Missed** | [51b29b07](the-first-packets.md) |
| Academic rules that still flag carriers | At most 3 | | 3, in each capture | Met | The captures of 56350a35 |
| `lossy`, fetch p99, ms | At most 5% more | 264 | 262 | Met | Final |
| `all-freeze` in its first minute, KB/s | No less | 0.30 | 0.23 | **Missed** | Final |
| A hop: one user's fetch p99, s | 0.4 | | 0.60 and 0.71, on three busy cores | **Missed** | [A build before 2cb55afb](domestic-hop.md#a-second-measurement) |
| With 50 users who browse | 1 | | 0.25, 0.34 and 0.27 | Met | [4da0dd12](domestic-hop.md#fifty-users-and-buffers-that-took-a-sessions-memory) |
| Its longest stall when its gates are blocked, s | 3 | | 2.3 to 3.4 | **Missed** in 5 runs of 12 | [2cb55afb](domestic-hop.md#blocked-gates-on-a-quiet-machine) |
| A seized hop holds no address but its gates' | None | | None, in 12 searches of 12 | Met | [The hop](domestic-hop.md#how-an-exit-knows-a-hop) |
| A CDN's carrier uploads by GET alone | It works | No | An echo of 2 MB was right | Met | [144088e1](the-first-packets.md#what-held) |
| `blocked-10`, fetch p90, s | 45 | 99 | 25 with a zone and 24 neighbours. 99 with no zone, or with no neighbours | Met only with a zone and neighbours | [Advice by DNS](advice-by-dns.md#the-result), simulated |
| `udp-blocked`, stall p50, s | 17 | 35 | 17.3 and 14.9 with a zone and 24 neighbours, each within 11 to 31. 35.5 with no zone | Not surely met | The same |
| A blackout's recovery, p50; p90, s | No slower | 1.22; 2.35 | 1.22; 1.84 and 1.18; 2.72 with a zone, and 1.22; 2.28 with none | Met, within the noise | The same |
| `blocked-10` with a hop or a CDN, fetch p90, s | 5 | | Not measured | Not shown | |
| A carrier through DNS: a session in 15 s, streams that carry on, and 0.31, 0.15 and 0.12 Mbit/s | | | Not built | **Missed** | |

The scorecard's figures for 66f486e9, and those with no zone, are `larchway lab scorecard blocked-10 udp-blocked blackout` with 200 seeds. The latter ran at 31f1412f.

In each of the three captures, no learned rule and no probe separated carriers from a browser, but the rule on HTTP/1.1 flagged all eight carriers behind nginx. That is [a known price](the-first-packets.md#behind-a-proxy-the-hello-is-a-websockets-again).
A rule from the first study, on ten sizes of 980 to 1,145 bytes in 10 s, also flagged 4 or 5 of 12 default tls carriers and none of 82 of Chromium's connections. Three of that study's questions for a visitor still told the sites apart.

## Reach

| | Target | Before | Now | Verdict | From |
|---|---|---|---|---|---|
| An account's address, in characters | Under 100 | 532 to 1,750 | 66 at `setup`'s default host | Met | [0c82a058](the-short-address.md#what-was-measured) |
| Users are back after the only relay is replaced, s | 120 | Never, without a new link | 22 to 78, in single runs | Met | The same, and 144088e1 |
| Streams in one session | 20,000 | 2,048 | 20,000 in the model. Real processes reached 3,561, where an exit of 2 GiB refuses an account | Met only in the model | [aaf00ac3](gateway.md#the-exits-own-limit) |
| A gateway with 200 devices: cores | 1 | | 0.46 to 0.52 | Met | [2cb55afb and 4da0dd12](gateway.md#on-a-quiet-machine) |
| Its memory, MB | 500 | | 159 to 170 | Met | The same |
| Their fetch p99 over a lone client's | 1.2 | | 1.04 to 1.07, and up to 3.9 on a machine that was short of CPU | Met on a quiet machine | The same |
| The panel's search of 1.5 million accounts, ms | 200 | | At worst 181 with SQLite and 149 with PostgreSQL. Up to 2,834 in the first 9 s after a start | Met, once its index is built | [835d1baa](the-panel.md#the-search) |

## The project's shape

| | Target | Before | Now | Verdict |
|---|---|---|---|---|
| CI on 32 cores, minutes | 15 | 26 | 16 at 2cb55afb, and 18.5 at e8ad01b2 | **Missed** |
| Tests of logic in `exit` and `fleet/gossip` move to `testing/synctest` | | Three files use it | The same number | **Missed** |
| The 17 tests that replay a seed become scripted faults | 17 | None | They still replay their seeds | **Missed** |
| Code that only old programs need is deleted, with `dial.CountReported` and `--double-resends` | | | Deleted, by 79225aaa and 6b7ad95a among others | Met |
| Conditions of four terms or more in 1,000 lines of `pilot` | Fewer | 17 | [14](plain-code.md), and most are still unnamed | **Missed** |
| No field is changed in the header of an `if` | None | 640 such headers | [4](plain-code.md) | Nearly met |
| The README is no longer mostly known issues, in words | | 1,750 | About 1,100 | Met |
| The manual is shorter, in words of the README and `docs` | | 55,000 | About 78,000, with the new features | **Missed** |

## The last checks

These ran on 006605a8, before the last fixes. [An independent check](the-promises-of-release-0.5.md) recorded clients' traffic under faults.

- **Field cases.** Of 412 scripted cases from testers, 405 passed. Five no longer fit the product, and one needs the `--lan` that this release asks for. One reads nginx's settings from a page of the manual that has moved, and passes when it is given that page.
- **Stored files.** Each of the four releases made a network, ran it and revoked an account. The new program then ran on the same folders. It served the other account, refused the revoked one, and added a third.
- **A fresh clone.** On two cores with no root, the demo compiled and ran for 30 s in 2 min 50 s, and `go test ./...` passed in 5 min 30 s.
- **A package.** The Debian package of 906823d8 was unpacked outside the checkout. Its demo ran for 150 s as an ordinary user, and all 198 MB in 1,436 streams were right.
- **The manual.** A model that had seen nothing else set up a network, added a gateway, explained a failover and placed a new carrier. It had to guess one flag, and nine pages were mended. It expected a failover in 0.2 s, and measured 0.34 to 0.70 s.

## Links

The final build's lab ran both programs as phones, with seeds 97301 to 97303 for 60 s, and up to 21 trials at once. The networks are [those of the last sweep](phones-beside-the-fourth-release.md#links), and five more.

    sudo larchway lab bench NETWORK... --seeds 3 --seed 97301 --for 60s --parallel 21 --tunnel larchway
    sudo larchway lab bench NETWORK... --seeds 3 --seed 97301 --for 60s --parallel 21 --tunnel old=OLD_PROGRAM

Each cell has 66f486e9 and then the final build, which is bold where it is over 10% worse. Waits are pooled, from about 900 fetches, and the rest are medians.

| Network | Fetch p50, ms | Fetch p99, ms | The final build's seeds | Page p95, ms | Mbit/s | Call on time, up, % | Down, % |
|---|---|---|---|---|---|---|---|
| No UDP, 3% | 334; 242 | 705; 343 | 348, 342, 340 | 2,081; 1,701 | 12.8; **11.4** | 99.8; 100 | 98.6; 100 |
| 10% | 1,461; 260 | 4,160; 437 | 401, 550, 428 | 22,448; 1,440 | 1.9; 9.8 | 7; 99.9 | 96; 100 |
| 30% | 8,768; 351 | failed; 1,286 | 775, 1,652, 726 | failed; 2,665 | 0.3; 6.1 | 0.4; 99.7 | 64; 94 |
| The upload | | | | | 0.4; 3.8 | | |
| The video call | | | | | | 50; 100 | 99.5; 100 |
| Beside CUBIC | 1,224; 1,064 | 6,233; 1,751 | 1,334, 1,760, 1,879 | 14,478; 6,030 | 2.2; 3.5 | 99.6; 99.9 | 0; 0 |
| Beside BBR | 781; **889** | 2,297; 1,740 | 1,644, 1,802, 1,558 | failed; 13,523 | 0.5; 1.7 | 99.8; 100 | 55; **35** |
| The walk | 517; 306 | 1,261; 750 | 768, 647, 845 | 4,667; 3,220 | 5.6; **4.5** | 97; 100 | 75; 92 |
| A policer for each flow | 218; 219 | 279; **530** | 592, 342, 559 | 8,140; 4,327 | 1.1; 3.3 | 100; 100 | 100; 99.7 |
| A proxy with CUBIC | 6,792; 778 | 19,310; 2,124 | 1,311, 3,009, 2,108 | failed; failed | 0.02; 0.03 | 66; 90 | 5; 57 |
| A proxy with BBR | 592; 463 | 1,434; 1,093 | 832, 1,062, 1,199 | 3,187; **6,590** | 12.7; **7.8** | 91; 90 | 80; 90 |
| The reassembler | 3,632; 774 | 19,654; **22,368** | 22,811, 5,888, 3,804 | failed; 29,201 | 0.4; 1.7 | 21; 65 | 48; 67 |
| `tcp-only,loss=3%,tcp-check=strict` | 334; 262 | 704; 444 | 367, 453, 480 | 2,339; 1,236 | 12.6; 11.4 | 99; 99.7 | 99; 100 |
| `clean` | 226; 231 | 239; 244 | 244, 245, 243 | 741; 759 | 15.3; 15.2 | 100; 100 | 100; 100 |
| `lossy` | 230; 234 | 264; 263 | 262, 264, 258 | 1,273; 1,321 | 8.1; 8.1 | 99.7; 99.6 | 99.6; 99.8 |
| `slow` | 889; 881 | 1,085; 1,118 | 1,107, 1,155, 1,098 | | 0.67; 0.66 | 100; 100 | 99; 99 |
| The jittery path | 496; 499 | 676; 575 | 571, 559, 582 | 4,615; 1,475 | 24.9; 28.9 | 99.8; 99.9 | 99.5; 99.6 |
| The taxi recording, with UDP | 247; 251 | 448; 439 | 413, 446, 451 | 990; 1,003 | 16.1; 16.0 | 100; 100 | 99; 99 |
| The home recording | 275; 271 | 572; **671** | 709, 552, 671 | 1,233; 1,234 | 10.8; 10.8 | 100; 100 | 96; 96 |
| The Verizon recording | 402; 402 | 2,633; 2,081 | 1,915, 2,104, 2,057 | 21,547; 21,401 | 0.55; 0.59 | 96; 98 | 77; 74 |
| `all-freeze`, in KB/s | | | | | 0.30; **0.23** | | |

The final build broke `P4.progress` in one trial, seed 97301 behind the reassembler, where a stream stood for 18 s. 66f486e9 broke it in six: all three at 30% loss, two behind the reassembler and one behind CUBIC's proxy.

The lab found its timers in time for both builds, at 1.1 to 2.9 ms. But the host withheld 6% of the cores in the final build's run that had 3%, 30% and CUBIC's neighbour.
The proxies, the reassembler and the strict check ran a quarter of an hour later, because the machine had lacked nftables, and there it withheld 14 to 17% from both builds.

These are over 10% worse than at ba065916, which had other seeds. None is traced.

- Fetch p99 at 30% loss had been 687 ms, behind the policer 350, behind CUBIC's proxy 1,428, and behind the reassembler 4,628.
- Page p95 at 3% loss had been 1.0 s, on `lossy` 1.1, beside CUBIC 4.6, beside BBR 7.7, behind the policer 2.7, and behind BBR's proxy 3.6.
- The download behind BBR's proxy had been 9.6 Mbit/s. Calls were more often on time beside BBR, behind CUBIC's proxy and behind the reassembler.

The other tunnels ran on the same seeds, and [the manual](../docs/figures.md#other-tunnels) has their figures. Hysteria could not be built, since the module proxy refused it.

## People

The final build's lab ran both programs in turn. All six runs were valid, with the cores 79 to 85% busy in the worst 10 s. The host withheld 18% and 9% of them in the first pair, and 6% or less afterwards.

    sudo larchway lab bench people --users 60 --parallel 6 --for 150s --seed 97401 --tunnel larchway

| Before; final | 97401 | 97402 | 97403 |
|---|---|---|---|
| Fetch p99 over all, ms | failed; failed | failed; 4,458 | failed; 6,077 |
| Its limit | 1,258; 1,281 | 833; 853 | 909; 891 |
| Fetch p50, ms | 508; 408 | 459; 386 | 479; 410 |
| Failed fetches, of about 45,000 | 1,899; 720 | 1,386; 31 | 1,742; 187 |
| Page p95, ms | failed; 7,359 | failed; 18,448 | failed; 16,736 |
| Calls on time, % | 76; 89 | 80; 89 | 74; 88 |
| Median download, Mbit/s | 5.7; 7.3 | 7.0; 7.2 | 5.4; 5.2 |
| Breaches of `P4.progress` | 768; 15 | 327; 0 | 1,502; 0 |
| Of `carriers.healthy` | 0; **3** | 0; 0 | 1; 0 |
| Of `carriers.kept` | 0; 0 | 0; 0 | 1; 0 |
| p99 where UDP passes: 28, 30, 27 users | 2,792; 2,688 | 2,008; 2,031 | 4,234; 3,262 |
| Loses UDP: 3, 1, 3 | failed (24%); 2,858 | failed (66%); 5,320 | failed (47%); 5,859 |
| No UDP, no proxy: 24, 23, 29 | 16,589; 4,829 | 27,226; 5,069 | failed (1.3%); 4,402 |
| No UDP, a proxy: 5, 6, 1 | failed (36%); failed (19%) | failed (17%); 19,666 (0.7%) | failed (55%); failed (24%) |
| No UDP, conntrack: 11, 10, 9 | failed (9.3%); failed (8.0%) | 9,842; 3,634 | 12,784; 4,408 |
| A neighbour: 14, 15, 16 | failed (14%); failed (6.8%) | failed (1.1%); 3,789 | failed (2.4%); 5,432 |
| A policer: 6, 7, 5 | failed (17%); failed (14%) | 10,168; 2,778 | failed (16%); 4,508 |
| Median download where UDP passes, Mbit/s | 6.4; 7.5 | 9.7; 10.7 | 12.7; **8.2** |

Every fetch that failed on the final build had no UDP and was behind a proxy. Users 30, 19 and 45 of the three seeds had most of the slow fetches there, and `--group-of` runs their groups again.
Of all fetches, these took over twice the limit's p99: 3.0, 1.5 and 1.3% through a proxy, 0.9, 0.9 and 2.1% beside a neighbour, and 0.6, 0.9 and 1.1% before any carrier had lasted. So mending proxies alone would not meet the target.

VLESS ran the same seeds an hour earlier on the same kind of machine, **not in turn with these**, and with no freezing or burning. Its runs were valid, and its limits' p99s were 1,257, 848 and 914 ms.
It failed 178, 206 and 202 fetches, which is fewer in all than the final build, and [it was quicker behind proxies](../docs/figures.md#people).


## Storms

Each build ran with its own lab, in turn, by [the manual's commands](../docs/figures.md#the-fleet). **There was time for only two pairs on `hostile` and one on `field`**, where three of each were wanted. All six runs were valid.

| Before; final | `hostile`, 97501 | `hostile`, 97503 | `field`, 97502 |
|---|---|---|---|
| Fetch p50 through the faults, ms | 233; 240 | 233; 240 | 399; 403 |
| Its p99 | 282; **365** | 324; **388** | 1,471; 1,318 |
| Its p99.9 | 1,708; 1,609 | 4,181; **failed** | failed; 3,293 |
| Failed fetches, of 6,608, 6,066 and 6,838 | 4; **5** | 1; **8** | 13; 4 |
| Fetch p99 while arriving, ms | 1,267; 1,254 | 949; **1,267** | 2,234; **3,071** |
| Its p99.9 | 1,868; **2,542** | 1,982; **2,726** | 4,806; **6,478** |
| Sessions that a burn left with no carrier | 2; **3** | 16; **28** | 2; **8** |
| The slowest of them to work again, s | 2.6; **3.1** | 12.9; 3.3 | 2.0; **4.3** |
| Those that kept one work again, p99 after the worse burn, s | 0.46; 0.33 | 0.35; **0.51** | 0.91; **1.11** |
| After the exit's kill, p50, s | 0.53; **0.67** | 0.56; **0.66** | 0.64; 0.69 |
| Its p99 | 0.69; **0.81** | 0.67; **0.81** | 1.85; 1.98 |
| Longest stall beside a working carrier, s | 1.8; 1.5 | 3.2; 1.3 | 8.5; 3.1 |
| Broken streams | 173; **202** | 176; **195** | 149; 162 |
| False alarms | 0; 0 | 0; 1 | 209; 216 |
| Breaches of `P4.progress` | 0; 0 | 0; 0 | 9; 0 |
| Of `carriers.healthy` | 0; 0 | 0; 0 | 18; 6 |
| Of `carriers.kept` | 0; 0 | 0; 0 | 5; 2 |

On `hostile`, fetch p99 is 20 to 29% longer than before, and service after the kill returns about 0.13 s later. Arriving on `field` is 37% slower at p99. Each is beyond the 10% that this release allowed itself, and none is traced.

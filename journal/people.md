# Phones, boxes that meddle with TCP, and a population

## The problem

Every client in the lab was root on a kernel with BBR. A phone's kernel has CUBIC, and with UDP blocked at 30% loss that turns a fetch p99 of 0.83 s into 12 to 14 s. The manual called the first figure a phone's.
Nothing in the lab looked at TCP's numbers either, and each figure was of one link, though the slowest 1% of fetches belong to a few unlucky users.

## Choices

| Question | Choice | What else was considered |
|---|---|---|
| How is BBR denied? | The default route is locked to CUBIC | The kernel's list of allowed algorithms is the whole machine's |
| How is a client an ordinary user? | `setpriv` to nobody, keeping only the privileges over files | Changing the owner of every folder and test program |
| Where do the boxes stand? | Beyond the link's loss, where they see a phone's holes | Beside the phone, a check would see nothing wrong. A real path has loss on both sides of a proxy, and ours has none beyond it |
| Which check do people meet? | conntrack. A test shows that it passes an acknowledgement across a hole, so `strict` was added, which drops it | Giving people `strict`, for which we have no evidence |
| One fleet for all? | Groups of ten, each with a fleet | 200 links add up to 5 Gbit/s, for a middlebox with one lock. Groups that grew with the machine would change what a burn costs |
| Are fetches thinned on slow links? | No, only pages | Thinning both, as `field` does, would make the slowest users count least |
| How are shares drawn? | By irrational strides, so 200 people have each share to within 4 points | Independent draws |
| What is the limit? | The same fetches through the middlebox's own engine, with a modelled neighbour | The bench's formula puts every round trip through a neighbour's full queue. At 5% loss CUBIC builds none: the engine gives under 0.24 s, and the formula 1.2 s |

## The first figures

These are of 200 users with seed 1, for 150 s each, on 32 cores. Larchway is 66f486e9. The others ran with no freezing or burning, from sing-box 1.13.2. Hysteria 2.12.1 could not be fetched.
The limit was 291 ms at p50 and 0.99 to 1.03 s at p99.

| Tunnel | Groups at once | Cores busy in the worst 10 s | Timers late at p99, ms | Fetch p50, ms | p99, ms | Failed | Where UDP passes: p99, ms; median download, Mbit/s |
|---|---|---|---|---|---|---|---|
| Larchway | about 12 | 96% | 2.0 | 621 | failed | 3.6% | 3,878; 9.3 |
| Larchway | about 8 | 86% | 1.6 | 513 | failed | 4.2% | 2,679; 14.5 |
| VLESS | 20 | 95% | 61 | 2,697 | 22,966 | 0.75% | 26,257; 5.7 |
| VLESS | 10 | 78% | 1.4 | 1,477 | 15,550 | 0.45% | 15,783; 7.2 |
| TUIC | 20 | 95% | 8.5 | failed | failed | 59% | failed; 17.1 |

Only the fourth run was valid. The first guess at a group's cost came from two groups on five cores, and was a third too low for a full machine. Late timers alone would have passed the first run,
whose downloads were a third slower than the second's, so the share of busy cores is the test that matters. In the second the host also kept the cores waiting, for 5% of their time.
Each group has since been given a tenth more, which has not been measured. Nor do we know how much load still costs below 85%.

The surprise is those who lose UDP during their visit: 33% and 43% of their fetches failed, against 2% where it was blocked from the start. The cause is [the client's choice of dials](bugs/dials-after-udp-is-lost.md).

## After the one controller

These are of 70 users on 32 cores, alternating between 66f486e9 and 1aecd69c, with seeds 88201, 88202 and 88203. Three of the six runs were just invalid, with the cores 85 to 87% busy.

| | 66f486e9 | 1aecd69c |
|---|---|---|
| Failed fetches, % | 1.78, 6.60, 3.29 | 0.47, 2.37, 1.52 |
| Fetch p50, ms | 503, 487, 456 | 427, 413, 421 |
| Fetch p99, ms. The limit was 733, 2,034 and 853 | failed in all | 12,242, failed, failed |
| Median download, Mbit/s | 6.1, 6.2, 6.1 | 5.4, 5.4, 5.0 |
| Breaches of P4's progress | about 2,000 in each | 39, 1,094, 42 |

With 1aecd69c, those whose UDP passed had a p99 of 2.0, 1.2 and 2.5 s, and those with no UDP and no proxy 5.2, 21 and 5.3 s. Those who lost UDP failed 10.3% of their fetches in the first seed, and none in the others.
Those with no UDP behind a proxy failed 0.3, 38 and 18%, which decided the number.

## The slow fetches, by cause

These are 70 users for 150 s on 32 idle cores, with the builds alternating. The cores were 87 to 88% busy in the worst 10 s of every run, so by the lab's rule none was valid. Each cell has ded8c3e9 and then cfaef0e9,
which has the first changes for proxies, neighbours and [newcomers](arriving-without-udp.md). A seed fixes the users and their links, and not the relays that a client picks, so one user's luck can decide a figure.

| Seed | 91001 | 91002 | 91003 |
|---|---|---|---|
| Fetch p99 over all, s | failed; failed | 6.5; **8.2** | 5.3; 5.3 |
| Its limit | 0.93 | 1.10 | 0.80 |
| Failed fetches, % | 1.26; **1.49** | 0.16; **0.66** | 0; **0.21** |
| Fetch p50, ms | 433; 416 | 417; 406 | 393; 386 |
| p99 where UDP passes | 1.8; 1.9 | 4.5; 4.3 | 1.9; 1.7 |
| With no UDP and no proxy | 8.1; 5.9 | 9.6; **failed** | 6.5; 3.6 |
| With no UDP, behind a proxy | failed; failed | 5.7; 4.4 | 5.4; **10.0** |
| For those who lose UDP | failed; failed | 8.1; 6.7 | 12.5; **failed** |
| Breaches of `P4.progress` | 286; 7 | 255; 9 | 186; 0 |
| Of `P4.abandon` | 0; 1 | 1; 0 | 0; 0 |
| Of `carriers.healthy` | 1; 1 | 3; 5 | 0; 0 |

So streams stall far less, and the number has not moved. In each run one or two users had all the failures:

- In 91001, two were behind a proxy.
- In 91002, one with no UDP at 30% loss failed 348 fetches before any carrier lasted. It had failed 85 with the older build.
- In 91003, one lost UDP beside a neighbour, and failed 113 while it had no carrier.

The report now sorts the fetches that take over twice the limit's p99. These are percentages of all fetches with cfaef0e9, and their sum would have to be under 1.

| Cause | 91001 | 91002 | 91003 |
|---|---|---|---|
| The fetch's own floor is as high | 0.25 | 0.20 | 0.18 |
| No carrier has lasted yet | 1.20 | 1.71 | 1.03 |
| No carrier, since UDP was blocked | 0.14 | 0.06 | 0.75 |
| No carrier, since a burn | 0.19 | 0 | 0 |
| A carrier has just died | 0.53 | 0.28 | 0.17 |
| tls through a proxy | 2.31 | 0.03 | 0.74 |
| A neighbour | 0.78 | 1.85 | 0.94 |
| A policer | 0.01 | 0 | 0.24 |
| Nothing but the link, on tls | 1.57 | 0.31 | 0.72 |
| Nothing but the link, on quic | 0.05 | 0.12 | 0.21 |

The start alone is over 1% in every run. While a newcomer with no UDP must first try quic, and half of its dials freeze, the target of twice the limit is out of reach however well the rest is sent.

## Testing it from outside

| What was tried | Result |
|---|---|
| Two dozen bad flags and settings | Each was refused at once, with its cause |
| SIGINT and SIGTERM, during set-up and under load | The command ended within a second, and left no process or folder |
| One seed with 6 users and with 10 | The first six were the same |
| The limit against the fetches of 16 real visits | It was below each one's p50 and p99 |
| A running client | It was the user nobody, with only the privileges over files, and its carriers used CUBIC |
| The TCP boxes in the simulator and the swarm | Both took the settings and ran without the boxes. They now refuse them |
| Larchway behind the reassembler and the strict check | [The figures](figures-of-earlier-builds.md#behind-boxes-that-meddle-with-tcp). VLESS's download collapses behind the reassembler too, since no sender hears of the segments after a hole |

## Where the proxy stands

The population says only that one mobile user in five has a proxy that terminates TCP. The lab chose its place and its algorithm: all of the link's delay and loss lie between the phone and the proxy, and half of the proxies send by CUBIC.

| | The lab | A mobile network, as far as we can tell |
|---|---|---|
| The proxy's place | Beside the relay | In the provider's gateway (Farkas, Héder and Nováczki, "A Split Connection TCP Proxy in LTE Networks"; we read its abstract) |
| From the phone to it | 50 to 200 ms, and up to 10% loss | The radio leg alone, whose link layer repairs most loss |
| Beyond it | Nothing | The long and lossy way abroad |
| Who sends across the loss | Downwards the proxy, and upwards the phone | Downwards the relay, which we own, and upwards the proxy |

The right-hand column is a model's judgement, apart from its first row. So the lab is the worst case downwards. By the square-root law, CUBIC passes about 0.45 Mbit/s at 140 ms and 5% loss, and four carriers 1.8 Mbit/s.
A tunnel that opens a connection for each fetch gets a fresh window each time. About 3% of the people have no UDP and such a proxy, which is enough to decide the p99, and their *limit* takes no account of the proxy.
The lab lacks the other case, a proxy before the loss. There the phone's kernel sees nothing wrong, while the proxy's is what holds uploads back.

The model was left as it is, so that builds can be compared and the hard case stays in view.

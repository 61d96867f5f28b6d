# Slow pages at 30% loss, neighbours and policers

[The last sweep](phones-beside-the-fourth-release.md) had four figures that were worse than before, and none was traced. Two were faults, which are mended. The rest are prices, which are given here.

*Excess* is the mean wait of a fetch beyond 1 s, with each counting for at most 4 s. Figures are from the model unless they say otherwise. Its populations are links that `people` draws, under the main job for 30 s.
Differences in excess under about 7% are noise.

## Pages took 18 s at 30% loss

The model never showed it in 120 seeds. With real packets, one traced trial in 24 did, and it took two faults.

1. **The phone retired a sound carrier.** A carrier that has just begun to [skip holes](skipping-holes.md) still has a small window in the kernel, so its first packets wait there for 0.5 to 1 s.
   The session took that for a throttle's queue, and gave the path its least weight. Twenty seconds later the pilot retired it. This happened in 6 trials of the 24.
2. **The exit then waited for that carrier.** While only one path is open and another is in the session, bulk may hold just 30 KB, so that short flights wait behind few holes.
   That was meant for a sibling that lags for a moment. A retired one stays until the dial gate allows its replacement, which took 35 s. Pages had 150 KB/s of the 300 that they needed.

A skipping path is still avoided for its first long queue, but keeps half of its weight unless that queue passes 1.5 s. We first did not avoid it at all for a second. That would have left packets in a real throttle, and 2 trials of 20 were convicted anyway.

Pages now wait for a sibling for only 4 s. The table has two carriers at 30% loss, one of which is retired after 3 s.

| What may fill the last path | Fetch p50; p99, ms | Page p50, ms | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|
| Nothing, as before | 349; 553 | Failed | 0.5 | 98 |
| Pages and the download | 549; 1,531 | 1,845 | 3.7 | 72 |
| Pages, and 120 KB of the download | 435; 744 | 1,467 | 1.8 | 88 |
| Pages (kept) | 396; 745 | 1,451 | 0.8 | 90 |

Lifting the limit in a new carrier's first 4 s too took page p95 from 5.3 to 2.2 s there, and fetch p99 from 601 to 811 ms. Fetches come first, so that stays.

### With real packets

Each cell is three batches of `lab bench tcp-only --seeds 18 --for 35s`, with old and new in turn on 32 cores. The new build still had the test of the first loss, which is described below. It was not measured again without that.

| | Before | After | Target |
|---|---|---|---|
| Page p95, s | 4.2, 3.0, 19.9 | 3.3, 2.7, 3.1 | 2.4 |
| The worst trial's | 26.2, 4.0, failed | 5.5, 15.1, 6.9 | |
| Fetch p99, ms | 1,666, 1,354, 1,659 | **1,920, 4,933**, 1,622 | 600 |
| Download, Mbit/s | 5.2, 5.8, 6.3 | 5.6, 6.0, 6.2 | 7.5 |

In traced trials of the old build, most fetches of over a second came in a session's first seconds. The new build's worst trial had a fetch p99 of 7.3 s, and is not traced.

## Floods behind a policer

Behind a policer of the whole link, 29% of fetches on 30 slow links took over 2 s with no UDP, against 4.6% with UDP and a floor of 0.7%. The worst collapses showed two faults, of which the first is mended.

- A short flight may pass the pacer's debt for a relay's resends. When that debt was all that the pacer remembers, it could pass any debt, and 200 KB left at one instant into a link of 130 KB/s.
- A background loss is tested once it has risen by a tenth. If the first 30 packets had already met the policer and lost 55%, it never could.

| 90 policed links, not used for tuning | Fetch p99, ms | Excess | Page p95, s |
|---|---|---|---|
| Before | 13,309 | 277 | 32.7 |
| Only the pacing (kept) | 7,041 | 275 | 26.8 |
| Only the test of the first loss | 13,309 | 265 | 32.7 |
| Both | 7,041 | 266 | 26.8 |

Only the far tail gains. The pacing lowers excess by 14% where each flow is policed, and raises it by 6% where the link is. Links with no policer did not change.

The test of the first loss ("Test a heavy loss that a phone's first packets showed") was taken back. Its gain is within the noise, and with real packets at 30% loss the first ones often lose over 40% by chance.
A dip then would slow a new session, and we suspect it of the worse fetches [below](#with-real-packets). That is not proved.

**Most of the gap remains.** Told the policer's rate, two of four bad links had no slow fetch at all, so the search for the limit is what costs. A relay judges a first copy only if it was not repeated,
so a flood that loses 70% is reported as 20 to 30%. The limit is then set too high, and resends with their repeats run at three to seven times the new bytes. A true count of what arrives is the next thing to try.

| Tried | Outcome |
|---|---|
| Believing a limit for 15 s, and then growing by 2% a round ("Keep a phone under a policer's limit for longer") | Excess 8 to 10% lower. With real packets, fetch p99 at 4 Mbit/s a flow was 351 to 395 ms in place of 405 to 475, but page p95 was 5.1 to 7.5 s in place of 3.7 to 4.5. It failed `TestFetchesAreQuickThoughEachFlowIsPoliced`, and was taken back |
| A dip as soon as resends are twice what was ordered | Excess 916 for 975, and far worse in some combinations |
| Starting a dip's sample only once the resends have calmed | 1,030 for 975 |
| Settling at 75% of the limit | 640 for 620 |
| No repeats behind any policer | The same excess, and fetch p50 up by a fifth, for a download that is up by half |
| No repeats behind a policer on a link that loses under 2% by itself | Excess 259 for 266, pages 5% quicker and 7% more download. It came too late for the long suites, and is worth landing |

## Neighbours

On 120 links of up to 20 Mbit/s with a neighbour and no UDP, 9.7% of fetches took over 2 s. Their floor has 1.3%, and they have 6.6% even with no pages and no download. With UDP those are 4.8, 1.1 and 4.1%.

Nearly all come in the fades of slow mobile links. The neighbour's window stays in the queue while the link slows to 100 or 200 KB/s, and five fetches a second with a call need about as much as our half.
Two thirds of the excess delay is on the link, in its queue or behind holes, so sending faster only moves the wait there. Bulk explains a third of the excess at most.

| Tried, with no UDP | Excess, as a share of that before |
|---|---|
| Short flights at twice our share | 1.01 |
| More patience before a packet is sent on another path; short flights on paths that all lag | 1.02; 1.04 |
| No repeats of a call, or of short flights, behind a long queue | 1.11; 1.05 |
| Three times the budget for repeats | 0.93, with pages 8% slower |
| A window for at most 500 or 200 ms of queue | 0.98; 0.95 |
| A window that shrinks in a fade, and the fair rate at once after it ("Hold long flights back in a fade beside a neighbour") | 0.90, and 0.98 on other links; 0.94 with UDP |

The last was taken back. Beside a steady CUBIC download over UDP, it took page p95 from 4.3 to 8.6 s and the download from 3.0 to 2.4 Mbit/s, since it has to learn the neighbour's queue first.

## Prices that stay

**Beside BBR in a short buffer**, the fourth release's median fetch took 530 ms because it gave the link away: its pages failed, and its download had 0.4 Mbit/s. Taking half makes the buffer overflow, and each drop is a hole.

| Share that we take | Fetch p50; p99, ms | Page p50; p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|
| 49% (kept) | 673; 1,919 | 3.4; 10.4 | 2.0 | 77 |
| 35% | 462; 1,784 | 3.2; 11.3 | 1.3 | 84 |
| 25% | 381; 1,505 | 8.1; 19.7 | 0.3 | 89 |

The target is 40% of the link, which we miss already. More repeats, or a gentler push, bought at most 15% of the median for a fifth or more of the download.

**On the walk recording**, repeats are the lost download. Without them it is 5.5 Mbit/s in place of 4.7, fetch p50 and p99 are 357 and 814 ms in place of 292 and 690, and 93% of the call is on time in place of 96.

**At 4 Mbit/s for each flow**, the fourth release's download had 1.2 Mbit/s and its page p95 was 7.9 s. Bulk now takes all flows but one and keeps testing their limit, which gives 2.2 to 3.0 Mbit/s and 2.7 to 3.8 s.
The median fetch is the same, and p99 is one round trip longer, which fits a segment that is lost in those tests. We did not follow single fetches to prove that.

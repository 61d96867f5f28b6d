# Streams stood when the link slowed under a tls carrier

Found by an independent tester of the core, a model (`tls-stands-when-link-slows`). With UDP blocked and no loss, a link of 100 ms slowed from 4 Mbit/s to 128 kbit/s under a download. It never stopped delivering, but a chat stood for 6 to 16 s.

**Cause.** Beyond its window the governor went on writing at 0.4 of the old pace, so that TCP would notice a loss. In the first half second that took the kernel from 51 KB to 145 KB, and then to 170.
Nothing can be taken back from TCP, and the link needed 11 s for it.

**Fix.** With over 1.1 windows in TCP, a carrier writes one segment in each round trip. The rest waits in its own queue, where it can be dropped. Loss widens that bound, and from 8% it does not apply: the governor's model lost throughput there.

| Longest wait of any stream, in seconds | Before | After |
|---|---|---|
| One relay, one download | 8.3 to 13.4 (3 runs) | 6.1 and 7.1 |
| One relay, four downloads and two uploads | 5.6 to 11.0 (3) | 6.3 and 6.8 |
| Six relays, one download | 9.4 to 12.3 (3) | 4.8 to 7.9 (4) |
| Six relays, four downloads and two uploads | 9.9 to 14.5 (3) | 6.8 to 10.7 (4) |
| Six relays, from 10 Mbit/s to 0.5 | not measured | 3.4 to 5.8; one of 8 over 5 s |

**Cost.** `tcp-clean` did not move. A download at 3% loss had 15.4 Mbit/s for 16.1, and its longest stall was 1.1 s for 0.5 (two runs each, on a busy machine).

**What is left.** The case still fails. A sender learns of the change a round trip later, so a round trip's worth is in TCP, and must cross at the new rate before anything else. With the rate 31 times lower and 120 ms, that
alone is 3.7 s, and a greater fall takes longer. On one carrier only a cap on the rate would bound it.

Beside other carriers, we tried keeping one all but free of bulk. Three of eight runs then passed, against one, and all eight from 10 Mbit/s. Its few segments are lost in the queue that the others' resends keep full.
It takes one carrier's share of every download, and was not kept.

**Tests.** `TestGovernorWritesLittleMoreOnceALinkHasSlowed` fails without the fix. `TestOrderedStreamsMoveWhenTheLinkSlowsManyTimesOver` is expected to fail.

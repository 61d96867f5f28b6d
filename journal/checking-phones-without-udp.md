# Checking phones without UDP, and a reading of changed tests

Somebody who had written neither [one controller for tls](one-controller-for-tcp.md) nor [skipping](skipping-holes.md) read both, and ran them on real processes.
The promises were those of [the manual](../docs/design/speed.md#when-only-tcp-passes), P1 to P5, and that no figure behind a middlebox is worse than the fourth release's.

Each trial had a new phone, six relays with the TCP helper and two exits, with every byte checked. Most lasted 20 to 30 s, and so had only two tls carriers.
**No byte was wrong, lost or repeated in any of over 100 trials.** The lab's timers were 3 to 10 ms late at p99, except in six trials of faults, where they were up to 28 ms late.

## Three faults

| Fault | Cause | Cure |
|---|---|---|
| A session stood for good when its relays went back to the fourth release in place | That release drops a packet that has a care. Only a receipt ended the cares, and none could come | A relay that has owed a report for 2 s gets no cares. The download then stood for under 2 s |
| `lab chaos` had never run either design | Its relays had no TCP helper | They have one where UDP is blocked |
| After its relays were upgraded and their helpers restarted, a phone uploaded at 0.1 to 0.2 Mbit/s, where one that had lost only two carriers had 3.7 | Three carriers that end after asking to skip make the client suspect its network, even if their relays never answered | Fixed. The carrier tells the pilot once a relay has begun its test, and only those count |

## Faults, releases and switches

| Trial, mostly at 10% loss with an upload beside a download | Outcome |
|---|---|
| Kills of a relay, of one or all helpers and of the exit; pauses; cuts of the trunks; upgrades; holds, blackouts, resets, new addresses; a shrinking MTU | Every clause held |
| All eight mixes of the fourth release and this one, and upgrades from it in either order | Every clause held. A new relay gives a new client 2.4 Mbit/s upwards with an old exit, against 0.04 |
| The only carrier is throttled to 256 kbit/s, and then a blackout | P4's progress broke in one run of three, for each release. That is the known issue of a link that slows 20 times over |
| `lab chaos`, twice: 12 phones, 75 s, 155 faults in all | One carrier of 39 was abandoned after 3.03 s, on overloaded cores. Three runs like it on quieter ones showed at most 2.70 s. All else held |
| `--plain-tcp` at the client, or `plain-tcp` at the relay | No hole was acknowledged, against 14 to 28 in 200 segments. `node set` stops it on running relays. If they are upgraded at that same moment, their open carriers go on skipping |

## Beside the fourth release

Each cell is one run of the main job: fetch p99 and page p95 in ms, and the download in Mbit/s. Rows with an upload had no pages, and give it last.

| Link | This release | The fourth |
|---|---|---|
| conntrack, 5% loss | 504; 1,478; 10.1 | 608; 2,804; 10.2 |
| Strict check, no loss | 372; 803; 12.6 | 327; 1,286; 13.4 |
| Strict check, 5% | 441; 1,304; 10.9 | 635; 2,152; 10.3 |
| Reassembling, 5% | 3,074; 21,216; 0.3 | 8,510; failed; 0.6 |
| CUBIC proxy, no loss | 772; 2,150; 13.7 | 641; 1,870; 14.5 |
| CUBIC proxy, 5% | 1,752; failed; 0.03 | 7,676; failed; 0.05 |
| BBR proxy, no loss | 1,225; 2,362; 14.2 | 928; 2,508; 14.2 |
| **BBR proxy, 5%**, three seeds | 2,842, 1,312, 1,325; download 10.2 to 11.2; call downwards 52 to 69% | 1,602, 1,486, 1,583; 12.0 to 12.9; 77 to 82% |
| **4 Mbit/s for each flow**, no loss, three seeds: fetch p99 | 1,190, 362, 2,075 | 289, 282, 398 |
| The same at 5% | 1,153; 14,105; 0.8 | 1,113; 8,928; 1.3 |
| A policer of 6 Mbit/s, 1% | 1,137; 3,037; 1.2 | 1,147; 4,405; 1.7 |
| Round trip of 20 ms, 2% | 197; 519; 18.9 | 199; 657; 20.8 |
| Round trip of 500 ms, 4% | 2,254; 4,597; 8.7 | 11,415; 25,016; 0.1 |
| 2 Mbit/s, 3%, fewer fetches and pages | 1,897; 5,858; 0.5 | 4,745; 10,528; 0.5 |
| 20% loss downwards | 676; 1,382; 7.8 | 649; 2,632; 7.1 |
| 20% loss upwards | 714; 15.5; 1.9 | 4,453; 0.4; 0.02 |
| 8% in bursts of 40 ms | 1,807; 3,428; 8.3 | 2,438; 4,971; 8.6 |
| Jitter of 80 ms, 2% | 1,300; 2,520; 5.1 | 1,601; 3,747; 7.9 |
| MTU of 1,280, 5% | 789; 13.3; 2.2 | 3,527; 1.9; 0.13 |

The two bold rows are known issues. We guess that one controller takes a flow's policer for the link's, and that a BBR proxy's window is not scarce, so copies had paid there. Neither guess was tested.

## The changed tests

| Change | As strict? |
|---|---|
| `TestManyConnectionsShareFewRawSocketsAndEachHearsItsOwnPeer`, 510 connections for 260 | Yes. It is still ten more than one socket holds. |
| `TestFetchesAreQuickBehindABoxThatReassembles` | Stricter. It runs longer, excuses no stall, and has a ceiling of 3 s for 20 s. |
| The `box` hook of the test wire in `usertcp` | Yes. With no box the wire is as it was. |
| `TestExitsSteerTheCarriersOfALinkThatLosesNothingAndGoOnAfterAFailover` | No, but the first form forbade resets that P3 allows. So it has its fetches and its download across the kill again, and allows only as many failures as the failover has reset streams. |
| `TestAClientThatLosesUDPKeepsToTCPThoughARelayFreezes`, `TestEachUplinkHasALastTryOfEachSortOfRelay` | Stricter, since the same assertions must now pass. |
| `TestSixLastShotsReachASlowOrLossyUplink`, now judged by odds | Not for any one run, but the old form passed by luck. Of 200 runs, 8 expired before the change that exposed it and 9 after, which is the 4% that the test allows. With no loss downwards 3 and 5 still expired, so a lost answer is only about half of the cause. |
| `TestANoticeIsForOneGeneration` | Yes. Only the calls changed. |
| The middlebox judges a UDP flow idle by when its packets arrived | Yes, for P5: a client's packet after 30 s of silence always counts as a new flow. After one late read, packets towards the client pass a silent flow for twice that lateness, for the rest of the run. |

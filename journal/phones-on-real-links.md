# Phones without UDP, on links that fade, are policed or are shared

This follows [one controller for tls](one-controller-for-tcp.md), whose design it keeps. Nearly all that was wrong lay in how that controller met the older machinery for tls.

## The problem

On `people`, phones with no UDP and no proxy had a fetch p99 of 5 to 21 s, where those with UDP had 1.2 to 2.5 s. We believed that reading in order was the cause, and that the model could not show it. Both were mostly wrong.

The model shows it once its carriers join one by one, after the neighbour, on the links that `people` draws. Its phones also had to [skip holes](skipping-holes.md), as real ones do.
We ran each link with and without UDP, and traced the worst every 200 ms. On mobile links a short packet then spent 26 ms behind holes on average, and 82 ms in the link's queue.

*Excess* is the mean wait of a fetch beyond 1 s, with each counting for at most 4 s. It was 244 ms for 100 such people with links of up to 25 Mbit/s, and 38 ms for the same links with UDP.
A few collapses make up most of it, so differences under 10% are noise, and under 20% behind policers.

## What was wrong

Each row was measured on top of those above it in its group. Figures are from the model.

| Fault | Cure | Gain |
|---|---|---|
| **Fades**, on 50 links that are mobile, policed or beside BBR | | Excess 309 ms before |
| A resend waits behind the fade's queue, so each path in turn seemed to have fallen behind. All their reports were then ignored for 10 s, at the fade's rate | Patience includes the link's queue, and the last path is never marked | 273 |
| Each connection probed eight times a round trip into the fade. It then took the answers for its probes', and resent the rest | Probes thin out once loss hardly explains them. A timestamp tells which copy arrived | 257. In a fade of 1 s, 5 needless segments in place of 21 |
| Paths that were *backed up* held only what they had lately delivered, and short flights starved beside a neighbour | The controller alone bounds a steered path | 242 |
| A train's packets opened repair blocks, which put whole copies on every other path. That was up to 40% of a slow link | They open none | 197 |
| Trains put bulk on the path for short flights | A train keeps to one kind | 190; on the mobile links 92 in place of 126 |
| A path that was aligned in a fade had a standing queue that did not exist | No delay is believed beyond what the round trip shows | On 50 mobile links, 96 in place of 108 |
| **Policers**, on 15 links | | 667 before |
| Bursts of resends hid the policer from the alarm, and its drops crept into the background loss, up to 55% | A background that has risen by a tenth is tested by a dip | 362 |
| With a policer for each flow, bulk had one flow | Behind any policer it takes all paths but one | At 4 Mbit/s a flow, a download of 2.5 Mbit/s in place of 0.8 |
| Short flights waited out the debt of resends that had already left | They pass it | There, fetch p99 of 410 ms in place of 1,121 |
| A relay resent at four times a policer's rate | Resends follow what has lately arrived, and cost more above 45% loss. The dip does not wait for a sample. A path that holds more than was lately delivered takes no bulk | Together, on 48 links of under 14 Mbit/s, 393 in place of 532 |
| **Neighbours** | | |
| The first carrier opens behind CUBIC's queue, which passes for the route. Six such rounds took 3 s | Two are enough if trains show that we have under a quarter of the link | A download of 3.3 Mbit/s in place of 1.8 |
| CUBIC's pauses then ended the competition | It resumes at once beside a known rival | 2.5 alone, and 3.7 with the row above |
| An idle carrier had no known window, and was demoted as cramped. Its trains were then ignored | An unknown window is not a full one | Beside BBR with jitter, page p95 of 2.5 s in place of 25 |
| Beside BBR in a short buffer we lose 30 to 40%. That demoted every relay, and passed for a crowd or a policer | None of those is concluded there. Trains are short, and retreats rare | Page p50 of 2.8 s in place of 5.1, p95 9.4 s in place of 20, and 2.6 Mbit/s in place of 1.6 |

The tests of [a lying relay](a-relay-that-lies.md) failed more than once on the way, and showed that it could still do harm. One that hid every queue kept within their limits for 7 seeds of 12.
It now does for all 12, since a relay cannot claim more arrivals than it was given, and a path falls behind only once a receipt agrees.

## With real packets

Each cell pools two runs of 30 s, with timers 3 ms late at p99. It has fetch p99 and page p95 in ms, and the download in Mbit/s. No byte was wrong.

| No UDP | The fourth release | Now | Target |
|---|---|---|---|
| Beside BBR, 2% loss, 100 ms of queue | 2,796; 8,023; 1.3 | 1,810; 4,608; 2.2, with 31% of the link | Pages in 4,000, with 40% |
| 4 Mbit/s for each flow | 260; 5,344; 1.5 | 306; 3,130; 2.7 | |
| Beside CUBIC | 8,281; 10,876; 2.4 | 1,768; 3,630; 3.4, with 40% | 1,400; 4,000, with 40% |
| The walk, 2% | 1,592; 4,807; 6.2 | 1,078; 3,348; 5.0 | 700; a download of 5.5 |

Beside BBR, 36% of the call's incoming packets are on time, where the fourth release had 74%.

The build before this entry is a fairer measure of it. On three slow mobile links, the first changes took fetch p99 from 7.7, 3.4 and 6.3 s to 4.4, 1.9 and 5.0 s.
Beside CUBIC that build had 1,809; 4,148; 3.4 in one pair of runs, and a page p95 of 24 s in another.
At 30% loss nothing clearly changed. Over eight seeds of 20 s it had 1,581; 3,430; 4.5, and this one 2,915; 3,542; 4.9, where the worst run was slow to start.

## What remains

On 100 people's links of up to 12 Mbit/s, excess in the model is 157 ms, against 63 with UDP. Beside BBR it is 633 against 263, and behind a policer about 400 against 27.

- Repeats take 15% of a mobile link, where repair takes 5%. The download pays for that.
- A policed uplink of under 400 kbit/s is filled by TCP's acknowledgements. The phone takes the drops for loss, and adds repair.
- A new session beside a neighbour yields for about 2 s before it competes, while short flights wait.
- At 30% loss, a phone whose first carrier is alone for seconds is held back by its kernel's window.

## What gained nothing

| Change | Outcome |
|---|---|
| No repeats ahead of loss | Excess 354 in place of 240, for a quarter more download. They are worth their bytes even on slow links |
| Half or twice the budget for repeats; none while the link is late | No difference |
| Always spreading bulk over all paths but one | The same on steady links, and 7% more excess beside BBR |
| Repeating a page's document | 20 ms less at the median, for 4% of the download |
| Longer trains under jitter, or timing only their ends | No difference |
| Keeping receipts off the paths with bulk | No difference |
| Dipping at once whenever the background has crept | Excess 343 behind policers, but page p95 at 30% loss doubled |
| Charging a resend's repeats to its credit at any loss | Fetch p50 at 40% loss rose by half |
| Charging repeats as they are ordered; sending new bytes to a silent peer | No difference |
| Steering a new path from its first report; repeating bulk on a lone new path | A newcomer's excess fell by under a tenth |
| Testing the background over UDP too | No gain, and a policer of 128 kbit/s was flooded more |

`TestOneControllerPacesAPhonesCarriers` is near its limit for pages. One version in between failed it by 32 ms, with the same figures over ten seeds, and the next change passed without our having found a cause.

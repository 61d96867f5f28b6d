# Crowds, jitter and wandering routes

[Links that others chose](links-that-others-chose.md) found ordinary links on which the new controllers did worse than the third release's. In each, a delay was put down to the wrong cause.
The figures are from the two models, except in [the last section](#on-real-processes). The tables of results use seeds that were not tuned on, and the other figures are from tuning.

## Results

| The session's model | Before | After | Cured by |
|---|---|---|---|
| `wandering`: download, Mbit/s | 12.9 | 14.9 | The pause |
| A busy start with 70 ms of jitter: page p95, s; download, Mbit/s | 3.0; 12.2 | 1.15; 14.0 | The floor |
| Six sessions, 20 Mbit/s, 500 ms of buffer: fetch p99, s | 1.26 | 0.39 | Waiting |
| The same at 30% loss | 1.9 | 1.1 | Waiting |
| The same at 3% loss | 1.7 | 1.9 | Not cured |
| Four sessions on 8 Mbit/s: fetch p99, s | 1.24 | 0.78 | Waiting |
| Six sessions on 8 Mbit/s: fetch p50 / p99, s | 1.36 / 5.7 | 0.48 / 2.0 | Waiting |

Over 70 links were compared. Downloads beside neighbours fell by 4% at most. On the recordings they moved by under 3%, and the call lost up to one point.
Fetch p99 rose by a quarter on T-Mobile at 30% loss, and by a sixth on one form of the walk.

| The governor's model | Before | Allowing for jitter | And one cushion for bulk |
|---|---|---|---|
| Four carriers, 50 ms of jitter: mean queue, ms | 49 | 19 | 18 |
| Twelve strangers on 8 Mbit/s | 165 | 66 | 54 |
| Eight strangers on 40 Mbit/s | 118 | 120 | 84 |
| Four carriers, 100 ms of jitter, 20 Mbit/s | 50 | 48 | 48 |
| Three carriers beside a TCP, 500 ms of buffer: share, % | 29 | 30 | 30 |
| With 100 ms of buffer | 47 | 43 | 44 |
| With 50 ms | 37 | 28 | 25 |

## A pause tells a route from a queue

While a route lengthened, the sender paced below its estimate to drain a queue that was not there, and the estimate followed the pace down. The test for a longer route came only at half of the link.
A queue shrinks at once by the bytes that are held back, whoever keeps it. So the sender now pauses for about 10 ms, and takes a delay that has not moved for the route's.
By itself this gave 14.9 Mbit/s for 12.1, with 1 ms of jitter. With 3 ms the gain is about half as large, since fewer pauses show through the noise.

## Jitter on quic

Until it has sent 2 MB, a session takes four fifths of the noise for jitter, if its trains disagree and the noise explains the delay.
A floor that never ended cost the call up to three points on the recordings. Without the last condition, a neighbour's noise was taken for jitter, and the download beside BBR fell from 4.4 to 3.8 Mbit/s.

Taking all of a drain's delay for jitter, in place of four fifths, added about 1 Mbit/s at 70 and 80 ms. At 80 ms it also raised fetch p99 from 0.57 to 0.88 s, so it was not adopted. It was commit c05d4234, which is [no longer in the history](commits-that-are-gone.md).

The floor made the test of a route of 800 ms with 30 ms of jitter fail. That test passed by luck: 12 of 20 sets of three seeds failed it before these changes, and 7 after.
Single runs miss its bounds in 24 of 60, and did in 34. It now judges that rate, and the fault has an expected-to-fail test. We suspect that jitter ends the start before any train has been timed.

## Sessions on one link

A newcomer's start builds a long queue for a few rounds. Newcomers took that for a queue that was there before them, and the others counted their earlier rounds of short queue towards it.
Among several sessions a short queue also stands for good. Testing it for a route stopped them yielding, and it often passed, which lifted their base delays.

A long queue must now last four rounds by itself. A short and noisy one is left alone, unless the loss fits a TCP that fills a short buffer. A starved session does not wait, nor one that has lately competed for 4 s.

| Tried | What happened |
|---|---|
| Only the wait for a long queue | Six sessions' p99 stayed over 1.2 s. |
| Leaving every short, noisy queue alone | A session that starts behind a TCP sees only the top of its queue. Its share fell from 42% to 25%. |
| Leaving it alone if our share was already small | The download beside a near neighbour halved. |
| Waiting six or eight rounds | Crowds gained little, and pages beside a BBR that starts later were a quarter to a half slower. |
| Holding the rate, but never taking the delay for a route | Six sessions were cured, but the share behind a TCP fell to 29%. A time limit brought the fights back. |
| Learning less jitter with a small share | A crowd's median fetch was 30 ms quicker, and the download beside a near BBR a sixth lower. |

Fights remain on slow links, where a newcomer takes the others' queue for the route and adds its own. With 0.2 to 15% of loss, a crowd's short queue still cannot be told from a TCP's.

## tls

Segments keep their order, so jitter lifts every round trip of a busy connection. A delay is now harmless up to six times TCP's deviation, less the 2 ms that any queue gives that.
Without those 2 ms, the share beside a TCP in a buffer of 50 ms fell to 9%. When segments are dense, the deviation itself vanishes, so 100 ms of jitter on a fast link is not cured.
Not counting a dip as yielding did not cure it either, nor did a longer memory of the deviation.

Among strangers the long queue came before any competition. They took each other's swings for a varying link, and their small windows multiplied the cushion by up to four.
That multiple was meant for short flights, and is now kept to them. By itself this took twelve strangers' queue from 168 to 63 ms. Bearing at most 40 ms of others' delay added nothing.
Commit 440e0742 showed where these variants differ, and is [no longer in the history](commits-that-are-gone.md).

## On real processes

We compared c5cd124f, which has all five changes, with d198bd41, on 32 cores and with new seeds. The changes stay, since they gain more than they cost.

The first attempt alternated the two builds three times, with 49 links at once. That was too many, and the host was busy too: timers were 6 to 14 ms late at p99, and one build's p99 on `clean` ran from 0.39 to 1.3 s.
It showed no difference that stood out from that noise on `hostile`, `slow` or the recordings. Three differences held in every pair:

| Link | After | Before |
|---|---|---|
| Four tls clients on 8 Mbit/s: fetch p99, s | 2.1, 2.9, 1.6, 3.8, 2.5, 1.7 | 4.0, 8.2, 2.5, 6.0, 5.0, 6.2 |
| tls with 50 ms of jitter: call on time, % | 99.6, 99.1, 100, 99.7, 100, 97.8 | 83.6, 94.0, 97.1, 93.3, 92.8, 92.5 |
| tls beside CUBIC, 500 ms of queue: fetch p99, s | 6.4, 8.9, 12.6 | 3.6, 1.8, 3.4 |

The second attempt ran both builds at the same moment, so that they met the same noise. It had six runs of 24 links for 50 s, and timers were 1 to 3 ms late. Cells are medians, and read **after / before**.

| Link | Pairs | Fetch p99, ms | The worst p99 | Page p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|---|---|
| `wandering` | 18 | 424 / 418 | 460 / 460 | 1.0 / 1.5 | 14.2 / 11.5 | 100.0 / 100.0 |
| Four quic clients on 8 Mbit/s | 6 | 683 / 1,191 | 2,144 / 1,702 | 24.5 / 28.1 | 0.4 / 0.2 | 97.2 / 95.2 |
| `lossy` | 6 | 272 / 262 | 308 / 283 | 1.2 / 1.2 | 8.4 / 8.4 | 99.8 / 99.8 |
| `clean` | 6 | 239 / 239 | 269 / 262 | 0.7 / 0.7 | 15.4 / 15.4 | 100.0 / 100.0 |
| Beside CUBIC, 100 ms of queue | 12 | 440 / 437 | 666 / 453 | 1.9 / 1.9 | 4.4 / 4.4 | 100.0 / 100.0 |
| Beside BBR, 100 ms | 6 | 498 / 477 | 655 / 494 | 3.5 / 2.7 | 3.0 / 3.6 | 99.9 / 100.0 |
| tls beside CUBIC, 100 ms | 6 | 604 / 624 | 772 / 720 | 8.2 / 7.9 | 3.8 / 4.2 | 98.3 / 97.9 |
| tls beside CUBIC, 500 ms | 12 | 4,734 / 3,024 | 10,363 / 5,682 | 10.2 / 9.0 | 2.8 / 3.0 | 50.0 / 50.0 |

The download on `wandering` rose in all 18 pairs. Four quic clients' p99 halved in four pairs, and rose in two. In the rows of four clients, one has the main job and the others download.
The models had missed two costs. Beside BBR the download fell in all six pairs, by about a seventh. On tls beside CUBIC in a long queue, the slowest fetches became slower.

We suspected the allowance for jitter (d4fa5d0f), which makes a tls connection slower to compete. So we ran 7a3e2e5f beside itself with that commit reverted, for 70 s. Cells read **with the allowance / without**.

| Link | Pairs | Fetch p99, ms | The worst p99 | Page p95, s | Download, Mbit/s | Call on time, % |
|---|---|---|---|---|---|---|
| Four tls clients on 8 Mbit/s | 6 | 1,346 / 5,170 | 5,050 / 8,495 | failed / failed | 0.1 / 0.1 | 84.7 / 64.8 |
| tls with 50 ms of jitter | 6 | 598 / 740 | 747 / 863 | 3.6 / 3.0 | 4.0 / 4.2 | 99.2 / 95.5 |
| tls beside CUBIC, 500 ms | 12 | 4,369 / 3,067 | 12,191 / 9,685 | 14.9 / 9.8 | 2.5 / 2.7 | 50.0 / 50.0 |

By itself the allowance helped four clients in all six pairs. Beside CUBIC, p99 was worse in only six pairs of twelve, but it was over 7 s in five trials with the allowance and in one without.
So the allowance probably causes that cost, which we did not trace further. It stays, since it helps on two kinds of link and hurts on one.

# Bulk in runs, and fewer receipts

## The problem

A packet sent alone costs the kernel 4.8 µs and wakes a thread at each hop. In a run of eight it costs 0.56. The pacer sent
two at a time, and protected packets changed path one by one. An earlier prototype of 5 ms bursts took the fetch p99 from
271 to 304 ms, since short flights waited for them.

## The design

Bulk takes the pacer up to 12 ms ahead, on one path, and then rests. Urgent packets may go as far ahead as that run did,
so they never wait for the rest. A run queues behind itself at the bottleneck, which the controller would read as
congestion. Each packet therefore records how far ahead it left, and that much of its delay is excused.

The client used to answer every packet on its own path within 25 ms, which made 150 receipts a second. But only the
client needs to know that a path works both ways, and it asks. It now sends five receipts a round trip on any path.

## Each change by itself

`larchway lab model --job main --seeds 24 --for 60s --pool lossy`; each row but the first two switches one thing off.

| | Fetch p99, ms | Page p50, s | Download, Mbit/s | Wire / payload | Packets up a second |
|---|---|---|---|---|---|
| Before (and before [calls](calls.md)) | 275 | 0.71 | 8.45 | 1.774 | 394 |
| All | 250 | 0.75 | 8.52 | 1.764 | 207 |
| No runs beside short flights | 253 | 0.72 | 8.49 | 1.763 | 207 |
| Runs of 12 ms beside them, not 3 | 254 | 0.83 | 8.60 | 1.757 | 205 |
| Receipts as often as before | 247 | 0.75 | 8.59 | 1.759 | 265 |
| Loss judged by each path's own timeout | 252 | 0.74 | 8.36 | 1.790 | 207 |
| Long flights start in the first class | 252 | 0.77 | 8.50 | 1.763 | 206 |

No row accounts for the p99. What remains is that short flights now pass a long flight's repairs, which were up to 19 ms of sending.
A video's packets leave 5.7 at a time where it was 1.2, and a download's 7.5 where it was 2.8.

## What went wrong

- **Shallow buffers.** With 3 ms of queue a download fell from 18.2 to 5.0 Mbit/s, and behind a policer with a bucket of
  8 KB from 9.0 to 5.1. Runs now start at 3 ms, and grow only while their ends are lost no more than their starts: 17.8 and 9.0.
- **Letting short flights outrun the pacer.** A new session's reply, sent in one burst, took the p99 on `clean` from 241 to
  209 ms. But over 60 random networks the p99's geometric mean rose from 441 to 483 ms, and on two of them fetches never
  ended. Even 8 ms of allowance, worth 7 ms on `lossy`, cost 16% over 40 random networks. Neither was kept (7d2ba0e has the second).
- **Fewer receipts meant more resends**, since a lost receipt now looked like a lost packet. A packet is lost when a much
  later one has arrived on any path. Otherwise the timeout allows for the receipts that the way back loses.
- **Relays slower than the link** hold a run for longer than is excused. Runs shrink with the queue, but that was not enough: over
  four relays of 5 Mbit/s the main job's p99 doubled. Once paths show queues of their own, runs and uneven shares now stop for
  30 s. With either left on it was 314 or 350 ms, and with both off 284, as before.
- **Routes of unlike length.** Later receipts filled the window with what the longest route held, and the download fell from 8.2
  to 6.7 Mbit/s. Each path's bytes now count by the shortest round trip over its own, and the window covers a few lost receipts.

## An even split

Each of four carriers took 25% of a download, which ties them together for an observer. Runs of random length did not
change that, since the scheduler evens it out. Each path's share is now scaled by a random 0.3 to 1, for up to two minutes.

## Wire bytes

Counting bytes by kind showed a video's excess to be nearly all in the repair of each segment's last round trip. But at 30%
loss that time is mostly filled by resends and by the repair itself, so 0.43 of it is enough. That took a video from 1.75 to
1.70 and its segments were no slower. A shorter tail still (0.26) gained nothing. Pages got 5% slower for no gain, so flights
under 128 KiB keep the whole.

Weighted as in the swarm, the model's jobs now come to about 1.80 where they were 1.89, and the aim was 1.75. A swarm's relays
forwarded 21% fewer packets, but the same bytes, which we have not explained. What is left to take is the repair of a segment's
tail, and that would cost each segment a round trip.

A model of the swarm's own habits, with 1,000 sessions for a minute, later gave 1.774. Headers and the loss itself make 1.53. Calls add 0.082, browsing 0.075, video 0.073 and transfers 0.012.
No byte arrived twice, and queues dropped 0.2%, so all the rest is repair and receipts. Each way to send less costs somebody time:

| Each by itself | Wire / payload | Its price |
|---|---|---|
| Half of a long flight's tail is repaired | 1.769 | A segment takes 5% longer |
| None of it | 1.760 | Segments and pages take 11% longer |
| A long flight's blocks may fail 15% of the time, not 5 | 1.768 | Segments and pages take 8% longer |
| 30% of the time | 1.776 | 14 to 18% longer |
| A short flight may fail 0.2% of the time, not 0.07 | 1.765 | The main job's p99.9 [rises by a third](the-slowest-fetches.md#how-rarely-a-short-flight-may-fail) |
| A tenth less repair for calls | 1.768 | 0.35% of a call is late, for 0.24 |
| A fifth less | 1.760 | 0.48% is late |

The aim needs at least two of the dearest of these, for 1.4% of the bytes. None was kept.

One real swarm of 800 sessions gave 1.87, by the middlebox's count over 80 s. It drew a fifth less payload than the design's mean with all of its calls, and it has the carriers' pings and validation, which the model lacks.

## Encoding

Eight repairs at a time, through the library's matrix code, cost 0.38, 0.55 and 0.73 µs each in blocks of 9, 32 and 64.
One at a time they cost 0.60, 1.6 and 4.1 (`go test ./internal/session/repair -bench .`, on a busy machine).

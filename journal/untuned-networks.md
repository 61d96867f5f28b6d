# Networks that nobody tuned to

## How they were found

The job `browse` ran on 100 networks drawn at random: 8 to 50 Mbit/s down and a half to a twentieth of that up, 20 to 500 ms, queues of 20 ms to 1 s, 0 to 30% loss,
and for some bursts, fades, jitter, reordering or relays at unlike distances. Each fetch p99 was divided by two round trips and 30 ms. Half were within 1.75 times that.
Of the worst twenty, fourteen had jitter of 20 ms or more, seven had fades of 50 ms, and ten an uplink of about 1 Mbit/s. Reordering and uneven routes by themselves cost under 3%.

Figures are from `lab model`. "Random" is the geometric mean over those networks (`browse`, four runs of 12 s each) or over 60 of them (`main`, 25 s).

## Jitter ended the start

The controller's tolerance allows for jitter, but the estimate of it began at zero and could only double with every few samples. A light sender needed four seconds for that,
and by then jitter had passed for a queue, at a tenth of the link's rate. Growth after a cut was a quarter a round at most.

| | Random `browse` with jitter: fetch p99, page p95 | Random `main` with jitter: download, Mbit/s |
|---|---|---|
| Before | 0.749, 2.99 s | 8.1 |
| A young estimate believes steps down at once, since a growing queue takes none | 0.683, 2.67 | 9.4 |
| Also growth of 0.7 a round, once the rate is 1.6 times that of the last cut | 0.673, 2.64 | 9.6 |

The faster growth first applied after a policer too. That is noticed a hundred packets late, and one of 128 kbit/s was offered 2.06 times what it passed, for 1.88. It now follows only a queue.

## A slow uplink

Traces showed two faults. After a flood the background loss was set to zero, for a dip to correct. But a cut for delay could end the dip first, and the
sender then found false policers for nine seconds, at a third of the link's rate. And a sender of short bursts raises its rate to twice the link's before it meets a queue, so budgets
for repair that were shares of that rate filled the link.

`browse` on eight uplinks of 400 kbit/s to 1 Mbit/s, twelve runs of 40 s each:

| Each by itself | Fetch p99, geometric mean, s | On `lossy` with 700 kbit/s up and 40 ms: p50, p99 |
|---|---|---|
| Before | 2.41 | 0.25, 11.2 |
| The dip's first packets teach the background (kept) | 1.54 | 0.22, 2.3 |
| Budgets are shares of the rate at the last cut (kept) | 1.93 | 0.23, 14.0 |
| A tolerance of 0.55 of the buffer's depth at most | 2.48 | 0.25, 11.2 |
| The two that were kept, together | 1.38 | 0.20, 0.98 |

Giving repair 45% of the rate in place of 30 raised every median. With 500 kbit/s up at 30% loss the job needs two thirds of the link before any repair, and its p99 is still 4.4 s.

## Fades

A fade takes a flight and all the repairs beside it. So on a link that fades, a short flight is followed by whole flights' worth of repair, 30 ms later and then at
growing intervals, until a receipt ends the block.

| Fetch p99, s (download, Mbit/s) | 30% in 50 ms | The same at 300 ms | 30% in 20 ms | 3% in 50 ms | An occasional fetch, 30% in 50 ms |
|---|---|---|---|---|---|
| Before | 1.10 (5.3) | 2.69 (5.0) | 0.69 (6.6) | 0.44 (13.1) | 1.05 |
| Copies at intervals | 1.20 (5.0) | 1.97 (4.7) | 0.65 (6.1) | 0.43 (12.4) | 0.92 |
| Fades are told by packets that leave within 3 ms of a lost one | 1.07 (5.1) | 4.31 (4.5) | 0.64 (6.2) | 0.41 (12.1) | 0.82 |
| A quicker way out of a false brake | 0.99 (4.8) | 2.19 (4.8) | 0.66 (6.2) | 0.41 (12.1) | 0.81 |
| Long flights give up their repair first | 0.92 (4.9) | 1.99 (4.8) | 0.58 (6.3) | 0.41 (12.1) | 0.81 |

These are six to ten runs of 40 s, and one run can set a p99. The 4.31 was such a run, and showed a fault: a fade of half a second applied the brake, and easing out of it took three more seconds.
A packet that meets no queue now earns twelve times its size, where it earned three.

The price is 5 to 8% of a download on such links, and bursts of eight packets pass for fades (0.49 to 0.57 s). Half a flight twice as often, a first gap of 20 ms, and fewer copies were
no better. We had expected about 0.6 s. What is left is a session's first fetches, before it has seen a fade, and a busy session's budget for repair, of which a call takes a sixth.

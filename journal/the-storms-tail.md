# What makes up the storm's slowest fetches

## The problem

In [the storm](figures-of-earlier-builds.md#the-fleet), fetch p99 over all users was about 315 ms through the faults, and 1.0 to 1.3 s while they arrive. We wanted 300 ms and 0.7 s.

## Through the faults

A fetch takes 230 ms, or 350 and more if anything costs it a round trip. So the p99 sits on a step, and what counts is the share over 300 ms. Each fetch was matched with its client's events.
These are shares of all 6,402 fetches, in one run of 3,000 sessions each, so a difference of 0.05 is three fetches.

| Over 300 ms, % | Without the first two changes below | With them |
|---|---|---|
| Its exit was killed | 0.36 | 0.33 |
| Another exit was killed within that second | 0.28 | 0.20 |
| A carrier was abandoned soon after | 0.23 | 0.17 |
| None of those | 0.30 | 0.27 |
| **Fetch p99** | **331 ms** | **296 ms** |

The kill alone takes over half of the 1%. Three things were changed.

**One lost heartbeat no longer counts against a proven path.** At 30% loss every other heartbeat goes unanswered. The path then ranked below one on trial, which may be about to freeze,
and if it was the only one, new streams were held back in case the exit had died. It now takes four questions there, and still one on a clean link. For a client with one carrier, in the model,
fetches over 300 ms fell from 3.4% to 1.15%. A fetch just after a path has died is no slower.

**Short flights get more repair on an idle link.** [The risk of 0.07%](the-slowest-fetches.md) was chosen beside a download, where repair takes the download's room. Most users have none.
These are from `lab model --job visit-after-idle --for 90s --seeds 800 --pool lossy`:

| Risk for each flight | Fetches over 300 ms, % | Wire bytes for each of payload |
|---|---|---|
| 0.07% | 0.18 | 2.46 |
| 0.01% | 0.12 | 2.58 |
| 0.002% | 0.06 | 2.67 |
| **0.003%, on an idle link and for flights over 256 bytes** (kept) | 0.06 | 2.62 |

That costs a light user 7% more data, so it applies only above 10% loss, and not with the data saver.

**A user who has paused fails over at once.** Idle sessions wait up to 4 s after a kill, to let busy ones go first, and 12 s of reading made a session idle. In a small simulated storm, three of the seven slow fetches
that waited for a failover began over a second after the kill. It now takes a pause of 30 s. We did not measure this apart.

## The slowest in a thousand

Fetch p99.9 through the faults was 1.6 to 1.8 s, where 14d9d8e often had 0.6 to 1.0. We guessed at a slower failover. So aaaa25d8 and 14d9d8e ran the storm of 3,000 sessions alternately on 32 cores,
and each fetch was again matched with its client's events. Cells read **aaaa25d8 / 14d9d8e**. In both runs of the last seed the host withheld about 30% of the CPU, and the lab called ours invalid.

| | Seed 8901 | 8902 | 8903 |
|---|---|---|---|
| Fetches from 50 s on | 6,131 | 6,538 | 6,155 |
| p99, ms | 327 / 354 | 308 / 341 | 583 / 399 |
| p99.9, s | failed / 1.7 | 24.3 / 0.6 | 5.5 / 1.0 |
| Failed | 8 / 4 | 3 / 0 | 6 / 3 |
| The killed exit's sessions work again, p50, ms | 607 / 517 | 577 / 502 | 664 / 664 |
| The same at p99 | 733 / 670 | 763 / 601 | 3,785 / 834 |
| Streams that the kill reset, before or after their answer | 10 / 9 | 4 / 2 | 9 / 9 |
| Streams that ended after over 1 s: in a failover | 0 / 0 | 1 / 0 | 4 / 2 |
| Beside an abandoned carrier | 1 / 2 | 0 / 0 | 0 / 0 |
| In a client's first 5 s | 0 / 4 | 2 / 0 | 7 / 3 |
| Others | 0 / 0 | 22 / 0 | 26 / 0 |

The guess was wrong. A failover is about 0.1 s slower, which takes hardly any fetch past a second. The p99.9 of such a run is its seventh slowest fetch, so a few events decide it:

- **The kill.** A fetch that is under way at the killed exit is reset, as P3 allows, and counts as infinitely slow. With 8901 those alone filled the seven places, and only one other fetch took over a second.
- **Newcomers.** Sessions come and go throughout, and one whose first relay freezes takes [about 1.7 s](#while-they-arrive). That is the usual p99.9 when the kill leaves a few places.
- **One client that is out of dials.** With 8902, a newcomer's first relay froze and its next two had just been blocked. It waited 26 s for its fourth dial. All 22 "others" are its fetches. [The next section](#sessions-that-lose-every-carrier) has that wait.

Two things are not explained. The kill resets about as many streams in both builds, but more fetches failed in ours in every pair.
And when the machine was starved, ours had 26 slow fetches with no fault of their own, most of them 3 to 9 s after the kill, where 14d9d8e had none.

## Sessions that lose every carrier

In [the whole fleet](the-whole-fleet.md), 14 of 862 such sessions were not back in a minute, and one of 39 was not back in the storm of 4,500. It is no new fault: 14d9d8e had one of 12 in the runs above.

We simulated 200 clients on `hostile` with 40 relays, of which each account has 12. A tenth of the clients arrived late. At 89 s the four busiest relays were blocked for a minute, and each client that had lost every carrier made one request.
There were 1,283 of those in about 160 seeds. Half were answered within 2.3 s, and 2.2% not in a minute, beside the real 1.6%.

| The client | Sessions | Over 10 s | Over 60 s |
|---|---|---|---|
| Is under a minute old | 203 | 98 | 4 |
| Is older, and at most one of its relays still works | 579 | 63 | 24 |
| Is older, and two or more do | 501 | 3 | 0 |

A relay counted as working if it was not blocked and had over four carriers. Nearly all of the 164 slow ones waited for the dial limit:

| Dials in the minute before the longest wait | Sessions | Why | Test |
|---|---|---|---|
| Six | 99 | It had spent them on relays that freeze, in search of a spare. With few good relays, that search fills the second minute too. | `TestALoneNewcomerOnHostileNeverStandsForLong`, `TestAClientWithFewGoodRelaysKeepsADialForTheirLoss` |
| Three to five | 61 | In those that we read, a dial went unanswered. That looks like a dead link, so the last place is kept for [the dial that is promised](budget.md) 30 s later. | `TestAYoungClientGetsPastOneMoreBlockedRelay` |
| No wait was over 8 s | 4 | | |

After that wait, a client whose good relays are nearly all blocked has only those that freeze, and that is what takes it past a minute. The real runs' histories are gone, so we infer this for them. The three long waits in the six real storms above were all of the second kind.
So small a fleet has less advice on which relays freeze, and probably overstates the first.

We tried [a reserve](dial-gate.md#the-reserve) again, beside a lone trusted carrier. It helps in the storm, and hurts a client with no fleet to learn from.

| Dials kept | Sessions over 10 s, in 34 simulated storms | `lab scorecard newcomer --seed 7001 --seeds 100`: fetch p99 | Its clients with a p99 over 2 s |
|---|---|---|---|
| **None** (kept) | 26 of 208 | 1.7 s | 13 |
| One | 11 of 231 | not run | not run |
| Two | 7 of 223 | 3.2 s | 23 |

The last is on the branch `reserve-beside-a-lone-carrier`. It has not run on real processes, so we changed nothing. A reserve that applies only once the fleet has given advice might have both gains, and was not built.

## While they arrive

Every slow fetch was a client's first few seconds. Half of the relays freeze, and the first dial is blind. These are typical times for such a client, from 300 real ones:

| Until the second dial | Its handshake | The join | The fetch | In all |
|---|---|---|---|---|
| 1.08 s | 0.24 s | 0.11 s | 0.27 s | 1.70 s |

By [the earlier arithmetic](first-seconds.md#the-floor) that gives a p99 of about 0.9 s. The target needs 1.5 s in all, which is what these steps take with no loss at all.

The rest is second dials that froze too, which were a fifth of the fetches over 0.7 s. In most of those that we read, the first carrier had frozen before the exit's advice came.
A smaller handshake would help there. Nothing in the session would, and nothing was changed.

A start from the last session's rate was not built either. These clients have had no session, and a fetch in a working carrier's first seconds takes only 5 to 15 ms longer than later ones.

## On `field`

We read the slowest of 600 modelled visitors. Most were beside a BBR download, or on a weak link in a bad spell: one had 130 kbit/s for ten seconds, at which a fetch's own bytes take 0.8 s.
With no neighbours their p99 was 1.27 s. Five ways of hurrying short flights each left it between 1.26 and 1.34 s: a larger window, a higher least rate, a rate from uneven trains, no slowing behind a queue, and cheaper answers.

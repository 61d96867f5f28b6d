# Relays gather what is known of them, and a jury keeps liars from deciding it

**The problem.** In a surge on a network that freezes half of the relays, every client found out alone which
ones. It spent 49 to 51% of its dials on that, so some ran out of dials with no working carrier, and they were the
slowest 1%. Their neighbours knew the answer seconds earlier.

## The measure came first

The swarm dropped any fetch that was unfinished when its visit ended, and its baseline left out sessions that came
or went. Both removed just the slowest. Now a fetch gets 5 s past its visit and is otherwise a failure. The old
product under the mended measure is the first row of the last table. Two faults of the lab then showed:

- The fetches of the last half second measured 4,500 clients closing at once (p99 851 ms with them, 362 without).
  The last visitors now stay until those have ended.
- Three worker processes ran at 85% of their cores, so a burst of redials delayed sessions that it had not touched.
  A lone machine now gets as many workers as it has cores for.

## Where the evidence meets

| Option | Why not |
|---|---|
| Each exit counts its own clients | With 60 exits each learns 60 times more slowly. |
| Exits gossip mergeable sketches | 400 relays, 10,000 networks and two kinds are 8 million cells of 200 bytes or more. A visit to each peer takes 15 s at four a second. |
| One exit owns each network | The state is lost with the exit, and a seized one speaks for whole networks. |
| **Each relay counts for itself** | Chosen. |

These were weighed on paper, and only the last was built. A relay already has a trunk to every exit, so all reports
on it meet there in one hop and its verdicts reach every exit in another. Only verdicts travel, five bytes a network.
It sees addresses and bytes, so it can check what clients say. It can lie only about itself, and it is the one that
must know when to move. At full size a relay holds 16 MB and an exit 40 MB, a review takes 0.5 ms and advising a
client 3 µs (`BenchmarkFullSize`). Reviewing every network each time took up to 14 ms, with packets waiting.

## What a relay believes

A success counts only if the client claims it and the relay heard the carrier after 20 KB. A block counts only
while the relay hears fewer than a quarter as many accounts from that network as complain. A burn is a block
that has cost a third of its users. Each of these was wrong at first:

| Fault | How it showed | Cure |
|---|---|---|
| A refuted complaint was wiped. Clients give up in 2.3 s and silence counts from 3 s, so the first ones always were. | A lone client's burn was missed in 4 runs of 6. | Complaints live 4 s at least. |
| A burn waited for both kinds of carrier to be silent. | One idle tls carrier put off 2 moves of 8 to 29 s. With none, a block of all UDP would have moved every relay. | A complaint says whether the same kind works through another relay. |
| Complaints alone could outnumber those heard. | A test's seized exit burned a healthy relay. | Only carriers that are really silent count as lost. |
| A probe's filler counted as carried when it was asked for. | 13 of 50 freezing relays moved in a surge. | It counts once the client is heard half a second later. |
| Votes named no address. | A relay that had just moved called itself blocked. | They do. |

## Liars

The first design counted distinct accounts, weighed a success as four complaints, and passed its unit tests with a
tenth of the accounts lying. I took that for proof. In a real swarm (`--liars 0.1`, 2,000 sessions, the old dialer)
wasted dials rose from 4.9% to 25%. With `--spared-liars`, whom the censor lets through so that they can show
successes, they rose to 77% and a fifth of the fetches failed: far worse than no advice. The unit tests had a
settled relay with hundreds of honest users. In a cold fleet an honest account has tried one relay, and a liar speaks
of twelve at once, so a tenth of the accounts are a majority. Rationing votes cannot help, since each exit would
need to know what the others had allowed.

So each account is a *juror* of one relay, the first in its keyed ranking. It cannot choose which, and an unadvised
client dials that one first, which costs nothing. Liars are then a tenth of every jury, with no state anywhere.
This is the share of dials wasted in the model of `surge_test.go`: 4,500 clients in one run, and after the stroke
the mean of five runs with 300.

| Rule | No liars | Say "froze" | Say "unreachable" | Spared, "froze" | Spared, "unreachable" |
|---|---|---|---|---|---|
| every account alike | 2.0 / 2.3 | 9.5 / 8.1 | 6.2 / 6.7 | 39 / 34 | 39 / 33 |
| and "works" needs two to one | 2.0 / 2.3 | 9.6 / 11 | 6.5 / 9.3 | 37 / 39 | 36 / 36 |
| a juror weighs 12 more | 2.0 / 2.3 | 2.9 / 3.8 | 2.4 / 3.6 | 9.7 / 19 | 6.0 / 17 |
| 36 more | 2.0 / 2.3 | 2.6 / 4.0 | 2.4 / 3.6 | 8.9 / 20 | 5.3 / 18 |
| and a juror's overdue test is a doubt | 2.0 / 2.3 | 2.6 / 4.0 | 2.4 / 3.6 | 5.9 / 17 | 4.3 / 16 |
| and "works" needs two to one (chosen) | 2.0 / 2.3 | 2.7 / 4.3 | 2.4 / 3.9 | 5.4 / 14 | 4.2 / 13 |

That model's tests took 1 s, and real ones take 1 to 3. In a real swarm of 3,000, a tenth lying still raised the
waste after a session began from 1.1% to 7.4%, nearly all in the first 5 s: lies arrive at once, so good relays looked
worse than untried ones. Calling a test overdue at 2.5 s and not 1.5 s, and counting jurors who are still testing in a
relay's favour, made it 2.0%, and 6.0% with spared liars. In those four runs p99 was 240 to 266 ms and no fetch failed.
The rules with no jury are in 7d382de, and the first jury in 55bd228.

The plan had also been to skip validating a relay that the fleet vouches for. Then a false "works" meets no honest
evidence until a user's request freezes. A client now uses such a carrier at once and validates it anyway, unless
nothing on its list is doubtful.

A relay that lies about itself is doubted by an exit once four of its clients contradict it, and four to one. That
and a relay that mislabels a client's network have unit tests only. A seized exit can skew the advice, though not
cause a move.

## Lists

With half of 400 relays freezing, this many accounts are short of good ones, and ten hostile accounts learn this many:

| Longest list | At most 2 good | Under 6 good | Relays known to ten accounts |
|---|---|---|---|
| 12 | 1.8% | 39% | 26% |
| 16 | 0.18% | 10% | 34% |
| **18** | 0.05% | 4.4% | 37% |
| 24 | under 0.01% | 0.26% | 46% |

A rate of substitutes a day would need state that all exits share, and would reveal the whole fleet in time. The end
of a fixed ranking needs none: an account learns 18 relays at most, in a day or a year, on any number of networks.
It also learns their new addresses when they move.

Half is the easy case. In the large runs most failed fetches were on providers where 30% of the relays work, and fewer after a burn. By the binomial law:

| Accounts with at most one good relay; with none | 30% work | 20% work |
|---|---|---|
| 18 | 1.4%; 0.16% | 9.9%; 1.8% |
| **24, but beyond 18 only while under three work** | 0.12%; 0.02% | 3.3%; 0.47% |

So the most that an account can learn is now 24. A censor gets the last six only by keeping sixteen of the first eighteen from working, as their relays
themselves testify. Where half of the relays work, one account in 1,500 gets any of them. A deeper ranking that listed only the relays that work would serve
the rest too, but each burn would then buy its informer another good address.

The longer list alone did little, because it came as a note of 3 KB through carriers that froze first. Half of the clients that never found a relay never got it.
So a Welcome now names up to two substitutes, when under two of the first twelve are known to work. This is one run each of a cold fleet of 800 sessions at 60 relays, of which 15% work:

| | Clients with no good carrier in their first 30 to 50 s | Failed fetches of 4,200 |
|---|---|---|
| 18 relays, and the old handshake | 37 | 74 |
| 24 | 26 | 176 |
| **24, and substitutes in the Welcome** | 21 | 41 |

The failures hang on a few busy users, so the first column says more. About five accounts have no good relay at all. We did not trace the others.

## What each part gains by itself

Each cell has seeds 21, 22 and 23 of 1,500 sessions arriving in 30 s at 40 relays, with `--traffic 0.2 --fetch-gap 2s`,
on virtual machines of 8 cores. A part was turned off at the exit, in `advise`. *Wasted* is the dials after a session
began that went to a relay that freezes. Several of these machines were starved of CPU during the ramp, so their
waits say little and only counts are given.

| Advice has | Wasted, % | Fetches that failed in the first 50 s | Busiest relay's carriers against the mean |
|---|---|---|---|
| nothing | 49, 50, 49 | 18, 44, 77 | 1.13, 1.16, 1.17 |
| only substitutes | 48, 48, 48 | 26, 22, 2 | 1.19, 1.17, 1.20 |
| only weights | 49, 50, 48 | 22, 33, 25 | 1.08, 1.10, 1.08 |
| only verdicts | 1.8, 1.8, 1.3 | 0, 12 (starved), 0 | 1.12, 1.13, 1.12 |
| all three | 1.3, 1.5, 1.5 | none | 1.06, 1.05, 1.07 |
| all, and a tenth lie | 2.9, 4.1, 2.2 | 1, 1, 0 | 1.04, 1.05, 1.09 |
| the same with no jury | 7.4, 6.7, 6.1 | none | 1.34, 1.26, 1.26 |

Verdicts are nearly the whole gain. Substitutes are worth little without them, since a client cannot tell them from the
rest, and little with them where half of the relays work. Weights matter where providers differ. With
`providers=4,provider.2.block=20%,provider.3.block-udp=true,provider.4.freeze=70%` the busiest relay had 2.02, 1.51 and
1.66 times the mean carriers without weights, and 1.42, 1.23 and 1.35 with them.

The busiest relay was said to carry several times the mean. Most of that was the mean, which counted the relays that
freeze: among those that work the old product had 1.4 to 1.5 times.

A lone client gets its own reports back and no more. One account condemns nothing, so its advice is "unknown" or
what it has seen for itself, and its dials are those of a client with no advice.

## The surge

    larchway lab swarm storm --sessions 4500 --relays 40 --exits 3 --exit-cores 3 --traffic 1.15 --fetch-gap 5s \
        --ramp 20s --settle 30s --quiet 16s --watch 40s --profile hostile,burn-every=0,penalty=2m --seed 21

Each cell has seeds 21, 22 and 23, on a virtual machine of 32 AMD EPYC cores. The waits are of the baseline, from 50 to
66 s, with about 2,000 fetches. The first two rows had no storm after it, and the first three had three workers.

| Build | Fetch p99, ms | p99.9, ms | Failed | Dials after the first to a relay that freezes, % |
|---|---|---|---|---|
| d55d350 | 16,181; 433; 10,238 | failed in each | 17, 9, 18 | 50, 49, 51 |
| its dialer, ordered by advice | 362, 523, 373 | 1,868; 1,625; 1,028 | none | 3.1, 4.4, 3.6 |
| the new dialer | 1,759 (a contended host), 255, 296 | 18,974; 1,345; 538 | none | 8.8, 4.9, 4.9 |
| with all that is above | 260, 250, 253 | 3,326; 794; 399 | none | 2.3, 2.2, 2.2 |

In the last row, sessions that kept a carrier through a burn worked again in 331 to 577 ms at p99, and the 18 that lost
all in 3.5 s at most. Calls were 99.6% on time over the whole run. The busiest working relay had 1.16 to 1.31 times the mean.

Settled for 150 s, one run of 3,000 sessions at `--traffic 0.6` on 16 cores of a busy machine had a p99 of 282 ms and a
p99.9 of 403 ms. Through its burns those that kept a carrier worked again in 351 and 403 ms at p99.

In the third row's two calm runs, sessions that a burn had not touched had a p99 of 0.6 to 2.7 s after it, and in the last 0.25 to 0.38 s.
Three changes of this work lie between, among many others, and were not measured apart: more workers; notes that leave
in batches, where a burn had woken nearly every session at once and sent a third of them a new list; and clients
checking the signatures of only those relays that are news.

**Who is left in the tail.** Every baseline fetch over a second that we traced was made in a client's first two seconds.
Its first dial cannot be advised, meets a freeze half of the time, and the second may not leave for a second more. So over
the first 50 s, when everybody is new, p99 is still 1.7 to 1.8 s (d55d350: 9 to 25 s), and two or three unlucky newcomers
decide p99.9. Two thirds of the wasted dials are likewise made before any exit has answered.

With the four providers above, one run of 3,000 sessions had a p99 of 255 ms and no failure. Its busiest relay had 2.14
times the mean traffic with 1.42 times the carriers. Some relays there work for one provider and some for all, a client
that takes four of its six good ones has little choice, and no weight can tell which newcomer will be a heavy user.

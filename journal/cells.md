# Cells: an address is a test of the accounts that know it

**The problem.** An account knows twelve relays for good. On real processes, 100 informers made 97% of fetches fail ([Relays that move](relays-that-move.md#informers)). A provider with 1.5 million
users must expect a thousand. The goal was 99% of honest accounts served in days 61 to 90, and 70% by day 7, with 1,600 addresses and 400 new ones a day.

## What others do

I read the abstract of TorBricks, and the openings of a reading group's summaries of Salmon and Lox. I did not have the full papers.

| | Idea | Taken |
|---|---|---|
| Salmon | Each block raises the suspicion of all who knew the server. Trust comes with time, and trusted users are kept from new ones | Both. Its bans were not, since honest users share the blame |
| Lox | Levels of trust and invitations, under credentials that hide who invited whom | Nothing. Exits know accounts anyway, and a shop has no invitations |
| TorBricks | O(t log n) bridges serve everyone against t informers, after O(log t) rounds | The yardstick |

## Designs

Commit 78630b5e, which is [no longer in the history](commits-that-are-gone.md), had the first five, chosen by the environment. Each figure is the share of honest accounts served in days 61 to 90, for seed 1, at the full size.

| Design | At once | Addresses until 99% | Sleeps | Enrols 100 a day | 10,000 accounts |
|---|---|---|---|---|---|
| No blame: a burned cell's accounts are only regrouped (`BLAME=0`) | 60.7 | | 97.4 | 49.5 | 13.0 |
| Risk scores, and no merging (`REUSE=0`) | 73.0 | | 80.5 | 61.0 | 27.6 |
| Scores, and a merge gives its address up (`CLOSE=1`) | 99.99 | 10,426 | 99.8 | 93.0 | 69.6 |
| Scores, and a merge frees its address for the next test | 99.99 | 6,410 | 99.7 | 95.6 | 80.2 |
| The same with one expected informer a cell, which about halves a burned one (`MASS=1`) | 99.99 | 8,010 | 99.5 | 93.3 | 65.1 |
| **The fourth, with the two changes under "Censors that wait"** | 99.99 | 6,410 | 99.8 | 96.0 | 80.8 |

An earlier model in Python, which is not in the repository, halved ranges of a hash. It served 100, 99.7, 89.6 and 56.7 in those columns. Ranges need almost no state, but cannot pool the cleared parts of different cells.
Scores take about 50 bytes an account.

**Only a burn costs money.** An address that has lasted is known to no active informer, so it is as good as new. Its accounts join another cell that has lasted, and it tests the next group. It also stays open, so a client that has
missed the merge is not stranded. That alone saves 39% of the addresses. Its cost is that a sleeper collects addresses. The censor `hoard` does so until day 61; 99% are served again nine days later.

**The bound.** Each address is one test. Serving a share s against t informers takes at least t × max(e·s, log2(1/(1−s))) tests, which is 6.6 t for 99%.

| | Tests that 99% need | Addresses held and bought until then |
|---|---|---|
| 1,000 informers | 6,640 | 1,600 + 6,410 |
| The same, and half of all addresses freeze | 13,280 addresses, if each is used once | 1,600 + 24,027 |
| 10,000 | 66,400 | 3,200 + 68,691 |

I first took that for a bound on purchases. Since an address can serve several tests it is not, though we do not beat it. The row with freezes is the furthest off, and I did not find out why.

## Tuning

These were run at an eighth of the size, one change at a time.

| Constant | Tried | Result |
|---|---|---|
| Informers expected in a new cell | 0.35, 0.7, 1 | Against 10,000: 82, 75 and 65%. Against `patient`: 89, 93 and 97%. The runs at 1 had other values of the next two. 0.4 was chosen |
| Accounts that it is worth cutting off once, to serve one | 1, 10, 100 | Against sleepers: 96.5 (at the full size), 99.4 and 99.8%. At 100, `keep-one` leaves only 56% on day 7. 30 was chosen |
| Worth of a second address | 0.05, 0.01 | The lower serves more against `patient`, which waits for one |

My first guess for the second was 1. Tens of thousands of accounts then waited for ever with nine tenths of the budget unspent, since no merge looked worth one small group. A group that is served stays served for many days.

One address for each account serves 98.1% against sleepers, since each that wakes cuts off a whole cell. Four serve 80% on day 7 where two serve 87%, and 25% for 43% if half of the addresses freeze. So two is the default, and sessions under attack have two carriers.
With 100 new addresses a day, 64% are served on day 7 and 99.6% in the last month.

## Censors that wait

A censor that both enrols and sleeps passed its probation, got among the older accounts, and left 86.8% of all served and 95.2% of the older.

| Change, at an eighth of the size | All | Older |
|---|---|---|
| Newer accounts share no cell with older ones for 120 probations | 88.8 | 98.9 |
| And an old risk fades with the time that the account lasted | 90.5 | 99.4 |
| And a probation divides doubt by 5 and not 9 | 90.6 | 99.3 |

The last took `patient` from 94.9% to 98.6%. The 120 is longer than the simulation, so no run shows what a censor does that sleeps through it. It is then one of the older accounts' sleepers.

## What the simulation leaves out

It is told of every burn and freeze, a mirror reaches everyone, and no relay fails. It has no accounts that are [asked to try an address](giving-out-cells.md), and so learn it. The censor blocks single addresses and not ranges.
I wrote both the censors and the design, and tuned the one on the others.

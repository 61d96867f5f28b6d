# Time without a carrier

## The problem

The fetch p99 of [`people`](people.md) was infinite, since 4% of fetches failed. A user makes fetches for 150 s, so each second that everybody spends without a carrier is 0.67% of all fetches.
A real run of ten users takes three minutes on four cores, and one user in twenty has a long outage. We needed thousands.

## The measure

`lab outages` plays the bench's groups in the simulator. Its relays had never kept a tally, so simulated clients got no advice. They now can, and the timelines look like those of real groups: a client's second dial goes where an earlier user's carrier has lasted.
Every 100 ms it asks the middlebox whether any of a client's flows passes, and charges the time to the fetches that wait.

These are percentages of all fetches, before (100 groups) and after (50 groups).

| The client had no carrier, and | Over 2 s | Over 5 s | Failed |
|---|---|---|---|
| UDP had been blocked | 2.20, 0.16 | 2.16, 0.08 | 1.96, 0.004 |
| its relays had been burned | 0.25, 0.05 | 0.15, 0.02 | 0.01, 0 |
| none had lasted yet | 1.07, 0.58 | 0.39, 0.16 | 0, 0 |

The first runs gave every user a fetch at the very start, which by itself adds about 0.33 to the last row's first figure. So that row has gained much less than it seems to.

## What was changed

- [A client that loses UDP](bugs/dials-after-udp-is-lost.md) turns to TCP and its own relays. That is the first row.
- A client with no UDP was told nothing of a relay that only quic had tried, and half of the users are such. It now prefers a relay that works by any kind, and still tests it.
  With the next change, that took the second row from 0.29 to 0.04.
- Where flows freeze, it tries UDP again only once two carriers are trusted. It used to do so beside two that had both just frozen, with the dial that it needed most.
  A new fleet has not found a freeze by then, so the same holds while the fleet vouches for a relay that is free. After the table above, that took its second row to 0.03 and 0.003, and left no failed fetch.
- A tls carrier was blamed only after a minute of silence, so the fleet went on vouching for a burned relay over TCP. It is now blamed after 5.4 s if the fleet has found its address blocked by any kind, and clients avoid such an address.

## What was tried and not kept

These have 50 groups each.

| Option | Over 2 s, by the start | Over 2 s, by any cause | Failed |
|---|---|---|---|
| As kept | 0.58 | 1.70 | 0.004 |
| The second dial at 1.05 s and not 1.3 | 0.58 | 1.71 | 0.004 |
| No new try of UDP before two trusted carriers, even where nothing is known to freeze | 0.56 | 1.68 | 0 |
| That, and a newcomer dials tls first | 0.35 | 1.71 | 0.16 |

The second row changed nothing, because the gate keeps a second from the first dial's repeat at 0.3 s, which a censor may be the first to see.

The last is the commit "Have a newcomer dial tls first". Half of the users have no UDP, so we expected it to win. Their share of slow fetches fell from 1.31 to 0.93.
But that of users with UDP rose from 0.02 to 0.22, and their p99 from 0.58 to 1.10 s. They also start with fewer dials in hand and fewer carriers over UDP, which is where the failures came from.
It would be worth another try on a network that is known to have no UDP.

## On seeds that were not used for tuning

The last build did worse on 100 groups from seed 1001 than on the 50 that we had traced. In the order of the first table, 0.22, 0.05 and 0.56% of fetches took over 2 s, and 0.17, 0.03 and 0.14% over 5 s. All the failures, 0.054%, followed a loss of UDP.

With three relays in four freezing and a burn every minute, 20 groups from seed 5001 failed 3.7% of fetches before and 0.46% after.

## With real packets

`lab bench 'people; 40s: set block-udp=true' --users 6 --for 110s` blocks UDP at the moment of the first burn. The four users who had UDP used to fail 31% of their fetches. In one run after the changes they failed none.
Two were back 2.2 and 4.8 s after the block. The other two spent the one dial of their first minute on the relay that had just been burned, and waited 23 s.

A user behind a TCP proxy failed 97% of fetches in that run, and 91% in one before the changes. Its carriers were neither frozen nor burned, so that has another cause.

## What is left

The start. A newcomer with no UDP dials tls at 1.3 s, half of those carriers freeze, and the next dial is at 2.5 s. A lost SYN adds a second. With dials a second apart, only knowledge from before the first dial would shorten that.
A link could carry it, but not in this bench, whose links are older than anything that its fleet knows. That is not built.

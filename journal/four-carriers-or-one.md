# Four carriers, or one that resumes

## The problem

A session that can resume needs only one carrier. Spares cost dials, keep-alives,
40 KB each to prove, and more flows for a censor to see. Snowflake tried striping
and did not ship it.

## Measured

The core takes any number of paths, so both designs are one program:
`larchway lab model --seeds 3 --paths N`. In the model a dead carrier is replaced
2 s after it is abandoned, by the next relay, and no dial limit applies. That
flatters the single carrier.

| Network | Carriers | Fetch p99, ms | Call on time | Download, Mbit/s | Longest stall, s |
|---|---|---|---|---|---|
| lossy | 1 | 272–300 | 99.9% | 8.5–9.0 | 0.42–0.45 |
| lossy | 4 | 276–280 | 99.9% | 8.4–8.8 | 0.42–0.43 |
| hostile | 1 | 11,339–12,530 | 78–82% | 5.8–6.8 | 12.7–12.9 |
| hostile | 4 | 270–282 | 99.8–99.9% | 8.4–8.7 | 0.42–0.50 |

Against loss alone the spares buy nothing, as Snowflake found. Against burns they
are the whole result: half of the replacements freeze, and a single carrier finds
that out with the user's traffic.

## Spares in use, not in reserve

The first plan was one best carrier and three idle spares. But a burn then loses
everything for the 0.3 s that it takes to bench a path, about 1% of the time, and
that is the p99. Sending each block's symbols in turn over all the quick proven
paths turns a burn into a moment of heavier loss, which repair mostly hides. It
also probes the spares for free, and adds up relays that are capped.

## Proven is not the same as useful

Data kept to proven paths while any delivered. A chaos run then throttled a client's only
proven carrier to 64 kbit/s. It still answered, so it kept all the traffic, and its loss
timer grew with its queue, so nothing was resent on the free carriers that came. Streams
stalled for 5 to 7 s in 2 runs of 12. A path far behind a sibling now gives up its place
and its packets. That gave 20 runs of 20 with no such stall, which is too few to call it gone.

# tls carriers on links that vary: keep a cushion

## The problem and its limit

On recorded LTE with UDP blocked, fetches were three times as quick as VLESS's, but the download had a third of its rate, and pages took 10 to 19 s at p95.
[The governor](tcp-in-user-space.md#the-governor) kept 8 ms of queue. A rise in the rate is of use only to bytes that are already queued, and each fall cut the window.

Our headers take about 5% more of a link than VLESS's, and the browsing is served first. So on a link of 11 Mbit/s, about 93% of VLESS's download is the limit.

## Designs

We tuned on the walk, T-Mobile and Starlink recordings only, with the switches of 4e2a67cc. Each cell is one run of 60 s on a shared machine: fetch p99 in seconds, the call on time, and the download in Mbit/s.

| Design | Walk, no loss | T-Mobile, 2% loss |
|---|---|---|
| VLESS | 2.5; 24%; 6.3 | 9.6; 18%; 6.6 |
| Unchanged | 0.7; 95%; 2.2 | 2.5; 72%; 1.5 |
| Up to 100 ms more of queue where the delay swings, and a session window that makes room for it | 6.0; 28%; 5.4 | 5.4; 22%; 4.4 |
| And no copies while the link is full | 5.8; 34%; 5.2 | 4.8; 23%; 4.2 |
| And small windows bear more of it, and growth is bounded by what was delivered | 1.3; 65%; 5.3 | 2.9; 48%; 5.1 |
| And no dips while the queue empties by itself | 1.2; 62%; 5.5 | 2.9; 44%; 5.3 |
| The same with at most 60 ms | 0.9; 81%; 5.3 | 2.9; 64%; 4.8 |
| The same with at most 30 ms | 0.8; 90%; 4.6 | 3.8; 74%; 3.2 |

We call the added queue the cushion, and chose at most 70 ms. It is a real trade: the download more than doubles, and more of a call is late.

The first try made fetches worse than VLESS's. The carriers for short flights took their sibling's queue for their own, and yielded down to 5 KB. The bulk's window meanwhile overshot to six times the link's.
Leaving out copies saved only about 2% of the bytes.

On a steady link at 30% loss, the bursts of a session's own carriers made the delay swing by 19 ms. A full cushion there raised the download from 4.3 to 5.4 Mbit/s and fetch p99 from 0.75 to 1.1 s (two runs each). So the cushion shrinks with loss.
[Figures](figures-of-earlier-builds.md#where-udp-is-blocked) has all six recordings.

## Beside a neighbour: tried, and taken out

Beside one CUBIC download with 500 ms of queue, the governor yielded until fetch p99 was 14 to 20 s and pages failed. We had it steer by loss once halving its window, or a dip, had left the queue standing (a2b176c8).
On real processes that gave a p99 of 2.6 and 4.5 s beside CUBIC, and 1.3 and 3.7 s beside BBR.

But in the governor's model, four carriers of one session on a link of 1 Mbit/s took each other for neighbours, and their windows grew without end. Allowing it only under 8% loss did not cure that.
Each relay sees one connection, and only the session sees them all. So the session should decide whose queue it is, and tell the relays. That is not built.
`TestGovernorCompetesWithANeighbourUntilItLeaves` is expected to fail.

One part is kept. A round trip includes the queue on the way back, so a client's thin carriers had cut their windows to 3 KB for a queue in front of the download. With under six segments' worth in flight, they no longer do.
With that, and room in the session's window for a longer queue, fetch p99 beside CUBIC is 1.7 and 5.6 s (two runs), and the download about 1 Mbit/s.

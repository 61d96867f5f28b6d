# Throttled flows, or a slow link

## The problem

A network may slow the flows that are open, or all of UDP, and leave new flows alone. The client never recovered from that: its carriers answered, and none was
slower than the others. A dial would show the difference, but links often do become slow, and dials are scarce.

## Asking without a dial

When the rate has stayed under a sixth of its peak for 3 s with a backlog, the client loads one carrier with large pongs, at three times the rate that is left.

| What is slow | That carrier brings, as a share of the session's rate | Queue |
|---|---|---|
| Each flow | 0.2 to 0.6 | |
| The link | 1 or more | about 110 ms |

A whole share with no queue is taken for a policer of UDP. Unless the link is to blame, the client dials one carrier and loads it too, first quic and then tls. If that
brings half as much again as all the old ones, they are retired. The client cannot see a download's backlog, so the exit sets a bit to say that it has one.

| On `lossy`, 200 seeds | Before | Now | Goal |
|---|---|---|---|
| Open flows slowed to 128 kbit/s: until half the rate is back, median and p90 | never | 13.5, 23 s | 20 s |
| All UDP flows, new ones too | never | 25, 32 s | 20 s |
| The link slows to between 0.3 and 1 Mbit/s: dials a run | 0.36 | 0.04 | 0 |

The load is itself a burden. On a lone carrier throttled to 64 kbit/s, our first version filled the queue, took the result for a standstill, and loaded again every 1.5 s.
Streams starved for over 5 s in about 1.5% of runs of `weather`, and we first put that down to the session's scheduling. A lone carrier with a queue is now compared without a load,
and a load pauses at 400 ms of queue. That halved those stalls. Pausing the new carrier's load too left over a tenth of clients on slowed UDP for good, since TCP at heavy loss stalls as long.

Slowed UDP misses the goal. A quic carrier is compared first, and then TCP must get through its handshake and its slow start at 30% loss.

## Shorter trials, and two at once

A trace of those 25 s had 5 to 8 for noticing, 2.5 for the quic trial, 3 to 4 for a TCP handshake and 3 to 4 for its trial. Only then were the other tls carriers
dialled, and half the link's rate is about all that four of them carry at this loss. A tls trial that stalled also ended the search for good.

| Until half the rate is back: median, p90; 40 seeds | Open flows | All UDP |
|---|---|---|
| Before | 12, 13.5 s | 24.5 s, never |
| A trial ends once it has brought enough, or has a full queue and has not | 10.5, 12.5 s | 21, 26 s |
| **And two tls trials are dialled together** | 10.5, 12.5 s | 19, 22 s |
| Three (60 seeds; two gave 19.5, 23 s in those) | | 19.5, 22.5 s |

The second tls dial is one that success needs anyway. It is wasted only where TCP is slowed as well. Three at first gave a median of 80 s: a block of UDP was
recorded as one miss for each quic carrier retired, and only one was left to retire. It is now recorded outright.

# Overload that feeds itself

## The problem

A fleet of 30,000 sessions saturated its relays' network and [never recovered](fleet-bottlenecks.md). Behind a full
queue every carrier looks frozen, and all that the client does about a freeze is to send more. The session's own probes
are [another page](probing.md); this one is about pings, Hellos and dials.

We put 40 simulated clients, each sending a datagram a second, behind one link. For a minute it shrinks to a fifth of what
they need, and then it returns with a quarter to spare. On a clean link with 3 s of queue:

| For each client | Pings, Hellos and handshake packets a second | Dials a minute | Those packets, 30 to 60 s after the return |
|---|---|---|---|
| Healthy | 0.8 | 0 | |
| Squeezed, at first | 14.5 | 4.9 | 9.8 |
| Squeezed, now | 4.1 | 0.6 | 0.7 |

    go test ./internal/lab/sim -run Overload -v

The last row includes the session's changes too. One loop was plain from the code: only the last 16 pings were
remembered, so at ten a second a pong that took over 1.6 s was discarded, and the client could never learn that it was merely slow.

## Three brakes

**An allowance that needs no diagnosis.** With a short queue, saturation is just heavy loss, and "as many tries as the
measured loss needs" is the loop itself. So questions draw on a token bucket of 80, which an answer refills by two and
time by 2.5 a second. A failover never empties it, and at 30% loss each way the answers pay for everything.

Our first version had one bucket for pings and Hellos. With both exits dead the Hellos emptied it, the pings thinned,
healthy relays seemed mute, and a lost session took over 15 s to report instead of 8. There are now two.

**Repeats wait for the queue**, as the latest pong measured it against the quickest.

**Dials wait** after signs of congestion: late pongs, or carriers that were given up and came back. A new carrier would
share the queue, and its handshake is as large as a hundred probes.

Abandonment still goes by time alone. It costs nothing, so P4 did not have to be traded.

## Two signs that were not

*An empty allowance* seemed a fine sign. But a new client on `hostile` empties it on its first four frozen carriers, and
then put off the one dial that would have found it a spare before the first burn.

*Any return of a carrier* seemed another. All four return after a takeover, so a second takeover within half a minute
found the client "congested", pinging slowly, and took up to 7 s. A return now counts only if the relay was silent too.

## One diagnosis

The pilot had its own signs of congestion and its two buckets, and the session had others, so the two could disagree. The buckets are gone. The pool
tells the session the queue that its pongs have met, and the session's `Congested` is the one verdict. Under it, pings wait for their answers, no carrier is
validated, and dials are put off and spread.

[Validation](validation.md) then opened a new loop. A crowd that had lost its carriers dialled new ones as the queue drained, and each asked for
34 KB, which for forty clients is a minute of that link. We first suspected the pings. With 3 s of queue, over six seeds:

| 30 to 60 s after the link returns | Runs with clients still in trouble | Offered, as a share of the healthy need |
|---|---|---|
| Validate when the queue is gone | 2, with 4 and 26 of 40 | 0.70 to 0.95 |
| Not for two minutes after a queue has failed every carrier (shipped) | 0 | 0.64 to 0.69 |

Retries in a crowd were a timeout apart, shortened by the square of the share that arrives. Shortening them by that share alone took a lossy crowd's pings
from 12.5 a second to 8.4, against 6 when healthy.

With 250 ms of queue the crowd worked again, but went on offering more than the link had. We blamed spare carriers, and then a loss estimate left high by
the squeeze, and changing either moved nothing. The queue dipped for longer than the 8 s for which it was remembered, and each dip let its drops count as loss.

| Offered afterwards, as a share of the healthy need; the link has 1.25 (six runs each) | clean | lossy |
|---|---|---|
| A queue of 100 ms is remembered for 8 s | 0.77 to 1.44 | 1.25 to 1.54 |
| One of 60 ms | 0.70 to 1.28 | 1.16 to 1.40 |
| No repair under a queue, even on a lossy link | 0.77 to 1.43 | 0.71 to 1.04 |
| It is remembered for 25 s | 0.74 to 1.16 | 1.05 to 1.19 |

One late answer should not put off validation for 25 s, so the memory grows from 8 s to that as the queue lasts.

Pings took over the work of the session's probes, and a lossy crowd then sent 8.4 to 8.8 a second each under saturation. Retries behind a queue now
allow for half the measured loss and not all of it, which makes that 7.3 to 7.5. A dial that Recovery promises waits one second for the queue, and no longer 24.

That crowd passed its test in one seed of four. Its queue came in bursts, so a third of the clients at any time saw under 100 ms and went back to their copies.
They counted the drops as loss, and their estimate crept from 30% to 42%. And those who knew of the queue still sent all the copies that 30% calls for.

| The lossy crowd afterwards, on a link of 25.9 kbit/s each; four or six seeds | Offered | Extra pings a second |
|---|---|---|
| Before | 24.7 to 27.7 | 1.1 to 1.8 |
| Congestion ends only below 25 ms of queue | 22.6 to 23.8 | 0.6 to 1.2 |
| A congested flight accepts a risk of 3%, alone | 20.9 to 23.9 | 0.8 to 1.4 |
| **Both** | 16.6 to 18.6 | 0.2 to 0.7 |

Letting a ping's first retry wait for a whole timeout saved 0.3 pings a second, and raised false alarms by a sixth.

## A shed session lost its flows

**Found by** an independent tester of the core, a model: `shed-flow-goes-deaf`. After 20 s with too little CPU, a UDP flow that only listened heard nothing more, and calls changed their address.

**Cause.** An exit shed a session with the note of a drain, which moves flows too.

**Fix.** A session with flows gets the note of an upgrade, which leaves them where they are. Its client asks the same exit for the next session, and a strained one sends seven in eight elsewhere.
Never to shed such a session lost, since with `--tun` nearly all have a flow.

**Cost.** One more handshake at the strained exit, which also keeps those calls, and one such session in eight or more.

**Test.** `TestASessionThatIsShedKeepsItsFlows`.

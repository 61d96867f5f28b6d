# Failing over in under a second

## The problem

The standby knew of a kill at once, and the client took 2 s to find out: 0.6 s to miss answers, 0.7 s of pongs, a question, a takeover, and only then
the request. An idle session started all that at its next request.

## Who tells the client

| | |
|---|---|
| Relays | They would need ICMP errors to see a kill, know nothing of a pause before their own timer, and are not trusted. |
| **The standby** | It has the link to the primary already. The copy now carries the session's routes, so it can reach the client with no join. |

The notice is keyed by the session's id, so a relay cannot forge one. It proves nothing: only the link between the exits may have broken. So
the client holds its new streams, and sends probes to the primary together with pings to the relays. The standby's answer to the question doubles as its acceptance
of the takeover, which changes nothing until it is used.

In the simulator on `lossy`, the p99 from the fault to a working request, over 200 or 300 seeds:

| | Before | After |
|---|---|---|
| kill | 2.07 s | 0.5 to 0.6 s |
| pause, or loss of power | 2.63 s | 2.0 to 2.1 s |
| no relay reaches a live primary (p90) | 42 s | 11 s |

## How much evidence

A closed port tells a death from a silence, so a kill needs less. But a firewall that *refuses* connections between exits looks the same. Needless takeovers in 400 such
partitions of a busy session, with losses in bursts of 50 ms:

| Pongs, and for how long | Needless | p99 after a kill |
|---|---|---|
| 6 | 28 | 0.38 s |
| 8, 100 ms | 1 | 0.43 s |
| **10, 150 ms** | 0 (1 in a later run) | 0.47 s |
| 12, 200 ms | 0 | 0.70 s |

Six pongs come within one good spell, and the exit answers all their probes with one packet, a moment later. With a firewall that only drops, there was none in 3,200 partitions on four networks.

Pings at a fixed gap on each carrier made a lone carrier four times as slow: 1.0 s at p99 on `hostile`. At a fixed total rate it is 0.62 s.

## Waiting for a pause to end

When one exit restarted while the other was paused, the client gave the session up after 4 to 7 s. A pause looks like a loss of power, and only time tells them apart. So an exit
that may hold all that is left gets 25 s, unless its port is closed. The price is that a loss of power at both costs 25 s too. A second session for new streams meanwhile
would hide that; we left it, as it takes two faults at once.

Time is not all that tells them apart, though. A paused process leaves a kernel that accepts connections, and the other exits try one every few tenths of a second. So if both machines are dark to them,
and no relay reaches either, the wait is 10 s. In 300 seeds the session was given up after 13.0 s at the median and 14.3 s at most, where it had been 27 s. The price is that
a partition of both machines from everything for 13 to 27 s now ends their sessions.

**Both paused.** The standby may wake first, and calls the primary alive until it has counted its own missed heartbeats. The client then thought its relays cut off, and dialled.
That word now has to stand for 1.4 s. We first let a gap between answers start that again at any time, which at 30% loss put some takeovers off by seconds.

## A primary that relays do not reach

| Design | Cut towards it | Cut both ways |
|---|---|---|
| Relays take any datagram for an answer | 40 s | 8 s, two dials |
| The exit tells a relay that it sends to and does not hear | 9.9 s, up to two dials | 8 s, two dials |
| **It also tells its standby when no trunk works** | 4.2 s, no dial | 2.9 s, no dial |

These are medians of 60 to 200 seeds on `lossy`. The simulator's relay had been kinder than the real one, and noticed a cut of one direction by itself, which is how the 40 s went unseen until chaos seed 97001.

Relays could simply demand pongs. But a starved exit drops those too, and would be left for a standby that is no better. Only the exit knows whether it is behind, so it speaks, and only when it is not.
An exit that some relays reach is not isolated: its clients still try two others, and leave after 8 s. Meanwhile they hold their new streams, which would otherwise reach their destinations and be reset.

## The other exits' users

Their cost is the pledge. A request whose standby has gone waits 50 ms for it, and then a round trip to its client for the release. After a kill all are released at once. After a pause each session
found out by a request of its own, for 1.5 s. Now the first that finds the whole link silent has the active ones released, and 250 ms later the idle ones; a copy that moves at leisure is released beforehand.
No rule avoids that round trip, since a standby that is silent may be about to tell the client that the request was never started.

A link is now given up after 1.2 s and not 1.5. In one swarm of each, the p99 after a pause went from 2.33 to 1.87 s. The price is that a pause 0.3 s shorter now costs a primary its streams.


## What only a crowd showed

- **Handshakes are the queue.** Each of 750 sessions asked on two carriers and then joined the other three, at an exit with one core for that. Idle sessions now wait up to 4 s unless
  they are used, a question begins on one carrier, and the other joins follow within 3 s. We did not measure these apart.
- **Copies never went back.** After one exit's restart the other held them all, and took 2,176 of the 2,179 sessions of the next failover.
- **A fast failover sent datagrams twice.** Those that the dead exit had not receipted were still within their deadline in the new epoch.

## Wrong guesses

- **That a primary which sends but never answers is deaf, and can be left early.** A starved one looks just the same, and lost streams that would have survived. It now takes
  relays' word too.
- **That a question already under way would do.** Until a notice replaced it with a fresh one, the p99 after a pause was 2.45 s, not 1.94.

Chaos then had one needless takeover in 992: a partition between exits, 30% loss in bursts, and a starved machine. No packet had come from the primary for 0.4 s, most likely because
it had no core. So 0.25 s of that gain went to the race, which now lasts 0.65 s. In the simulator the p99 after a pause rose from 1.53 to 1.67 s, and in a swarm it is about 2.2 s.

## Measured

    larchway lab swarm kill --sessions 4500 --relays 40 --exits 3 --exit-cores 3 --traffic 1.15 --fetch-gap 5s \
        --ramp 12s --settle 16s --quiet 10s --watch 15s --profile hostile,burn-every=0,penalty=2m

On 32 cores, at ad78c87 and bae92b7, which is before the longer race. A tenth of the sessions make a request at the fault, idle or not.

| | Works again: p50; p99, s | Failed fetches, of about 650 | Others' p99, times |
|---|---|---|---|
| `kill`, seeds 3 and 5 | 0.54, 0.55; 0.60, 0.65 | 5, 2 | 1.35, 1.27 |
| Seed 1, whose host withheld a fifth of the cores | 0.79; 1.27 | 8 | 2.11 |
| `pause`, seeds 2, 4 and 6 | 1.71, 1.64, 1.66; 1.96, 1.87, 1.94 | 9, 3, 9 | 1.43, 1.22, 1.13 |

The goal of 1.2 for the others is missed. With three exits half of them lose their standby, and their exits take half as many sessions again within four seconds.
The contended run also broke `P4.progress` three times, untraced.

**Separate machines.** Six virtual ones, joined by `lab bundle`: two of clients, one of 20 relays and the destinations, and one for each exit, with 1,400 sessions. They add about 70 ms to a fetch, and now and then stop for a second.
Nobody can say beforehand just when a machine's power will go, so each worker pings it, and dates the fault by the last echo. The checker read all machines' records together.

| Fault | Works again, p99, s | Dials by settled clients |
|---|---|---|
| Power cut, five times; two after a partition, and those came back on their disks | 1.98, 2.00, 2.10, 1.98, 1.98 | 1 at most |
| The same with 2,100 sessions, which starved the clients' machines | 3.29 | 1 |
| Kill | 0.78 | 1 |
| Cut off from relays both ways, before and after an exit could say so | 11.9; 3.2 | 838; 0 |
| Inward | 15.1; 5.7, 5.8 | 497; 2, 3 |
| Outward | 8.4; 2.9 | 852; 0 |

Only real machines showed that an exit's first test of isolation, "no trunk works", took six seconds when its answers were lost: a relay with no client had yet to miss them. It now counts those that forward packets.
An outward cut fails about 8% of the fetches of those 20 s, since until relays notice, requests still reach their destinations.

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

## What only a crowd showed

- **Handshakes are the queue.** Each of 750 sessions asked on two carriers and then joined the other three, at an exit with one core for that. Idle sessions now wait up to 4 s unless
  they are used, a question begins on one carrier, and the other joins follow within 3 s. We did not measure these apart.
- **Copies never went back.** After one exit's restart the other held them all, and took 2,176 of the 2,179 sessions of the next failover.
- **A fast failover sent datagrams twice.** Those that the dead exit had not receipted were still within their deadline in the new epoch.

## Wrong guesses

- **That a primary which sends but never answers is deaf, and can be left early.** A starved one looks just the same, and lost streams that would have survived. It now takes
  relays' word too. A real relay gives none while it hears the exit, so a partition of that one direction can still cost 40 s.
- **That a question already under way would do.** Until a notice replaced it with a fresh one, the p99 after a pause was 2.45 s, not 1.94.

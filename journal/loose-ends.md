# Loose ends: a late close, backlogs, and two misread links

Each of these had been seen, and lacked a row among the known issues, a bounded test, or a cause. No behaviour was changed for them.

## A destination that was closed after 358 s

[Chaos with 500 clients](promises-that-still-break.md#chaos-with-500-clients) broke `P2.closes` once, and its history was not kept. **The cause is in the product, and the checker is right.**

Our first guess was a cut of one exit that ended 304 s before the close. That was a coincidence, since the plan kills that exit 174 s before the close.

We played the same seed's faults of servers and weather on real processes again, with 64 clients, and gave 48 of them the faults of the one that had failed. The patch for that is not in the tree.
One broke `P2.closes` after 353 s. Its destination was closed at the moment when it came back and said that it had expired, and many clients came back 353 to 360 s into that blackout. So the exit had been holding the session, and 358 s is only when the client returned.
Several others were held until the run's end, and the checker excused them because of real cuts at their exits.

A second run, with 40 clients, broke the clause at the same exit after 334 s, and printed each deadline that `allowForCut` put off. That exit had had no cut, and did so in two ways.

- **Dead relays.** While two relays were dead at once, the exit called the roll, and gave five more minutes to each session that had a path through either.
- **An upgrade in that time.** An older process counts as cut off from every relay until its new head is 9 s old, if a cut was under way. So the other absent sessions gained as much.

P2 allows that delay for a relay that is cut off, since a client may still have a carrier to it. A dead relay holds no carrier, but the exit sees the same silence. Nothing is lost, and a client that has been away for too long is still refused.
A relay that returns could say that it has restarted, which is [the message that was not built](bugs/a-pause-before-an-outage.md#what-is-left). We did not teach the checker to excuse it.

The simulator's exit counts only cut relays among those that it misses, which is why the seed passed with `--simulate`. `TestARelayThatDiesInAnOutageClosesNoDestinationLate` therefore cuts off the unused relays first. Its destination closes after 425 s. It does not cover the upgrade.

The first of those runs also broke `recovery.steady` twice. In the case that we read, the client tried its promised dial after 29 s, just as the lab was replacing its address. That failed for want of a route, and the next came 21 s later. The same outage and changes of address broke nothing in 20 simulated runs.

## Streams that piled up in an outage

[The user who loses UDP at 30% loss](what-arriving-costs.md#four-ways-back-to-quic) broke `P4.progress` 30 and 45 times, and each run's breaches are one episode.
In the newer run, the session resumed 0.7 s after its first tls carrier came up. About 130 streams had been opened in the 14 s before, and the last of them had its first byte after 6.7 s. Others were moving all that time.
The older run's longest was also 6.7 s. The row for a session that is slow to resume does not cover this, so it has its own.

| In the simulator, at 30% loss | Runs that broke `P4.progress` |
|---|---|
| No UDP, an outage of 14 s with a new address, and one fetch a second | 0 of 20 |
| The same with eight a second | 1 of 20 |
| The same with an outage of 30 s (`TestStreamsThatPiledUpInAnOutageSoonMoveOverTLS`) | 4 of 20 |
| The scorecard's `deadline` (`TestStreamsSoonMoveAfterTheLongestOutageOnHostile`) | 3 of 80 |

In `deadline`, seeds 13 and 65 no longer break it, and 33, 48 and 72 do. Each has only new tls carriers, on which the session resumed after 1.2 to 2.9 s, and a stream from the outage that still had nothing after 5 s.
A new carrier's small window in the kernel would explain all of these. We did not follow their packets.

Seed 52 of `dead-uplink` breaks `recovery.steady` since every other dial went to the dead uplink, where the middlebox does not see it. The row for a default route that leads nowhere covers that.

## Two links that are misread

**A hop's link.** [The estimate of 25 to 50 Mbit/s](domestic-hop.md#fifty-users-and-buffers-that-took-a-sessions-memory) needs no crowded machine. The model shows it in 2 of 16 sessions with 30% loss, 3 ms of jitter and the load of 50 users who browse.
They allowed 22 and 37 Mbit/s, and their median pages took 5.6 and 1.1 s in place of 0.5. In three seeds each, it did not show beside a download or with no loss.

**A policer on a slow link.** `TestAPhonesFetchesAreQuickOnASlowPolicedLink` has [that flood](a-retired-carrier-and-floods.md#floods-behind-a-policer) at 2.5 Mbit/s, with a fetch p90 of 2.1 s and a p99 of 4.8 s.
At 1.8 Mbit/s, 29 to 99% of fetches took over 2 s in twelve runs, and some failed. Over UDP, under 1% did on either link.

## Two bounds

These are from 15 trials of 15 s each with real packets, on three busy cores.

| Test | Seen | Bound |
|---|---|---|
| Behind a strict check | The longest stall was 8.8 to 15.9 s. | 25 s |
| Behind a proxy that sends by BBR | The median page took 3.7 to 24.9 s, and the download had 0.08 to 5.0 Mbit/s. One trial lost 3 of its 15 pages, and the others none. | 80% of pages fail |

The second bound is loose because [a longer trial](overload-behind-a-proxy.md#behind-bbr) has lost 64%. Before that entry's change, such trials lost 87 to 100%.

# What arriving costs, and a loss of UDP

This follows [the comparison with the fourth release](phones-beside-the-fourth-release.md), in which crowds arrived more slowly than before, and a user who lost UDP failed 42% of its fetches.

## The openings took the first answer's place

A carrier that freezes still brings the exit's first answer, whose advice sends the second dial to a relay that lasts. We counted the clients whose second dial came before that answer, in swarms of 400 newcomers on `hostile`.

    larchway lab swarm --sessions 400 --relays 14 --exits 2 --traffic 0.05 --fetch-gap 1s --first-fetch \
        --ramp 12s --settle 5s --quiet 3s --watch 3s --profile hostile,burn-every=0,penalty=2m --seed 1

| Seeds 1, 2 and 3 | Second dials with no advice | The session starts, p90, s | A carrier has lasted, p90, s |
|---|---|---|---|
| 66f486e9 | 20, 37, 24 | 0.90, 1.34, 0.97 | 1.95, 2.71, 2.38 |
| With openings | 48, 54, 57 | 1.43, 1.52, 1.50 | 2.17, 2.37, 2.41 |
| With no quic openings, seed 1 | 16 | 0.83 | 2.13 |
| **With stuffed packets** | 29, 39, 32 | 0.92, 1.23, 1.05 | 2.03, 2.35, 2.23 |

The lab called all the runs of seeds 2 and 3 invalid, as tests shared their five cores, and one of seed 1. So trust the counts more than the times. We did not run the full storm again.

The packets of single dials showed why. At 30% loss a handshake has sent 9 to 13 KB when the join begins. [The relay's opening](the-first-packets.md) then put up to four full blanks before the answer, since a message has room for only 255 bytes of padding.

| Option | Verdict |
|---|---|
| Draw pages with fewer full packets | Not built. About half of a browser's fifth and sixth packets down are full, so a rule would notice their absence. |
| Leave the opening out after a freeze | Not built. It is the first dial that needs the answer. |
| Let any message play a full packet (chosen) | The sizes are drawn as before, and the places that short messages leave go to data. |

The client says in a masked flag of every packet that it can read such *stuffed* packets, so the relay knows before its first. Earlier releases ignore the flag. The client cannot know its relay's release in time, so its own blanks remain.
Our first version ran out of filler for a message of under two bytes, which crashed relays in the first swarm. A test now tries every length.

Where every flow freezes, 24 new clients downloaded a mean of 13.4 and 14.1 KB in their first 45 s, against 12.1 and 9.6 without the change, and about 15.5 before there were openings.
On `freeze-25` it was 0.9 and 0.5 KB against 0.0 and 1.1, which shows nothing. **So part of the cost remains**, in the client's blanks and the openings of tls, and we keep it as the price of the disguise.

The learned rule flagged 8, 1 and 3 of 20 quic carriers in three captures with no loss, beside 3, 4 and 13 of Chromium's 56 connections. Before the change it flagged 1 and 4 of 20, beside 0 and 4.
None of those separates, but the first is within one connection of doing so. We took no capture under loss. Clients and nodes of 66f486e9 and of this build fetched 3 MB rightly in both pairings, on each kind.

## The first seconds, and their floor

A newcomer with no UDP can dial tls after 1 s, and needs six round trips to its first fetch's end. Half of those carriers freeze, and the next dial is a second later. These are percentages of all fetches in `people` that take over 2 s, at a round trip of 140 ms.

| | Share |
|---|---|
| The floor, with quic first, no loss, and a third dial that never freezes | 0.14 |
| The same with the gate's margins, which make each gap 1.25 to 1.3 s | 0.26 |
| Simulated, 1,000 users: while no carrier has lasted | 0.56 |
| All of their first 10 s | 1.05 |

Users with UDP account for 0.05 of that. With real packets, 20 users had 0.77% over 1.65 s while no carrier had lasted. **Nothing here was improved.**
The margins are there for P5. The rest is lost SYNs at a second each, holes in the first tls carrier, and a cold fleet that has no advice for a group's first users.
Not trying UDP again before some carrier is trusted took 1.013 to 1.007, and was dropped.

A ranking of relays in the link would halve the floor's waits in a fleet that has been running. It is still not built, and the bench could not show it, since its links are older than all that its fleet knows.

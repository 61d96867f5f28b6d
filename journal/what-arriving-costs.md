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

## Four ways back to quic

We played the groups of `lab outages` with nine users in ten losing UDP, at a time drawn evenly over the visit. That is about 16 times their share in `people`. The traces of the worst showed dials going to quic, or to relays that freeze, while the client knew better ones.

1. **It had met no freeze.** [The turn to TCP](bugs/dials-after-udp-is-lost.md) needed one, and a new fleet finds a freeze only from several users' word. It now also applies while the fleet vouches for only some of the account's relays.
2. **A carrier had just come up.** The others had last been heard before that, so their silence was put down to something else. Only those that had failed by then are now left out.
3. **One SYN was lost.** If TCP then passed elsewhere, the client blamed its relays and spent up to three dials on quic. One ignored dial over UDP now ends that belief.
4. **At heavy loss** the quick dials were quic, tls and quic. They are now quic, tls and tls.

These are percentages of all fetches, in 40 groups from seed 501. We had traced other seeds for the first three changes, and these for the fourth.

| Change | Over 2 s | Over 5 s | Failed |
|---|---|---|---|
| None | 5.84 | 4.17 | 2.11 |
| The first alone | 5.08 | 3.48 | 1.85 |
| The second alone | 5.68 | 4.00 | 2.09 |
| The third alone | 5.44 | 3.72 | 1.71 |
| Those three | 4.30 | 2.64 | 1.16 |
| **All four** | 3.97 | 2.24 | 0.83 |

The ordinary population, in 150 groups that we had not seen, is `lab outages --seed 3001 --groups 150`.

| Before; after | Over 2 s | Over 5 s | Failed | p99, s |
|---|---|---|---|---|
| After a loss of UDP | 0.31; 0.20 | 0.25; 0.13 | 0.125; 0.031 | |
| Everyone | 1.90; 1.79 | 0.63; 0.51 | 0.171; 0.077 | 3.40; 3.11 |

With real packets, `lab bench people --users 60 --seed 96301 --group-of 31 --for 150s` has the user who loses UDP at 30% loss. In one run each, it failed 44% of its fetches with 2cb55afb, and none with 31c54daf, which has other changes too.
Its p99 was still 18 s. Both runs broke `P4.progress` while no quic carrier worked, in 30 and 45 cases, and we did not trace that.

A young client with no advice gains nothing, since it has one SYN to send. That stays a known issue.

**The cost** is the fourth change's, for a client whose relays are all burned at 30% loss. These are mean stalls in seconds on `hostile`, over 150 or 160 seeds.

| | Before it | After it |
|---|---|---|
| UDP is blocked, with no advice | 53.0 | 35.7 |
| The relays are burned, with no advice | 10.3 | 10.8 |
| The relays are burned, with advice | 7.3 | 9.3 |

The first change also applies to a small fleet on a network that freezes nothing, until each of its relays has been used. A block of the relays in use then costs one dial more. We did not measure that.

### What did not pay

These have 45 other groups, where the first three changes gave 1.88% over 5 s and 0.73% failed.

| Further change | Over 5 s | Failed | Against |
|---|---|---|---|
| Give up the probing flow once UDP is known to be lost, and prefer the least busy of the silent relays | 1.77 | 0.68 | Within the noise |
| That, and go back to the silent relays once a quic dial is ignored | 1.81 | 0.78 | No gain |
| Those, and all but stop dialling quic | 1.75 | 0.71 | No gain. Applied to every network, these made a lone client stand for 52 s and not 9 when 8 of 12 relays were burned |
| Stop at three carriers while dials are short | 2.50 | 1.41 | We had expected a dial in hand to be worth more than a fourth carrier |
| Keep one tls carrier wherever flows may freeze | 0.88 | 0.51 | See below |

The last is a real gain, but in `people` it is about 0.06% of all fetches. Every user of such a network would pay [a third more data when idle](a-fallback-over-tcp.md), and every relay a TCP connection for each. We did not run a storm with it, and left it.

### The lone client whose relays are burned

With no advice it still stands for 10 s on average at 3% loss, where 66f486e9 stood for 3. We keep that price. Its first dial must be staked on a block of UDP or of the relays.
A silent relay over TCP always mends the first, while an unused one mends either only if it does not freeze. That is under half of the time, since the client has taken the good relays that it found. The same stake took a loss of UDP from 50 s to 7.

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

## The first change cost a young client half a minute

`TestUsersOutlastTheBlockingOfAHopsGates` failed after these changes, and then in 7 runs of 12. In a small fleet, the only relays that are vouched for are the client's own. So when those were blocked, it took that for a loss of UDP, and spent its one quick dial over tls on one of them.
Its next dial came 29 s later. The tests had asked only which kind is dialled when UDP really is blocked.

With no freeze known, the first dial over TCP now goes to an unused relay, which gets past either block. On a lossy link it goes over UDP as before, unless TCP has already been answered.

| | Before | After |
|---|---|---|
| Simulated young clients that are not back within 10 s, of 20: `clean`; `lossy` | 20; 3 | At most 2 on each, which is the test's bound |
| Real runs of `lab hop --block-gates` in which requests failed | 3 of 4 | 0 of 12 |

The worst users of `lab outages --seed 3001 --groups 60` are the same in both.

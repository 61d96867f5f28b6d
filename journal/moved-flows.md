# What the checker excuses

## One promise was loosened

P5 counted every flow. But when a NAT changes the client's address its old flows look new, and P4 makes it send on all four.
[No client can prevent that](address-changes.md), so the clause that said otherwise, `rebound.P5`, broke in 949 of 12,000 runs and was allowed to fail none.
Worse, the client held dials back for flows that might have moved, and so waited with budget in hand.

The rule now: an old flow is excused if the middlebox recorded a NAT change, and it reappears within 30 s and before the client abandons its last carrier.
A change excuses four flows, or one in an idle session. They count against later dials, except within 1 s of the first, and while the client has no carrier.

**The price.** Mean seconds that a user waits beyond 1 s a fetch, on `lossy` with `penalty=2m`, over 100 seeds, with punished runs in brackets.
These were measured on d55d350 and two variants of it when the rule was chosen.

| Case | d55d350 | No NAT logic | As the rule allows |
|---|---|---|---|
| 8 of 12 relays blocked | 21.6 | 6.5 | 7.2 |
| 10 of 12 | 55.7 | 21.9 | 31.2 |
| A new address in a blackout | 0.3 | 6.3 (27, and 2 sessions lost) | 0.6 |
| A new address as a blackout begins | 0.3 | 0.4 (98) | 1.4 (98) |

So a censor that punishes a seventh flow can punish a client whose address changes under carriers in use, or just as an outage begins.
Every report gives the flows excused, those over the limit for that reason, and the penalties. The scorecard's `nat-early` and `blackout-nat-first` show the cost.

The rule is also stricter than the old practice, where any moved flow went under the clause that failed nothing. With d55d350's
policy, under 1% of 4,000 simulated runs now break P5. The ones that we read had several flows sending in an outage or in an idle session, or a dial that moved in mid-handshake.

## How the words were read

| Words | Reading | Why |
|---|---|---|
| A dial | The first packet from a new socket, at the middlebox | It needs no word from the client, and a ping on a forgotten flow is none. |
| Before it abandons its last carrier | No time without a carrier lies between the change and the flow's return | Otherwise a change in a long outage would excuse four flows once it ended. One flow is excused if its own `carrier_up` has ended that outage first. |
| Idle | For 13 s no call, and no stream but a chat between its messages, in a process older than that | A session is idle after 10 s, and its last packets may need 3 s more. A destination that holds back its reply is silent too. |
| The exception within 1 s | For dials only | For old flows it would undo the limit of one in an idle session. |
| The exception without a carrier | For any flow, until the next `carrier_up`, across a restart | The wording counts excused flows against dials alone. We had first counted them against old flows, which only a client that never probes could satisfy. |
| Within 1.5 s of abandoning | Up to 1.5 s before or after | A dial made on suspicion is better than one made later. |
| Never 30 s without a dial | With room all through those 30 s; also before a first carrier | The other reading demands a dial at the instant that room appears, by a count that the client cannot see. |
| While no relay answers | No open socket had a flow that passed both ways to a running relay | A silent exit or a full queue is no reason to dial. |
| The 80 s before expiry | A dial may be saved if it falls due in 80 s that end 300 or 305 s after the last carrier was abandoned, as P2 allows either. One that was saved is due when that time ends | If a brief carrier may not have reached the exit, or the client slept, the earlier loss may date the expiry instead, but one date must account for the whole wait. |

A dial in an outage whose address changes between two of its own packets can still break `P5.apart`. No wording excuses that, and it takes a change within a second of a dial.

## What was tightened

| Before | Now |
|---|---|
| Nothing failed while a client had no carrier. | `recovery.first` and `recovery.steady`. With d55d350's policy, about a third of all simulated runs broke them. |
| Recovery was timed only from the abandonment of the last carrier, so a client that kept one and never used it passed. 4 of 2,000 runs of `outage` were silent like that, one for 78 s. | In a blackout the 30 s run in any case, after a keep-alive and 3 s in which to notice. |
| A client waited 40 s for a primary that no relay could reach, and no clause counted it. | `P3.reach` allows 15 s: the 10 s of a takeover, and time to try other relays. |
| A step of the clock skipped most of a client's checks. | It skips none. Chaos already gave events their true times, and any other recorder must. Correcting them in the checker fails for a step backward, where one reading fits two moments. |
| Our first reading let dials be saved for up to 113 s, excused the dial that ends an outage, gave old flows the exception without a carrier, and took a silent chat for a session in use. | The table above. A review against the wording found all four; a second one gave the third back. |
| Any drain excused any reset near it. | The stream began before `exit_draining`, and either the old session ended, or the reset says `drained` and that exit was really stopping. |
| `P3.no-dial` counted failovers in which a dial would have been excused. | They are no case, so short runs now say `not exercised`. |

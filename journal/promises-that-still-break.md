# Promises that still break

**The question.** Three targets had not been tried on this code: no broken promise in 12,000 new seeds of `lab sim`, none in the storm on `field`, and three clean runs of `lab chaos --clients 500 --for 10m`.

**The answer.** None is met. No run had a wrong, lost or repeated byte. One cause of late dials is mended, and a remedy for false alarms was built and taken back.

## New seeds

    larchway lab sim failover chaos outage censor weather --seed FIRST --seeds 2400

| Cause | From 500001, at 2cb55afb | From 620001, before the fix | The same seeds, after it |
|---|---|---|---|
| No dial for 30 s after a restart | 11 | 21 | 18 |
| A late dial in a second outage, soon after the first | 2 | 4 | 4 |
| A stall of over 5 s in `weather`, where a carrier had been throttled to 64 kbit/s | 4 | 8 | 8 |
| A stall while only tls worked | 2 | 3 | 3 |
| A frozen carrier abandoned after 3.06 s, behind a throttle | 1 | 0 | 0 |
| A seventh flow, after two changes of address that no relay could report | 1 | 0 | 0 |
| **Of 12,000** | **21** | **36** | **33** |

We debugged on the first column, and the fix mends 7 of its 11 restarts. On new seeds it mends only 3 of 21, which is the figure to believe.
For the middle column, `chaos` and `censor` ran in full. Of the other scenarios only the 15 seeds that fail after the fix were run before it, and all failed then too.
The second sweep was sorted by the checker's notes and the faults in each run, and few of its seeds were traced. Two of its late dials have no note: `outage` 620927 and `weather` 620583.

### The restart

A young client has made four dials, so two flows in doubt fill its gate. The count that it saved took every such flow for certain, and the next process waited out the minute. We printed that count at each kill.

| Seeds | What was in doubt | Could one change of address have made six flows? |
|---|---|---|
| `chaos` 500586, 500296 | The first carrier fell silent before its first pong. It sent for over 3 s, and so counted twice. | No |
| `chaos` 500223 | The first dial had repeated itself, and a keep-alive was on its way 17 s later. | No |
| `censor` 500100, `chaos` 500940 | The client was killed in a blackout, with several flows in use. | Yes |
| `chaos` 500641 | The second dial repeated while the first carrier had no pong. | Yes |
| `chaos` 502172 | The machine had just changed its network. | Yes |

In an outage, a promised dial already goes ahead of flows that are only possible. **A restart now waits only for as many of them as a single change could have moved** (`dial/count.go`).
The rest still hold back every dial that is not promised. `pilot/restart_doubts_test.go` has the first two rows as stories, and tries one change at each moment of the first.

The price is a new way to a seventh flow: two unseen changes, each under unanswered packets, and then a restart within the minute. We looked for it in 200 new runs of [the stress](ledger.md).
The same three runs broke `P5.six` before and after. Late dials broke 18 clauses before and 19 after, so the fix gains nothing for a client with that many faults.

Two wider versions failed.

- **Excusing the flows of a network that the machine has left.** That mended 502172, and the stress had 4 breaches of `recovery.steady` for 12. But one change just before the move then gives a seventh flow, which an existing test is there to forbid.
  The same 200 runs had 4 breaches of `P5.six` for 1, though in the three new ones the count that was saved played no part that we could see.
- **Applying the rule when the gate is not full.** A possible flow makes the first dial wait for the sake of the promised one after it, where a certain flow does not. So `TestAClientThatRestartsAfterAChangeOfNetworkDialsAtOnce` failed.

We also printed the budget for nine late dials of a second outage. In each a relay had shown a new address, and the gate was full if the address had changed twice. That is [the collision](budget.md#where-a-target-collides-with-the-limit) in which the limit wins.

**Not tried.** A carrier that never had a pong counts twice in the running client too, although other relays vouch for the address during most of its life. Counting it once would give such a newcomer another dial.

## False alarms on `field`

The checker calls only about one alarm in twenty forced, since it asks whether the link would have been late with none of the user's own bytes on it. We printed, for each alarm, the round trip that revived the carrier.
These are 197 alarms of 400 simulated users with 2 to 5 Mbit/s.

- Of those, 59 came back with a round trip of over 2.7 s. No schedule of pings avoids those, and only a shorter queue would.
- In 49 others the round trip was 1.3 to 2.3 s, but it had begun a second or more after the carrier's last. A spare is pinged every 1.45 s, and its retries wait behind the same queue.

So we pinged more often on a link that is known to stall. Each row has the same users as the "before" above it.

| | False alarms | Users with a broken promise | Fetch p99, ms |
|---|---|---|---|
| 800 users, before | 360 | 11 | 2,605 |
| Every 700; 450; 300 ms | 275; 260; 245 | 7; 8; 8 | 2,611; 2,654; 2,624 |
| 1,500 other users, before | 446 | 20 | 2,136 |
| Every 725 ms, unless the link is congested or crawls | 368 | 11 | 2,093 |
| And only for a client that has had more than a trickle (db603633) | 373 | 11 | 2,090 |
| That, forgotten whenever the link crawls | 430 | 15 | 2,132 |
| That, but not while a carrier's latest pong was late | 384 | 16 | 2,153 |

The storm ran once for each cell, with 2,000 sessions on 22 cores, and all four runs were valid. No clause broke but those shown, so P4 held.

| Seed | 2cb55afb: false alarms; `carriers.healthy`; `carriers.kept` | With a ping every 450 ms |
|---|---|---|
| 62101 | 134; 1; 3 | 96; 0; 3 |
| 62102 | 173; 9; 2 | 146; 4; 3 |

**It was taken back.** It shortens no wait, and no storm passed with it. The version of 725 ms made a crowd ping too much after an overload, which db603633 cures.
With every version that we put to it, `TestEveryPromiseHoldsOnTheSlowestLinks` had 10 broken runs where its ceiling is 9. That may be chance, since 120 other seeds had 86 with db603633 and 86 without.

`carriers.kept` has another cause. When all four carriers are silent for 2.7 s, Recovery demands a dial, and a full pool closes a carrier for it. In three of the four cases that we read, the client dialled at once, and the other carriers began to revive within 1.1 s.
The second's wait that [a link known to stall](links-that-stall.md) gets might have saved some. On every link it would add that second to each block of UDP, so we left it.

## Chaos with 500 clients

One run of real processes had 10 cores, seed 62001 and 2,781 faults. Its build was 2cb55afb with the pings of 450 ms and the first of the wider versions above. The lab's longest round trip was 381 ms. **It failed, with two violations.**

| Clause | Client | Seen |
|---|---|---|
| `recovery.first` | `u12` | A NAT had changed its address in an outage, as in the collision above. |
| `P2.closes` | `u27` | A destination was closed 357.7 s into a blackout. The history was not kept, so this is not traced, and the same seed does not show it with `--simulate`. |

The plan for that seed cuts an exit off from its relays until 304 s before that close, and upgrades the same exit just before the blackout. [A cut puts the closing off](bugs/a-pause-before-an-outage.md#what-is-left), and the checker allows for that only at the primary that it knows of.
So it may have missed a draining session's exit. That guess was wrong: [dead relays had put the deadline off](loose-ends.md#a-destination-that-was-closed-after-358-s).

With `--simulate`, seeds 7001 and 7002 ran at 2cb55afb. The second passed, and the first broke `P3.reach`, `P4.progress` and Recovery. With the build of the real run, both of them and 62001 broke only `recovery.first`, one to three times each.
A run of this size will seldom pass while the checker asks for a dial that the limit of six may forbid.

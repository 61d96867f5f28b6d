# The budget

## The problem

Thirteen known issues concerned the count of dials, and 1,280 lines in two packages guessed at it. The gate was changed from 18 places, and the pool derived five counts from it.
Users met it as waits. We measured four outages of up to 20 s, one soon after another, with no change of address (the scorecard's `blips` rows). A user who was idle as each began waited over 50 s at p99.

## The design

`dial.Budget` is told what each flow does: it is opened, it sends, a relay sees it at an address, it is closed. It needs a fifth event, that the client has abandoned the flow, because the promise excuses moved flows by that moment.
It answers when a dial may start, and when a parked flow may send. `dial.Uplink` holds one network's flows, address, outage and NAT timeout. The window of six is the budget's, so a second uplink can share it.
What was learned about relays on each network stays in `pilot/ways`. The pool keeps liveness, and chooses which carrier speaks.

The rules of [the ledger](ledger.md) were kept, since each has a seventh flow to its name. We considered replaying the log under every history of two changes, and did not build it.
Worked through, it differed from counting spans in one place that mattered, the excuse for an idle session's first flow, and that is three lines.

The code did not shrink as the review had hoped: the pool lost about 530 lines and `dial` gained about 1,050. Overdue, the second policy and plainer comments are part of that. Four things went: the second file of saved flows (`remains`),
the exception for a first dial that was answered quickly, the rule that flows in use hold back a probe, and a spare's special case for the next process.

## Short outages

A client that probes blindly needs two places, and one for the promised dial. So with four flows in its minute it cannot probe at all, and Recovery itself forces a dial in every outage until there are five.
The way out is to have [the relay speak first](overdue.md), and to keep one place for the answer.

Each change switched off by itself. The figure is p99 of the wait after the link's return, in seconds, on `lossy` over 1,000 outages, while all four carriers still had the short pings:

| | In use | Idle, with a request during the outage |
|---|---|---|
| All changes | 1.8 | 2.5 |
| Without the place that optional dials leave for the answer | 44.5 | 41.5 |
| Without the excuse for an idle session's first flow | 1.8 | 31.8 |
| Without pings every 4 s for a minute after a dial | 2.5 | 15.1 |
| Without asking the relay to go on speaking after an outage's probe | 2.2 | 5.5 |
| Without dropping speed trials in an outage | 2.0 | 2.5 |
| Without the excuse for a spare's repeats before the outage | 1.8 | 2.5 |

The last two are rare in this row. An outage used to pass for a throttle, and the sixth dial then went on a comparison just after it. The excuse for a spare's repeats is what mends an outage that meets a young client's spare.

The same row by network and the client's age at the first outage, 600 outages each, p99 in seconds:

| | In use: f667ee8 | Now | Idle: f667ee8 | Now |
|---|---|---|---|---|
| `clean`, under a minute | 1.6 | 1.4 | 54.5 | 1.8 |
| `clean`, older | 1.6 | 1.4 | 52.8 | 1.8 |
| `lossy`, under a minute | 13.5 | 1.8 | 58.7 | 2.3 |
| `lossy`, older | 4.2 | 2.4 | 58.7 | 2.9 |
| `hostile` with no burns, under a minute | 30.0 | **18.1** | 58.4 | **5.8** |
| `hostile` with no burns, older | 16.2 | 1.6 | 58.5 | 2.8 |

The goal is 3 s. A newcomer on `hostile` misses it, because it has spent all six dials on finding relays that do not freeze; see below.

**The cost.** At first all four carriers were pinged every 4 s. A storm of 3,000 young clients then took 13% more CPU than 14d9d8e, so now only one is, and it is the last to be replaced. The storm now takes as much CPU as with f667ee8. We did not time f667ee8 beside the first version, so how much of the 13% was the pings is not known.
An idle client's traffic from its 15th to its 75th second, and in each later minute:

| | f667ee8 | All four | One (kept) | Later |
|---|---|---|---|---|
| `clean` | 2.5 KB | 8.1 KB | 4.1 KB | 2.5 KB |
| `lossy` | 6.5 KB | 24 KB | 14 KB | 4 to 7 KB |

A phone's radio stays awake for that minute. `--save-data` does without it.

### What failed

- **A held place for every lone carrier.** On `hostile` the sixth dial then waited when a newcomer's one good relay was burned, and `newcomer`'s fetch p99 went from 3.2 to 6.3 s (300 seeds). A lone carrier now holds none where flows freeze.
- **A held place only for a carrier that was trusted.** A tester, a model, restarted a young client, whose one new carrier had not been validated. The next short outage took the sixth place, and it waited up to 40 s.
- **A long first dial over TCP after a restart.** With three flows in its minute, its repeats took every place, and a blocked relay cost 28.5 s. With three places or fewer it is now a single shot.
- **A reserve that counts possible flows, everywhere.** Where UDP is blocked it cost the third tls carrier. It now applies only beside a quic carrier.
- **No Overdue for carriers that may be about to freeze.** That saved 170 packets for each newcomer on `hostile`. But a sound one that was not pinged again in time stayed unwatched, and was abandoned unasked.
- **Taking any packet since the last pong as a sign of life.** The exit's answer to a heartbeat comes just after that pong, so a second flow was asked blindly, and took the last place.

## Where a target collides with the limit

In each case the client has seen the same in two histories, since the censor counts packets that no relay receives. `pilot/collision_test.go` tells the first three.

| Case | One history | The other | Who wins |
|---|---|---|---|
| A young client is killed in a silence, or soon after unanswered dials, freezes or a change of network | Nothing moved, so it has four flows and a dial is promised | Two or more moved, and a dial is the seventh | The limit. This is 2 to 7 runs in 1,000 of `lab sim chaos` or `censor` |
| It is killed with no warning | The same | The same, in the last second | The promise, or every such restart would wait. After five dials none is promised, and it now waits |
| A carrier fails soon after an outage with a new address | The address changed after the last probe: four flows | It changed twice under the probes: six | The limit. This is one run in 40 of a blackout with a new address on `hostile` |
| A restart after a first quic dial and a first tls dial that both repeated | Four flows | A change under each: six | The limit |
| A client with five dials made loses its lone carrier | The link is down for seconds. Holding the last place, it is back in 0.5 s, where it took 40.8 | The relay is blocked. It stands 23 s, where f667ee8 stood 3.0 | The short outage, which is far more common. The place is held for 20 s; with 29 s it stood 32.5 |
| A newcomer on `hostile` has a short outage | It spent its sixth dial on a spare, and waits out the minute | It kept the place, and has no spare at the first burn | The spare, as [before](dial-gate.md#the-reserve). Keeping the place left idle users' p99 at 9 s where it was 11, and slow newcomers at 16% where they were 13.5% |

After known changes, moved flows that the promise excuses still count against a promised dial. That is stricter than it need be, and made one dial 13 s late in 2,400 seeds.
Three changes in a minute under one probing flow still show a seventh flow, in 2 of 100 runs of [the stress](ledger.md), as before.
An emptied state folder still forgets its dials. A copy outside it would mend that, but scripts remove the folder on purpose to get a new client.
With `--save-data` a frozen spare still shows only when it next sends.

## Wrong counts

**Another uptime.** A lower uptime was taken for a reboot, after which at least that uptime has passed. In another time namespace or on another host that is false, and a client made 16 dials in 32 s.
A file now names its clock, by the boot's id and the namespace's offsets. On any other clock, both the uptime and the date must show that time has passed. The same script now sees 5 dials.
A tester, a model, then showed ten flows across an upgrade, since earlier releases wrote no date. The time at which the file was last changed now stands for it.

**A wake-up.** After a sleep one flow went ahead unasked, even if an idle session had already used its one excuse (`lab sim chaos --seed 5100811 --profile lossy,penalty=2m` at e18111ff). It now waits for its turn.

**A late pong.** An idle carrier that a held pong revived went on with its pings at once, beside the one whose turn it was, and a NAT moved both. One seed in 12,000 showed that. It too now waits for a turn, and goes first.

**A late copy.** A download had ended just as an outage began. The exit resent its last bytes 13 s later, which put the client back in use, and a NAT then moved two flows of what its user saw as an idle session
(`lab sim chaos --seed 927002059`). No copy of bytes that the user already has counts as use now. The first cure covered only finished downloads, and left a chat's last message.
It also opened another hole. The exit takes its own resend for use, and so allows for no keep-alive, while the client stayed silent. With that cure extended to chats, 21 of 104 outages left a session with under five minutes.
After a copy the client therefore keeps up its heartbeats for ten seconds, on the one flow whose turn it is.

**An unsaved span.** An idle flow's unanswered packets were saved only if they began after a silence. One that had just been verified then moved unseen, and the next process's second dial was a seventh flow
(`lab sim censor --seed 731001023`, with mandates). The count is now saved whenever such a span falls overdue.

## The simpler policy

This policy lost and has been deleted. The last release that has it is commit 66f486e9, as `dial.CountReported` and as `--count-flows reported` in `lab sim` and `lab scorecard`.
It counted only the flows that the client opened or revived and the moves that relays reported. It held one place while a flow was unanswered, and always let an open flow ping.
Both policies with the censor's penalty of two minutes, over 200 seeds a row, in seconds:

| Row, on `lossy` unless it says | `possible` (shipped) | Penalties a run | `reported` | Penalties a run | Its runs that broke P5 |
|---|---|---|---|---|---|
| `blips`, p99 | 1.7 | 0 | 2.1 | 0 | 0 |
| `blips-idle`, p99 | 2.1 | 0 | 2.3 | 0 | 0 |
| `blocked-8`, fetch p90 | 23.7 | 0 | 16.9 | 0 | 0 |
| `blocked-10`, fetch p90 | 138 | 0 | 44.7 | 0 | 0 |
| `udp-blocked`, stall p50 and p90 | 63, 95 | 0 | 32, 53 | 0 | 0 |
| `tcp-reset` with UDP blocked, the same | 4.0, 41 | 0 | 4.1, 9.3 | 0 | 0 |
| `newcomer` on `hostile`, fetch p99 | 1.5 | 0 | 1.6 | 0 | 0 |
| `move`, stall p90 | 1.7 | 0 | 1.7 | 0 | 0 |
| `blackout`, recovery p90 | 2.3 | 0 | 3.0 | 0 | 0 |
| `blackout-nat`, the same | 3.8 | 0 | 3.0 | 0.06 | 8 |
| `blackout-nat-first`, the same | 94 | 4.2 | 88 | 4.8 | 22 |
| `nat-early` on `hostile`, stall p90 | 180 | 2.2 | 183 | 2.9 | 68 |

The shipped policy broke P5 in none of these runs. Its penalties come from the flows that the promise excuses. The simpler one also broke `P4.abandon` in 4 runs of `blackout-nat-first`, which we have not traced.

In 1,000 seeds each of `lab sim censor`, `chaos` and `outage` on `lossy,penalty=2m`, which change the address about every two minutes:

| | Runs that broke P5 | Runs that missed a promised dial | Penalties |
|---|---|---|---|
| `possible` | 1, the wake-up above | 9 | 854 |
| `reported` | 129 | 0 | 1,321 |

So short outages no longer separate the two. The simpler policy has two more dials a minute for a mass blocking, and halves those waits. It pays with half as many penalties again wherever a NAT changes the address.

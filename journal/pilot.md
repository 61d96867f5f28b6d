# The client's control logic

## One planner, with no I/O

Dials, joins, health, failover and drains all touch the same few carriers, and their rare orderings are where a
tunnel hangs. A goroutine for each concern would have read naturally, but could be tested only in real time, where
one 295 s blackout takes five minutes. So the pilot is a state machine like the session core, and its tests run each
story hundreds of times against the middlebox's engine.

Inside it, inputs only record facts. One function compares the state with what should be, acts, and notes the earliest
time it is waiting for. There is no timer to cancel or forget. Data packets do not run it.

The driver has one mutex. A profile of a download showed decryption taking 40% of the time under that lock, which
would have capped one client near 4 Gbit/s on a busy machine, so each carrier's reader now decrypts before it locks.

## Patience is counted in pongs

A takeover resets streams, so a false one is a fault. A plain time-out cannot tell a dead exit from a dead link. Every
wait for an exit therefore runs on a clock that advances only while relays answer pings.

The standby's word is not enough by itself, because the exits may be parted from each other while the client's link
flickers. With the exits parted and a 2 s blackout every 9 s on `hostile`, believing the standby at once gave a false
takeover in 39 of 100 runs. Also requiring ten pongs over 0.7 s gave none, and a fetch still completes 2.2 s after
an exit is paused.

## Blame

A relay is marked bad only if something else worked at the time. Our first rule was that a carrier which falls silent
on trial has frozen if the next dial is answered promptly. A 5 s blackout then convicted four relays at once and put
the client in its all-freeze mode, because an idle session's carriers stay on trial for hours. Now carriers that fall
silent together count as one freeze and mark no relay, unless the network is already known to freeze.

## Looking for UDP again

Four carriers is the limit, so trying quic on a network that blocked it means closing a tls carrier. The first version
did not wait for the try to end, and closed three in three seconds. A run with real processes showed it; the test now
watches the number of carriers for ten minutes.

## Pongs must not outnumber probes

Ten pongs are evidence only if the primary was asked about as often. After a long blackout it was not: one carrier spoke,
pinged ten times a second, while its abandoned path was probed once. With the exits parted, 19 of 720 blackouts of 40 s ended
in a false takeover. Each pong now brings a probe, or a repeat of the Hello, and none does.

## A pool and a dialer

The sections above describe the first design, whose carrier half we then replaced. Nothing in it owned the question "does this
carrier work?". The session judged paths, the pilot judged relays, and a hush, a lull and an allowance each silenced carriers for
reasons of their own. Between those verdicts a client sat with dials in hand, and in one set of six bugs, three came from other fixes.

Now `pool` has one state machine for a carrier, and one failure detector, fed by every round trip: pongs, Welcomes and receipts.
`dialer.Next` is a pure function of the pool, the budget, the client's history and the fleet's advice. The session is told what the
pool decides. Each step was judged by `larchway lab scorecard`, since three seeds and a median had hidden the tail.

| On `lossy`, 200 seeds | First design | Now | Goal |
|---|---|---|---|
| All relays in use are blocked: stall, median and p90 | 4.0, 4.4 s | 2.2, 2.6 s | 2.5, 4 s |
| The same, in the client's first minute | 30, 48 s | 2.2, 2.5 s | 2.5, 4 s |
| 8 of 12 are blocked: a fetch's p90 | 52 s | 13 s | 8 s |
| 10 of 12 | 96 s | 70 s | |
| Idle, one carrier blocked: a request's p99 | 1.56 s | 0.29 s | 0.7 s |
| With UDP blocked, all flows are reset in the first minute: stall, median and p90 | 32, 50 s | 4.1, 7.9 s | |
| UDP is blocked under a running client: the same | 18, 52 s | 20, 75 s | |
| After a blackout: first fetch, median and p90 | 1.3, 3.5 s | 1.4, 4.6 s | |

The last two rows are worse; [the dial gate](dial-gate.md#single-shots) says why.

We expected the result to be clearly smaller, and it is not: about 3,500 lines against 2,600. Validation, routes, throttled flows, the
fleet's advice and the data saver are new, and the detector has come over from the session. But we also misjudged what made the first
design large. Counting flows that a NAT may have moved, and letting one flow speak at a time, take 500 lines in either design, because
the promise asks for them. What we gained is that each decision has one place, and that the dialer can be tested with no network.

The worst bug of the new design was a wait in a circle. A spare's dial waited for a carrier to confirm the address, while the last carrier, parked, waited
for that dial. An idle client then sent nothing until its session expired. It showed in 3 of 879 visits to a besieged fleet but only 1 or 2 of 12,000 seeds, whose
users soon send something. A test of a client that stays idle finds it in about one run of seven. A dial now waits only if some carrier can be asked.

That fixed one circle, and there were more: a dial took the gate's last place, and the only live carrier needed a place to speak. So the pool now has a rule
that no order of events can get round. Every live carrier has a time at which it fails, 32 s after its last round trip if nothing sets an earlier one. Then it
is an outage, and the dials are promised. A session also stays in use for 5 s after a fault that its streams have waited out.

New timings exposed a false takeover. The arbiter counts pongs on the understanding that the primary is probed as often, but a path that awaited an answer
ignored `Probe` until its timeout. At a round trip of 300 ms, fourteen pongs convicted an exit that had been asked once.

One case is left. If a carrier fails in an idle session whose gate is full, the others may not speak for up to 32 s, and the exit's 300 s run meanwhile. A blackout of 293 s
that began then lost a session, once in 2,400 simulated clients' ten minutes. Letting them speak would risk a seventh flow instead.

Some runs at 30% loss and 300 ms stall on a lone tls carrier after an outage. We tried dialling quic sooner when TCP had been silent too. That left 5 such runs of 7,200, against 6, so we dropped it.

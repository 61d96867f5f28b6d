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

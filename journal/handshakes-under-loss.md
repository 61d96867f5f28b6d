# Short, small handshakes at 30% loss

**The problem.** A cold start waits for a dial, and where flows freeze after 16 to 20 KB the handshake also spends the
allowance. The aims were a median under 0.9 s at 30% loss each way, and 11 KB left for payload. A prototype took
0.9 / 1.9 / 4.6 s (p50 / p90 / p99) to its first echo, and 11.8 KB.

All times below are for a 100 ms round trip and 1,000 dials. Those in this first table come from a dropping proxy on
loopback; the ones in the last come from the packet-level middlebox, and agree. Bytes are those that got through.

| quic carrier at 30% loss | First echo, p50 / p90 / p99 | KB, p50 / p90 / p99 |
|---|---|---|
| The client repeats its last flight, and waits to be accepted | 0.84 / 1.72 / 4.5 | 8.7 / 12.8 / 16.5 |
| **Also sends its first messages with the request** | 0.64 / 1.53 / 4.4 | 8.5 / 12.6 / 16.4 |
| Also repeats its latest datagrams after 600 ms of quiet | 0.65 / 1.53 / 4.1 | 8.5 / 12.8 / 20.7 |
| The same after 300 ms | 0.65 / 1.44 / 3.8 | 8.8 / 14.5 / 27.0 |
| **The second row with a lean hello** | 0.51 / 1.10 / 2.3 | 5.0 / 8.4 / 11.1 |

**Kept.**

- *Repeating the last flight.* QUIC will not resend the request until the Finished is acknowledged, and backs off for each. Both are tiny, so the client sends them again as they were, without the padded Initial. A clean link sees no repeat.
- *Not waiting to be accepted.* The relay has proved itself after one round trip, so the join's hello can follow the request at once. The relay keeps recent unclaimed packets for this, since they always beat the goroutine that reads the request. It saves a whole round trip, 0.31 s to 0.21 s without loss.
- *Small things.* A P-256 certificate under 450 bytes, no session tickets, no response to the request, and an optional hello without the post-quantum share. Without loss the quic handshake is 6.7 KB, or 4.0 lean. At 30% loss a lean one leaves 11 KB of 16 only about half of the time.

**A wrong guess.** We took the tail for the client's back-off, and capped it (rows three and four). That bought little and
spent up to 10 KB more. Packet traces showed why: in slow dials the *server* has lost one of its two Initial datagrams,
and its timer alternates between Initial and Handshake packets while doubling. Repeating the server's flight should fix
that, but then any prober could draw byte-identical datagrams from a relay, which no real server sends. So the tail
stays, and the client covers it by starting a second dial. The cap survives only for a hello that has had no answer.

**A bug that only load showed.** The client gave its stack 10 ms to reveal the relay's connection ID. On an overloaded
machine it sometimes had not, so several clients claimed an ID of zeros and all but one timed out. It now waits for the ID.

**The tls carrier misses the aim:** its median is 2.0 s. Half of all SYN exchanges fail, and Linux resends a SYN after
1 s, with no socket option to shorten that. Reconnecting sooner from the same port was not tried, because a censor may
count a SYN with a new sequence number as a new connection. Sending messages before the upgrade is answered would save a
round trip, but the WebSocket standard forbids it and a CDN need not pass it.

**The parrot's limits.** The library's Chrome imitation fixes its datagrams at 1,250 bytes and always sends the
post-quantum share. The first is too long for a 1280-byte IPv6 path, and the second is not lean. We could have forked the
library or re-encrypted its Initials with less padding, but a resent Initial need not have any to remove. Those two
cases use the library's plain hello, and the manual says so.

**Where it ended,** on a busy 32-core AMD EPYC, with the default certificate. *Lean* is the hello without the post-quantum share.
Seconds from the start of a dial, through the packet-level middlebox with a 100 ms round trip, over 1,000 dials. The echo
is a message sent every 100 ms until one comes back. A quic dial returns once the relay is verified, and a tls dial after the upgrade.

    sudo go test ./internal/carrier/endpoint -run '^$' -bench Dial -benchtime 1000x

| Carrier | Dial, no loss | First echo, no loss | Dial at 30% loss each way, p50 / p90 / p99 | First echo, likewise | Handshake bytes, both ways, no loss |
|---|---|---|---|---|---|
| quic | 0.11 | 0.21 | 0.42 / 1.2 / 4.7 | 0.67 / 1.5 / 5.1 | 6,700 |
| quic, lean | 0.10 | 0.21 | 0.30 / 1.1 / 3.1 | 0.50 / 1.3 / 3.4 | 2,900 |
| tls | 0.31 | 0.41 | 2.0 / 5.6 / 9.0 | 2.6 / 6.1 / 12 | 4,000 |
| tls, lean | 0.31 | 0.41 | 1.7 / 4.6 / 7.8 | 2.2 / 5.4 / 8.6 | 1,700 |

The bytes are UDP or TCP payload, from `go test -v -run HandshakesAreSmall`.

## Nacks

The tail above turned out to be the largest part of [a newcomer's wait](first-seconds.md), so it could not stay. All four datagrams of the first round trip
arrive one time in four, and every other dial waited for a timer of 0.2 to 0.4 s that then doubled.

The objection to repeating the relay's flight was that a prober could draw it. So the client now asks with a *nack*, which proves the relay's secret. It is
bound to the connection ID that the relay chose for this handshake, so a replay names nothing, and the relay needs no memory of nonces. The same ID shows that the
sender hears the relay, so nothing is reflected. It lists the datagrams that did come, since most often one of two is missing and the allowance is short.

A link that loses nothing sees no repeat, up to a round trip of 0.4 s. It did from 0.2 s, since the answer to the first hello was timed from the stack's second. On a lossy one, an observer on the path now sees the same bytes twice from the relay, as it already did from the client.

| 500 dials, dropping proxy, 30% loss each way | Dial: mean, p90, p99, s | KB that passed: p50, p90 | Packets to the first echo |
|---|---|---|---|
| Before (the dials of a swarm; the bytes from the first table) | 0.50, 1.06, 2.4 | 8.5, 12.6 | |
| Nacks, and copies once loss has shown | 0.28, 0.43, 1.16 | 8.9, 13.4 | 25 |
| The Finished and the request in one datagram; an unanswered hello every 0.22 s | 0.28, 0.43, 0.98 | 9.0, 13.5 | 22 |
| **The relay leaves out its stack's resends after a nack** | 0.28, 0.44, 0.83 | 8.2, 13.6 | 21 |
| **The same, in a session that has measured loss: the hello goes twice** | 0.23, 0.43, 0.70 | 8.0, 13.4 | 20 |

The floor is 0.10 s. What is left is the round trip in which a client learns what it lacks. These would remove it, and were only weighed:

| Option | Why not |
|---|---|
| Copies from the start, on every link | Every first dial would show a repeat that no browser sends. |
| A nack with the hello, bound to the client's own connection ID | It would have to pass for a 0-RTT packet after a hello that offers none, and it can be replayed. It would save about 0.09 s. |
| A mark in the Initial's token or connection ID | The library draws the ID itself, and a token changes the hello on clean links too. |
| The login inside the hello, with the rest of the handshake a pretence | That is a handshake of our own making. |

## Half a hello

A dial that had only an acknowledgement from its relay sent its whole hello twice more, which is 5 KB. That happened in 8 of 25 traced dials at 30% loss. It now repeats only the datagram that the
relay has not acknowledged, and nothing if the relay has both. We did not time this by itself.

On an uplink of 48 kbit/s the halves of a hello arrive 0.2 s apart, and the dial takes that for loss. We tried withdrawing that verdict once both first copies were acknowledged (commit c40fade8).
A cold start's median went from 6.1 to 5.8 s over three runs, where the third release has 4.8, and a stream still stood for 6 s in one. It was not kept. Most of the flood is the second dial's hello, which goes six times.

## A single shot

An outage's dial is often a single shot: it is given up after 0.9 s, before its first repeat, since a repeat could count as a second flow. A young client's next dial can then be 29 s away.
A hop whose gates were all blocked in its first minute lost that shot in 1 of 30 runs at 30% loss, and in 4 of 9 on a busier day. Its users then stood for 30 to 40 s.

| Copies of the hello. Real dials, 100 ms, 30% loss each way | Dials | Unanswered after 0.9 s | Up within a second |
|---|---|---|---|
| Two, as before | 1,800 | 4.8% | 67% |
| **Three** | 1,800 | 1.6% | 77% |
| Four | 1,200 | 0.6% | 81% |

Each copy costs about 1.7 KB of a freeze allowance at that loss, and a rescue may land on a relay that freezes, so four were not taken. The third goes only in a patient dial of a session that has measured loss.
Letting the dial repeat itself was weighed and not built: its repeat would take the place in which an old flow finds the end of a blackout, and blackouts are the commoner fault.

### Six copies where nothing freezes

`TestUsersOutlastTheBlockingOfAHopsGates` then failed again, with 25 failed requests in a run of 65 s. We took that for a lost single shot, without its events. **That guess was wrong**: the cause was [a new choice of the dialer's](what-arriving-costs.md#the-first-change-cost-a-young-client-half-a-minute).
Three copies do still lose one shot in 60, so the change that the guess led to has stayed.
The only reason against more copies was the freeze allowance. So a rescue now sends six if one of its carriers has outlived that allowance and no flow is known to freeze. Elsewhere it keeps to three.

| Real dials, 100 ms, 30% loss each way | Dials | Unanswered after 0.9 s |
|---|---|---|
| Three copies | 2,000 | 35 |
| Six | 2,000 | 0 |

The cost is about 7.5 KB more for each dial of an outage on a lossy link, and a burst that no browser sends.

The simulator still sends three copies. With six its stalls hardly changed (`blocked-early`, mean 2.72 s against 2.88), since it answers a hello only once and a real relay repeats its answer.
The further packets also shift its random draws. Seed 71000918 of `TestUnluckyJoinIsInTimeForItsStreams` then drew other faults, a throttle of 64 kbit/s on the last carrier at 30% loss, and failed by that known issue. The other long tests of the pilot and the simulator passed.

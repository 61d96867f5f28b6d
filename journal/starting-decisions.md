# Decisions taken before the first line of code

These came from experiments and reading done before the code existed. The
figures in this entry are from those experiments (two namespaces joined by TUN
devices, 100 ms round trip, 20 Mbit/s, 30% loss each way), not from Larchway.

## The session repairs loss itself, and carriers are only pipes

At 30% loss each way, 51% of round trips fail. Every ready-made transport that
was tried either collapsed or looked dead:

| Transport | Goodput | Note |
|---|---|---|
| Kernel TCP, CUBIC | 5 kbit/s | silent 95% of the time |
| Kernel TCP, BBR and every tuning option | 270 kbit/s | over 3 s of silence twice a minute |
| quic-go datagrams, stock congestion control | 130 kbit/s | 1.5 s median delay |
| The same with congestion control off | 13.2 Mbit/s | of a possible 14 |

Tunnels that put a reliable session over reliable links (aggligator, Lantern's
multipath, Tor's Conflux) inherit the first rows. So loss recovery and rate
control sit in one place, end to end, and a carrier promises nothing.

## Dials are what runs out

Reports from Russia since mid-2025 describe connections that freeze, with no
reset, after 16 to 20 KB or about 25 packets, and penalties of one or two minutes
for several quick handshakes. Six connections a minute of 18 KB each carry
1.8 KB/s. Reconnecting is therefore no way to move data. The client must find a
connection that does not freeze, keep it, hold tested spares, and never pay a
dial for a false alarm. A token bucket of six allows twelve in one minute, so
the gate counts a sliding window.

A handshake proves nothing about a freeze, and it spends 9 to 12 KB of the
allowance. That is why a carrier is on trial until it has carried twice the
allowance, and why handshakes are kept small.

## Silence must be judged on many probes

One echoed ping a second gave more than five false 3-second silences a minute.
Five a second gave 0.004. About eighteen unanswered probes put a false alarm
under 1 in 100,000, and they have to fit inside the promised 3 s.

## Resending cannot fix the tail

A fetch is four flights. With ideal resending, its p99 goes from 0.21 s to 1.2 s
at 30% loss. The best tunnels measured were already there: kcptun 1.19 s and
Hysteria 1.35 s, with 66 to 70% of a call's packets on time. Only redundancy sent
ahead of the loss can do better. [repair.md](repair.md) has what came of it.

## Take the QUIC flow over

A real HTTP/3 handshake followed by our own short-header packets cost 8 KB a
carrier against 71 KB for DATAGRAM frames, at twice the packet rate.
[takeover-or-datagrams.md](takeover-or-datagrams.md) repeats that on the real code.
DTLS was dropped: with default timers 58% of handshakes took over 3 s, and Go's
DTLS hello has been blocked by fingerprint before.

## Every join has its own handshake

Snowflake, Lantern's multipath and MPTCP all show one identifier on each
connection of a session, to the relay or on the wire. A separate Noise handshake
from client to exit costs one round trip a carrier and no dial. In return no
byte links two carriers, and no key or nonce has to survive a failover.

## Three signals, and absolute values

The bug lists of earlier designs repeat themselves: a huge sequence number that
forces a huge allocation, a resend on the very link that failed, history trimmed
by size so that a resume fails, a missed window update that stalls for ever.
Hence packet numbers apart from stream offsets; receipt, confirm and credit as
separate signals; control frames that state absolute values; and memory granted
before it is used.

## No central service

Each session has exactly one client, so the client can be the arbiter that
Vertical Paxos needs. Accounts are signed tokens and exits gossip, so nothing on
the data path grows with the fleet or can be seized to stop it.

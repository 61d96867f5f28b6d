# Taking over the QUIC flow, or DATAGRAM frames

**The problem.** The main carrier needs a handshake that passes for HTTP/3, and after it only a pipe for packets. A relay
holds about 3,000 carriers, mostly idle, and every packet of the tunnel crosses it.

**The options.**

1. Stock QUIC streams or datagrams. A prototype delivered 0.13 Mbit/s at 30% loss, because the stack takes loss for congestion. Ruled out.
2. DATAGRAM frames with congestion control turned off. It is real QUIC throughout, and needs no packet format of ours.
3. A real handshake and one request, after which both ends drop the stack and send look-alike packets of their own.

**The measurement.** Option 2 was built with the same messages and login, and landed as commit `1470ab1`
(`internal/carrier/datagram`). Commit `c85a463` removed it. To repeat the comparison, check out `654a4fe` and run
`go test ./internal/carrier/endpoint -run '^$' -bench Relay -benchtime 1x`. The relay's side is a one-core process that
echoes 1,150-byte messages on loopback. In option 2 the stack owns its socket and may use the kernel's offloads. The
machine was shared and busy, so rates are for a second of processor time, and are three runs each.

| | Takeover | DATAGRAM frames |
|---|---|---|
| Heap and stack for an idle carrier, of 3,000 | 4.3 KB | 58.7 KB |
| Goroutines for a carrier | 0 | 6 |
| Echoes, 16 carriers in bursts of 16 | 311,000 to 327,000 | 33,700 to 35,100 |
| Echoes, 500 carriers one at a time | 70,200 to 73,600 | 10,000 to 11,900 |
| Lines of our own | about 1,200 | about 200, without the browser's hello or help under loss |

The prototypes had suggested a factor of two in rate, and this gave seven to nine. The likely reasons, not profiled: the
product's socket layer reads and writes in batches, while the stack hands each packet through several goroutines and
acknowledges it; and this rival keeps HTTP/3 running on each connection. A leaner rival would narrow the gap in memory:
the prototype of it had 50 KB and three goroutines.

**What went wrong on the way.** The first run gave the takeover 14 KB a carrier, not 4. The HTTP/3 server's idle timer
kept closed connections alive for 75 s. It is now left unset.

**Why takeover.** Fourteen times less memory and seven times the packets. The DATAGRAM call also blocks when 32 frames
are queued, so one slow client could stall a relay's batch. The price is a packet format to maintain, with its own replay
window and key updates, and a flow that has QUIC's headers but not its habits. That would be the reason to go back: a
censor that checks for acknowledgement patterns or path challenges would pass option 2 and not this.

## What a capture beside Chromium showed

Checking the carrier's headers against RFC 9000, we printed them next to Chromium's for the same relay. Everything was
legal, and one thing was different. Chromium addresses the server by the ID in its first packet for the whole connection.
quic-go moves to a new ID as soon as it is offered one, which is in its second flight, in a long header. So a Chrome hello
followed by a changed ID picked out every carrier, with no decryption and from the third packet.

The library has no switch for it. Dropping the stack's packets once they bear a new ID would fail a dial whose request
happened to be one of them, and a relay that withheld the offer would differ from other quic-go sites. So the client keeps
short-header packets, which carry the offer, from its stack for a second. Only a refusal needs them. At 30% loss the first
echo took 3.8 to 4.5 s at p99 against 4.3 to 4.7 s before, and 0.64 to 0.67 s at the median against 0.64 to 0.69 (three
runs of 4,000 dials each): no difference that the runs can show.

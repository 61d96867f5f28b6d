# Trunks: who watches, and what a handshake may change

## The problem

400 relays and 60 exits make 24,000 trunks, most of them idle at any moment. Still, a relay has to know within about a
second that an exit is gone, since a client's failover waits on that, and one trunk has to carry a fast download.

## Transport

TCP or QUIC between relay and exit would put a second layer of resending and rate control under the session's, and one
loss would stall every carrier on the trunk. WireGuard itself would bring an IP stack that nothing here needs. Neither
was built. The trunk is Noise IK from flynn/noise, with the packet sealing that carriers and joins already use.

## Replayed handshakes

The first message of IK can be replayed. The choices were:

- **A timestamp in the Hello**, as WireGuard has. A relay whose clock steps back is locked out until it catches up.
- **XK**, whose third message proves freshness. But every client holds the exits' keys, so any of them could make an
  exit keep state.
- **IK, with nothing changed until a sealed datagram arrives on the new keys.** Chosen. It needs no clock, and the same
  datagram proves the source address, so an exit never streams to an address that only claimed to ask.

Replays can still fill a relay's eight spare channels and so disturb a handshake that is under way, though never the
channel in use. That takes a place on the path, from which dropping packets is easier. There are no cookies either: a
flood of Hellos is confined to one goroutine and can delay new trunks. If exits' addresses leak, that is the next thing
to add.

## Liveness

A fixed heartbeat fast enough for one second, say five a second, would be 2,000 pings a second at every exit for ever.
Instead silence counts only after something was sent, and an idle trunk is pinged every 5 to 6 s: about 70 a second at
an exit. The data path only raises two flags. One timer per relay reads them, and counts its own ticks, so a relay that
was paused does not wake to declare 60 exits dead.

We considered an unauthenticated "unknown index" reply from a restarted exit. It would save half a second once per
restart, and would make the exit answer junk. The relay says Hello after 0.5 s of silence instead.

Measured on loopback:

| | |
|---|---|
| From a cut under traffic to "dead" | 0.97 s, five times of five |
| From an exit's return, 1.3 s later, to "up" | 0.20 s, five times of five |
| 24,000 trunks, both ends in one process on 4 cores, all started at once | up in 13.7 s, with exactly one completed handshake each |
| The same, idle | 0.56 cores in all, and 6.6 KB a trunk |

## Datagram size

A datagram is just large enough for one full join packet, 1,235 bytes. Larger ones would have to fit each path, and
full packets would not pack two to a 1,500-byte frame anyway. Equal sizes are also what segmentation offload needs, so a
batch is sorted by relay before it is sealed.

| Loopback device, one trunk | Gbit/s |
|---|---|
| Default | 4.8 to 6.6 over several runs |
| MTU 1,500 | 5.5 |
| MTU 1,500, segmented in software | 3.3 |
| MTU 1,200, where offload is refused and datagrams fragment | 0.8 |

## Sealing on other cores

We expected system calls to dominate. With offload they were 45% of a profile, much of it the kernel zeroing pages, and
AES-GCM was 41%. Sealing and sending cost the sender 1.5 to 2 µs a packet. A session is one goroutine at the exit, so the
trunk alone held it to about 5 Gbit/s, however many relays it used.

Batches of 16 or more datagrams for one relay are now handed to a goroutine that lives while that trunk has a backlog.

| One sender, two runs each | In line, Gbit/s | Handed over, Gbit/s | CPU seconds for 10 Gbit, both ends |
|---|---|---|---|
| 1 relay | 5.0, 5.5 | 5.1, 5.2 | 3.2 against 4.5 |
| 4 relays | 4.9, 4.7 | 10.6, 10.9 | 4.3 against 6.1 |

So it buys a single session's top speed with 40% more CPU for those packets. Short batches stay in line. With two cores
it gained little or nothing, and there it is off. These figures are for the trunk alone; [open-link.md](open-link.md)
has a whole download's.

Authenticating the join packets without encrypting them again would save part of the AES time. It was not tried: their
clear headers would let whoever watches a trunk count each carrier's joins and packets.

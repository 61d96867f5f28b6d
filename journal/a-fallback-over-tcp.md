# A fallback over TCP

This follows [A minute without service, though relays work](bugs/blocked-relays-or-blocked-udp.md).

## The problem

When UDP is blocked under a running client, its four quic carriers fall silent together, as they do in a blackout and when their relays are blocked. Its three quick dials are quic, and the next may leave only 29 s later.
At 30% loss the stall was 46 s at the median over 100 seeds, and 63 s in an earlier set. The aim was 10 s. **It is met only from the second block on a network.**

## Options

Seconds on `lossy`, from `larchway lab scorecard`. The first three rows have 100 seeds and the others 40. With 40 seeds the second row's median was 9 s, so medians near 10 s are uncertain.

| An outage's quick dials | `udp-blocked`: median, p90 | `blocked-8`: mean stall | `blackout`: recovery p90 | Also |
|---|---|---|---|---|
| quic three times (kept) | 46, 81 | 15 | 2.3 | |
| quic, then two single shots of tls | 19, 65 | 26 | 4.8 | |
| quic, then tls with repeats | 21, 68 | 24 | 3.0 | |
| The same, and a third dial | 11, 42 | 14 | 16 | |
| quic twice, then one shot of tls | 36, 65 | 19 | 2.8 | |
| tls with repeats first | 6, 81 | 19 | 12 | `blocked` goes from 2.2 to 5.3 |
| Unchanged, but one of the four carriers is always tls (ad39a5a7) | 1.0, 1.8 | 10 | 2.2 | see below |

Every order of dials buys its gain from a more common fault, because all draw on the same six places. Only a carrier that is already open avoids that, and it also shows at once that the link is up.

That carrier costs every user something every day:

| | Four quic | Three quic and one tls |
|---|---|---|
| `chat`, MB an hour | 4.9 | 6.4 |
| `throttled`, seconds until half of the rate is back, median | 10.5 | 21 |
| `blocked`, stall at the median and p90 | 2.2, 2.6 | 2.5, 3.2 |
| The tls carrier is abandoned and revives, on `calm` | | about twice a minute |

Relays would also hold a TCP connection for every session, which we did not measure.

## The choice

The client keeps the tls carrier only on a network where UDP has worked and then been blocked, within the last week. A network that does so once is the likeliest to do so again, and the others pay nothing.
`TestASecondBlockOfUDPNeedsNoDial` shows it.

Keeping it everywhere is a change of one line, in `keepsFallback`. It would be worth that if the fallback were pinged less often, and if the comparison of speeds knew to leave it out. Pinging it less needs an exception to the three seconds, like that of `--save-data`.

## The third dial is now tls, unless flows freeze

The rule that kept an outage's three quick dials to quic applied from 2.5% loss each way, where a single shot over TCP nearly always passes. With 100 seeds each, on `lossy` and on drawn networks:

| Quick dials | `udp-blocked`: median | `blocked-8`: mean stall | `blackout`: recovery p90 |
|---|---|---|---|
| quic three times | 46, 32 | 16, 14 | 1.9, 3.3 |
| **quic twice, then tls** | 33, 18 | 18, 17 | 2.0, 3.3 |
| quic, tls with repeats, quic | 24, 10 | 18, 16 | 4.7, 3.3 |

In the last row the repeats take the place of the flow that probes, and a blackout of 32 s stalled a client for 66. The first row's order stays where flows freeze, since blocked relays are likelier there.

The aim of 10 s is still missed. About half of these runs meet the block in a client's first minute, when the limit leaves it one quick dial. No order of dials helps those.

A client with one tls carrier also tried quic again while its second was still shaking hands. At 30% loss that handshake often stalls, and the quic dial then took the minute's last place. Another tls dial now comes first.

## TCP first after a joint silence, on every network

Where flows freeze, a client now [turns to TCP](bugs/dials-after-udp-is-lost.md) when its carriers over UDP fall silent together. We tried that everywhere, in the commit "Turn to TCP after any joint silence of UDP", and then only where under 12% of pings are lost.
The aim was a median stall under 17 s with no slower end of blackouts. These are seconds, with 100 seeds each.

| Network | TCP comes early | `udp-blocked`: median | `blackout`: recovery p90 | `blocked-8`: mean stall | `blocked-early`: p90 |
|---|---|---|---|---|---|
| `lossy` | Only where flows freeze (kept) | 34.7 | 2.5 | 14 | 2.3 |
| | Everywhere | 12.3 | 3.8 | 23 | 8.3 |
| drawn | Only where flows freeze (kept) | 11.2 | 3.4 | 14 | 16 |
| | Also with little loss | 4.4 | 4.1 | 16 | 29 |

Both meet the first aim and miss the second, though the blackouts' ranges overlap. Both also make a block of the relays last longer, so neither was kept.

## Two slips in a long outage

A change elsewhere gave three seeds of `TestServiceReturnsSoonWhileSomeRelayWorks` other histories, which passed its ceilings. Their traces showed two faults of the dialer's own.

- With 10 of 12 relays blocked, one of the two that worked had no dial in 225 s. A demerit lapses after two minutes, so relays that had ignored a dial drew level with it. An untried relay now wins that tie.
- At 30% loss, three single SYNs in a row went unanswered. The next dial had room to repeat its SYN after 5 to 7 s, and waited the usual 16. It now goes as soon as it has room, if loss may explain the silence so far.

With both changes, the longest stalls of ten seeds fell from 111 to 104 s on `udp-blocked`, from 79 to 68 s on `blocked-8`, and from no end to 95 s on `blocked-10`. We did not measure them apart.

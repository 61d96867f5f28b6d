# Fetches took seconds behind a box that reassembles TCP

**The fault.** Behind `tcp-reassemble`, at 3% loss, a phone's median fetch took 1.3 to 3.3 s where VLESS's took 0.4 s, and streams stalled for over 5 s. At 30% no fetch ended.
Such a box holds each segment until all before it have come. No receiver sees a hole, so none sends a SACK, and only a timer repairs a loss. VLESS has a connection for each fetch, so a loss holds up one fetch. We have three for everything.

Loss in one direction at a time showed that each had causes of its own: the median was 1,035 ms with loss upwards, and 507 ms with loss downwards.

| Cause, from captures at the client | Remedy |
|---|---|
| The relay acknowledged a released burst in pairs. The phone's kernel took each pair's wait for a round trip, so its timeout grew from 0.2 s to the cap of 1 s | One acknowledgement for a resend and all that it releases (`usertcp/held.go`) |
| Linux puts its tail loss probe off at each write, and the timeout after it. A trickle of pings and our own tail probes kept one hole open for 1.1 s | The relay tells the client of the box. The client then writes nothing behind a segment that is overdue, and sends no tail probes (`tls/held.go`) |
| The client sent 45 segments a second on each carrier, most of them small, and each risked a hole | It gathers messages for half a round trip, which leaves about 20 |
| Each hole waited for the kernel's timer | Bare acknowledgements pass the box, and tell how far the phone has sent. The relay sends a SACK for one later segment, which most likely waits in the box, and the kernel resends at once |
| The relay's probes went to each segment in turn, though only the first could pass. Then it resent the whole window | It resends from the first alone, and two for each that releases nothing (`usertcp/unsacked.go`) |
| The resend had a newer timestamp than the segments that it released, so the client's kernel refused them all (PAWS) | Behind the box, every copy has the first one's timestamp |
| One hole is repaired in a round trip, and a window has several | Each segment is sent two to five times, until one in 250 makes a hole |

Each step was measured on top of those before it, in one or two runs of 25 s on a busy machine. Cells are the median fetch in ms.

| Step | 3% upwards | 3% downwards | 30% downwards | 3% both ways | 10% both ways |
|---|---|---|---|---|---|
| Before | 1,035 | 507 | none ends | 1,535 to 2,269 | |
| One acknowledgement; copies | 569 to 705 | 226 to 305 | none ends | 568 to 975 | 3,497 to 14,410 |
| The first timestamp | | 244 | 1,206 to 1,443 | 1,096 to 1,705 | 5,471 to 10,550 |
| Gathering | | | | 559 to 991 | 5,694 to 7,031 |
| No writes behind a hole | | | | 394 to 831 | 2,146 to 2,285 |
| The exit paces the carriers | | | | 924 | 3,146 |
| A SACK by guess | | | | 440 | 1,307 |
| The same, without gathering | | | | 519 | 2,095 |

## What failed

- Treating every connection as boxed until its first SACK broke two tests of slow links, where a long queue looks the same. So the box must be shown: by segments that a resend releases, by the peer's refusal of them, or by the other direction.
- Measuring no round trip of a segment that left before any resend hid the link's queue, since needless probes counted too. Only a resend that ends a silence now does.
- Keeping the client's packets off a carrier that is half a round trip overdue gave 680 ms against 831, and a worse tail (three runs each). It was left out.
- One write in a round trip was no better than two.
- Sending no copies from the client while all its carriers are late gave 720 ms against 924 at 3%, and 2,804 against 3,146 at 10%. Behind `strict` at 30% it gave 5,907 against 3,705, so it was left out.

## What is left

At 30% loss a phone's kernel passes about three segments for each timeout, which is some 6 KB a second on a carrier. The main job sends 26 KB a second upwards, so streams still stall.
In one model run of twelve at 30%, the sender never recognised the box.

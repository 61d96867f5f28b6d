# The first packets

This follows [the marks](marks.md), [the lengths of tls records](tls-record-lengths.md) and [hiding from scans](hiding-from-scans.md).

## The problem

We capture twelve clients beside about 140 connections of Chromium 156 to nginx 1.22 and Caddy, and test rules of the kinds that censors are known to write.
One of them is learned anew from each capture: two ranges on the sizes of the first six packets each way. A rule *separates* if it flags a quarter of some group of carriers and at most 5% of the browser's connections.

| Rule, with no loss | Before | After | Cure |
|---|---|---|---|
| quic: three like packets among the first, each way | 14 of 20 | Does not separate | Copies are padded to unlike sizes |
| quic: the relay's handshake datagrams are under 1,250 | 20 of 20 | The same | Its flight is widened to 1,280 |
| tls: the hello offers only HTTP/1.1 | 23 of 23 | The same | It offers HTTP/2 |
| Learned, quic | 20 of 20, and 0 of 56 | 4 to 6 of 20, and 2 to 6 of 56 | Each end draws a page load |
| Learned, tls | 18 of 23, and 1 of 82 | 2 to 9 of 23, and 2 to 9 of 82 | Each end draws its first records |
| quic: no bare acknowledgement; no probe of the MTU | 20 of 20 | Does not separate | Blank packets |
| quic: 5 s of only small packets | 10 of 20 | The same | A third ping in a row is padded |
| tls: IP's identification jumps | 15 of 15 | The same | The kernel's count is continued |
| tls: five records of 1,223 | 7 of 15 | The same | Each session draws its full size |

The first column is against Caddy 2.6.2, and the second against 2.11.2. Every capture with no loss passed once all the cures were in. **At 30% loss about half do not.**
Of the last three, one passed. In one, a learned rule flagged 7 of 20 quic carriers and 2 of 69 others. In the other, one carrier in a group of four had lost every wide datagram.
With groups so small, chance decides some runs, but the learned rules under loss keep finding our messages of 40 to 750 bytes, which move up into the places of lost packets.

**The baseline must be a current Caddy.** Release 2.6.2 begins with datagrams of 24, 24 and 289 bytes, and 2.11 with 31 and 292, as a relay's stack does. No opening can match both, and a learned rule tells
the two releases apart. Faking the old one under a post-quantum handshake, which it lacks, would show what no server does.

## What it costs

| Old and new side by side, on two busy cores | Before | After |
|---|---|---|
| `lossy`, fetch p99 of four seeds, ms | 306 (280 to 320) | 288 (280 to 296) |
| `all-freeze`, first 70 s, twelve seeds, KB/s | 0.54 (0.17 to 0.62) | 0.48 (0.10 to 0.82) |
| The same with probes put off, sixteen seeds | 0.47 (0.22 to 0.71) | 0.41 (0.00 to 0.70) |

**`all-freeze` was meant to carry no less, and carries about an eighth less in its first 70 s.** A client's first dials are not yet lean, and each opening takes 4 to 5 KB of an allowance by our estimate.
We guessed that the probes were to blame, and putting them off did not close the gap. Going lean after the first freeze might, and was not tried. Both rows precede the longer openings for lossy handshakes.

## Choices for quic

**Keep the Hello's copies.** Dropping them would cost a lossy first dial a round trip. Padded apart, they look like a page's parallel requests.

**Blanks, and no new format.** A message can have only 255 bytes of padding, and a client cannot know its relay's release before its first flight. So a place that no message fits gets a packet that earlier releases ignore.
Messages of one batch are reordered to need few.

**1,280, and not 1,252.** The smaller size passes the rule and every 1280-byte path, but is that of older servers. The stack cannot cut a flight twice, so it still makes 1,232, and the carrier widens that.
Our first version widened only the first sending, and under loss the rule flagged 6 of 20. Now one copy of each repeat is wide too. A path under 1,308 bytes pays a round trip.
The second datagram's filler is noise after the packet, since only the stack has its keys. Anyone who reads its length field can see that. Later full datagrams still have 1,232 bytes.

## Choices for tls

| Design | Outcome |
|---|---|
| Log in by a request in real HTTP/2 | Not built. The server's first records would be Go's 62, 30 and 26, which only 4 of the 82 baseline connections have, so the learned rule would flag every carrier. It is the most consistent design, and may be the better one against a real population. |
| Choose HTTP/1.1 for everyone | Not built. A visitor would see a server that no Caddy is. |
| Sign the hello, and choose HTTP/1.1 for that alone (chosen) | It costs nothing. The choice is encrypted, but makes one record 6 bytes longer than a visitor's. |

A proxy chooses HTTP/2 whatever we sign, and nginx passes no WebSocket in that. The carrier is then [ordinary requests](ordinary-requests.md), whose p99 was 0.8 to 1.2 times a WebSocket's, with worse calls.
Their first records were as regular as the old ones, and a learned rule flagged 7 of 23 until one to three empty requests went beside the first. The client falls back to a WebSocket's hello when the proxy objects.
A relay of an earlier release also chooses HTTP/2, and refuses. That costs a client one dial, or 1 s in our test.

**Full records.** A 1280-byte path leaves no room to pad one, so they must shrink. Padding only on wide paths would have left each client's oldest carrier marked. The exit draws 4 to 64 bytes for each session, and the relay for each carrier's filler.
That smears the peak and no more: a rule on the range would still find it. The simulator does not trim.

**The identification.** No socket option reads it. A transmit timestamp returns a copy of the packet, so one write of the handshake asks for that. The copy must be read before the socket fills, or Go's poller takes it for an error.

## Uploads by GET

Some domestic CDNs pass no other method. A flag in the relay's record would need the operator to know that, so the client finds out: until a POST has passed, a refused one is repeated as a GET under the same number.
The data goes in the query, which such a CDN must pass already, and not in a header. Our first version let a large POST leave before the first answer, and lost it. Early uploads now fit an address. Its speed is not measured.

## A check by somebody else

### Behind a proxy, the hello is a WebSocket's again

This is the main job of a phone through nginx 1.22 on `clean,loss=1%`, with three seeds of 45 s, on two cores whose timers were 5 ms late at p99. The first column is ded8c3e9.

| Hello | A WebSocket's, before | A page's, nginx as in the manual | A page's, no limit on requests | A WebSocket's, now |
|---|---|---|---|---|
| Download, Mbit/s | 13.1 | 5.9 | 4.6 | 12.8 |
| Page p95, ms | 3,232 | 4,231 | 4,152 | 3,369 |
| Fetch p99, ms | 1,481 | 1,067 | 568 | 1,446 |
| Call on time downwards, % | 73 | 93 | 98 | 72 |
| Dials | 4 | 6 | 4 | 4 |

We expected worse calls, and they were better, as were fetches, most likely since the link was under half full. But the download lost over half of its rate, and [a healthy carrier was abandoned](ordinary-requests.md#on-a-phone) about ten times in a run.
With nginx's default limit, the client also lost three carriers in its first 20 s, and then sent a WebSocket's hello anyway.

So a relay whose record says that it is behind a proxy gets that hello from the start. A hop passes the hello on unread, and keeps the page's. **The price is that the rule on HTTP/1.1 flags all such carriers again**, so no capture that has them passes.
That rule also flags every WebSocket of a real Chromium. An operator who fears it can give `--cdn-host`.

### What the openings cost a newcomer

New clients began together behind the socket middlebox, which cannot lose TCP segments. Each build had a fleet of eight relays, and one run. The last column is the new build with no drawn openings.

| | ded8c3e9 | With openings | Without |
|---|---|---|---|
| `all-freeze`, 24 clients, mean KB in the first 55 s | 17.6 ± 1.5 | 12.6 ± 1.0 | 20.7 ± 1.4 |
| The same in 130 s | 108 ± 2 | 92 ± 3 | 100 ± 2 |
| `hostile` with no burns, 40 clients, wait for the first 10 KB, p50 and p90, s | 3.0, 4.9 | 3.4, 6.9 | 2.9, 4.6 |
| `freeze-25`, 24 clients, mean KB in 45 s, of a fetch of 10 | 4.6 | 0.1 | 2.1 |

So the cost is real: about 8 KB in the first minute where every flow freezes. **It was not mended.** The openings explain half of the gap at 130 s, and we did not find the rest. A p90 of 40 clients is weak evidence.
Leaving the openings out after a first freeze would regain most of it. But on `hostile` about half of the newcomers meet one, and their lasting carriers would then be undisguised, on the very networks that have a censor. That was not built.

### What held

| Tried | Outcome |
|---|---|
| Clients and nodes of 66f486e9 and of this build, in all four pairs, on each kind, with one relay | Every byte was right. A new client's first tls dial to an old relay failed, which cost 1.1 s. |
| An MTU of 1,280 at the client, on each kind. For quic, also longer packets lost in silence, and 1,280 or 1,400 at the relay | Old and new clients lost no further dial, and quic fetched 1 MB within 0.2 s. |
| An nginx that refuses all but GET, with no delay | It saw one POST. An echo of 2 MB was right, and took 1.2 s. |

`setup --domain` was only read.

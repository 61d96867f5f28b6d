# Arriving with no UDP

## The problem

Everybody in [`people`](people.md) is a newcomer, and stays for 150 s. So each second of slow fetches that the average user has at the start is 0.67% of all fetches, and the whole p99 allows 1%.

We ran 40 users for 8 s each, with `lab bench people --users 40 --seed 501 --for 8s`. A user's *slow seconds* are its fetches of over 1.7 s, divided by the five that it makes in a second.
The *backlog* is the fetches that began before its first lasting carrier was up. The two middle columns are medians, in seconds.

| | Users | That carrier is up after | Half of the backlog takes a further | Slow seconds, mean |
|---|---|---|---|---|
| UDP, and the first carrier lasts | 8 | 0.13 | 0.62 | 0 |
| UDP, and it freezes | 9 | 1.52 | 1.21 | 3.5 |
| No UDP, and the first tls carrier lasts | 12 | 1.94 | 1.93 | 4.7 |
| No UDP, and it freezes | 8 | 3.49 | 2.32 | 4.3 |

That is over 2% of all fetches. The second row has a user who lost UDP after 2 s, and two whose rate collapsed beside a neighbour.

## What the backlog waits for

The session model, with the relay's own TCP, played 200 drawn users with no UDP. Their carriers joined 1.3 s and four round trips after the start, and then every 1.25 s. None froze, and no handshake lost a packet.

| | Slow seconds | With under 3% loss | With more | Beside a neighbour |
|---|---|---|---|---|
| The main job | 2.29 | 1.24 | 2.94 | 2.59 |
| Without its download | 2.21 | 1.23 | 2.74 | 2.63 |
| Fetches alone | 1.67 | 0.97 | 2.07 | 1.91 |
| The main job, over quic carriers that join at the same times | 1.58 | 1.14 | 1.73 | 1.90 |

We had guessed that the download got in the backlog's way, and meant to hold it back. That would gain nothing. Two thirds of the cost is the late start itself, and the rest is TCP's holes.

## What was changed

**A frozen tls carrier held its packets for a second more.** Over quic, a prompt join already had them resent. Over tls each end waited for its timeouts, which every reinjection restarted.
And an exit that had had nothing to send could not know of the freeze, so it sent its replies into that carrier. A join now ends the first wait. It also has a quiet carrier on trial probed before that gets data.

| With eight fetches on `clean`, in the model | The last ends after the next join, s |
|---|---|
| Before | 1.2 |
| Only the probe | 0.7 to 1.15, if the carrier froze with requests in it |
| Both | 0.61 at most |

In the simulator, a newcomer's first fetch then ends 0.87 s after its good carrier is up, where it took 1.18 s. That shortens the longest waits, and leaves as many over 1.7 s.

**A dial to quic came between two over tls.** When a first handshake over tls had repeated its SYN, the client tried UDP again before a second tls carrier, to keep a place for a restart.
If the first then froze, that cost 1.3 s. It now goes to a relay that the fleet vouches for, unless it trusts the carrier that it has. We saw this in one real user of 20, and did not measure the gain.

## What was weighed and left

| Option | Gain, as a share of all fetches | Against |
|---|---|---|
| Dial tls first | About 0.4%, by estimate | [It was tried](time-without-a-carrier.md#what-was-tried-and-not-kept). Users with UDP start more slowly, and with fewer dials in hand |
| Turn to tls after 1.05 s and not 1.3 | 0.1% | The quic dial could not repeat itself, since a censor may first see the repeat. At 30% loss more users with UDP would land on tls |
| Time the gap after a tls dial from its SYN, and not from the answer | 0.05% | A SYN can wait in a queue, and the next dial could then be seen under a second later |
| A signed ranking of relays in the link | None here | The bench's links are older than all that its fleet knows |

A client that has run on a network before remembers that it has no UDP, and which relays last. So this is the cost of a first start.

## The carriers after the first

In 40 real visits, 48 of the 100 dials that users with no UDP made in their second minute went to a relay that freezes. For users with UDP it was 4 of 70, with the same advice.

A client tries UDP two or three times before it gives that up, each time at the best relay that is free. Each failure was held against that relay, so its dials over TCP went to the unknown ones, which by then mostly freeze.
A relay that the fleet vouches for, and that has failed only over UDP, is now *pardoned* while no dial over UDP is answered. In 21 groups of `lab outages`, the second minute's tls dials then brought 318 lasting carriers from 433, where they had brought 247 from 457.

Two more changes are for users [behind a proxy](behind-a-proxy.md), whose rate grows with their number of carriers. Each has a test, and neither was measured by itself with real packets.

- Such a client spends its first minute's dials on tls before it tries UDP again, and a queue on its link no longer puts spares off.
- A silent tls carrier gives up its place after 20 s, on any network. It used to keep it until it was blamed, which takes a minute where no user has UDP.

# A session expired if UDP and the CDN were both blocked in its outage

**Found by** an independent tester who recorded clients' requests, a model.

**Cause.** A parked quic flow takes two of the last minute's six places. The rest paid for two dials over UDP and one over TCP, which took two places so that it could wait 1.15 s. That one went to the CDN.

**Fix.** If relays of both sorts may work, each slot over TCP says which sort it is for. On a quick link with no loss, the one dial becomes two single shots, both after the five minutes.
The limit on dials is as it was.

These are the sessions that expired, of 12 simulated seeds, before and after. Three of seven relays were behind a CDN, and every second seed had a change of address.

| Network | Blocked in the outage | 240 s | 290 s | 296 s | 300 s |
|---|---|---|---|---|---|
| `clean` | UDP and the CDN | 12, 0 | 12, 0 | 12, 0 | 12, 0 |
| `clean` | UDP, the CDN, or UDP and the plain relays | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `clean` with no UDP | the CDN | 0, 0 | 0, 0 | 2, 0 | 1, 0 |
| `tcp-only` | the CDN | 0, 0 | 0, 0 | 2, 0 | 2, 0 |
| `tcp-only` | the plain relays | 5, 0 | 5, 0 | 3, 5 | 4, 6 |

**What was undone.** A lossy link, a slow one or a second uplink needs more places, so at first the parked flow was given up there, 72 s before the deadline. On `lossy` with both blocks, 1 session of 12 then expired up to 290 s, and all still did from 296 s on.
A tester of the fix, a model, showed the price (`cdn-and-two-uplinks-lose-parked-flow`). With nothing blocked, an outage of 250 s lasted until the last call, and on an uplink with a round trip of 1.3 s all 6 sessions expired.
That is worse than the bug, so those clients keep their parked flow and their one slot.

**Cost.** In a network with both sorts, a quick link that comes back with only TCP must now have a round trip under 0.95 s, where it was 1.15 s.

**Tests.** `TestALastCallGetsPastABlockedCDNWithoutUDP` was seen to fail without the fix, and `TestACDNCostsNoOutageItsParkedFlow` with the part that was undone.
`TestALastCallReachesACDNThatAloneIsLeft` keeps the opposite case. The third attempt, below, cured slow and lossy links, and [the last section](#two-uplinks-six-ways-and-six-shots) two uplinks.

## A second attempt: leave UDP to the parked flow

Beside a parked flow, a slow or lossy link has four places. We gave two to a dial to the CDN at 4.25 s before the deadline, two to a dial to a plain relay at 9.15 s, and none to UDP.
That passes the slow link's test. These are the sessions that expired, of 24 seeds, as it is and with the attempt. Every second seed had a change of address.

| Network | Blocked in the outage | 270 s | 297 s | 300 s |
|---|---|---|---|---|
| `clean,rtt=900ms` | UDP and the CDN | 24, 0 | 24, 24 | 24, 24 |
| | UDP | 0, 0 | 0, 0 | 24, 0 |
| | the CDN | 0, 0 | 0, 23 | 0, 24 |
| `lossy` | UDP and the CDN | 24, 8 | 24, 16 | 24, 24 |
| | UDP | 3, 0 | 3, 2 | 13, 3 |
| | the CDN | 0, 0 | 1, 5 | 1, 11 |
| | the CDN and the relays in use | 1, 8 | 1, 16 | 1, 24 |
| `lossy,rtt=400ms` | nothing | 0, 0 | 0, 5 | 0, 7 |
| | UDP and the CDN | 24, 10 | 24, 20 | 24, 24 |
| | the CDN and the relays in use | 0, 9 | 0, 20 | 0, 24 |

It was not kept, since it loses sessions with one block or none. The parked flow may not probe while a dial is under way, and its relay may be blocked, so it is no substitute for a dial over UDP.
The four ways need seven places: two for the parked flow, one for UDP, and two for each dial over TCP that can wait for a slow answer or repeat a lost SYN. Both attempts only chose which to leave out.

The second row shows a margin that has nothing to do with a CDN. With UDP blocked, an outage of 300 s expired all of 4 sessions at a round trip of 900 ms, and none at 700 ms or after 299 s.

## A third attempt, which was kept: one look in place of the parked flow

The parked flow takes two places to notice the link's return. One dial over UDP, 33 s before the deadline, does that for one place, though less promptly. So on a slow or lossy link with one uplink, the flow is closed 72 s before the deadline.
The six places go to that look, one last dial over UDP, and two each for the CDN and a plain relay. The limit is counted as before.

These are the sessions that expired, before and after. Every second seed had a change of address.

| Network | Blocked in the outage | Seeds | 280 s | 297 s | 300 s |
|---|---|---|---|---|---|
| `clean,rtt=900ms` | UDP and the CDN | 4 | 4, 0 | 4, 4 | 4, 4 |
| `lossy` | UDP and the CDN | 24 | 24, 0 | 24, 24 | 24, 24 |
| | UDP | 24 | 3, 0 | 3, 6 | 13, 14 |
| `lossy,rtt=400ms` | UDP and the CDN | 24 | 24, 6 | 24, 24 | 24, 24 |
| | UDP | 24 | 3, 1 | 4, 6 | 13, 17 |

With nothing blocked, the CDN, or the CDN and the relays in use, 5 of 216 lossy runs expired before and 7 after, with the CDN's dial 2 s earlier than it is now. Starting that dial at 6.3 or 7.3 s before the deadline, and not 5.3 s, lost every lossy session at 300 s with UDP blocked.

The test of the lossy story, whose seeds are others, loses 8 sessions of 50 at 280 s. That is near the 13% in which all three SYNs fail.

**The cost.** An outage that ends in its last 72 s can wait up to 40 s for the next dial.

**Two uplinks were left as they were.** Four single shots over TCP and two over UDP take all six places. That leaves none for the look, and no shot that a slow uplink could answer, which is what undid the first attempt.

## The third SYN must be heard

As first kept, that call lost more sessions in an outage's last three seconds when only UDP was blocked. A tester, a model, showed that this was no chance.
The CDN's dial sent its third SYN 50 ms before it was given up, too late for any answer, and all three SYNs to the plain relay came before 297 s.

The CDN's dial now starts 0.3 s earlier and waits that much longer. The plain relay's comes as close before it as the gap between dials allows, 1.25 s later than it was.
These are the sessions that expired on `lossy`.

| Blocked | Outage | Before the third attempt | As first kept | Plain dial at 8.45 s, for 2.05 s | Now |
|---|---|---|---|---|---|
| UDP | 297 s | 14 of 100 | 27 of 100 | 16 of 100 | 9 of 100 |
| UDP | 300 s | 48 of 100 | 49 of 100 | 31 of 60 | 24 of 60 |
| UDP and the CDN | 280 s | all, as above | 7 of 60 | 15 of 60 | 7 of 60 |

The first guess, in the fifth column, moved only the plain relay's dial and wasted its third SYN too. That is how the cause was found.
A network with no CDN, and a client that had no UDP before its outage, never use these slots. A lossy link with a longer round trip was not measured again.

## Two uplinks: six ways and six shots

Two uplinks, each with UDP, a CDN and plain relays, make six ways, and a minute has six places. So the client closes its parked flow 72 s before the deadline and gives each way one shot.
The first attempt failed on an uplink that came back slow. Since then a shot over UDP has learned to listen for 3.35 s, so what matters is how early it leaves.

We tried three orders. The table has the sessions that expired, of 12: four seeds each of outages of 250, 296 and 300 s. The two figures are for the first uplink coming back alone, and for the second.
The columns say how long before the deadline the first uplink has its shot over UDP.

| Network | Blocked in the outage | With the parked flow | 2 s | 5.4 s | 4.25 s, as kept |
|---|---|---|---|---|---|
| `clean` | the CDN | 0, 0 | 0, 0 | 4, 0 | 0, 0 |
| | UDP | 0, 12 | 0, 0 | 0, 0 | 0, 0 |
| | UDP and the CDN | 12, 12 | 4, 0 | 4, 0 | 4, 0 |
| | UDP and the plain relays | 0, 12 | 0, 4 | 0, 4 | 0, 4 |
| `clean`, back with a round trip of 2 s | nothing | 4, 0 | 12, 0 | 4, 0 | 0, 0 |
| `lossy` | the CDN | 0, 0 | 0, 3 | 4, 3 | 0, 0 |
| | UDP | 9, 12 | 7, 8 | 9, 10 | 9, 9 |
| | UDP and the CDN | 12, 12 | 10, 12 | 10, 12 | 11, 8 |

The second row was a surprise: the bug needed no blocked CDN. In the run that we traced, a long dial to the CDN had silenced the parked flow until its NAT forgot it. It then took three places, and the second uplink had no try over TCP.

The last column has an order of its own for a lossy link, with the shots over TCP first. With UDP at 3.1 s and the second uplink's at 0.9 s, that uplink lost 10 of 12 lossy sessions with nothing blocked.

**The cost.** With two uplinks and both sorts of relay, an outage that ends in its last 72 s lasts until the last call.

**What is left.** Every expiry of the last column on `clean` is at 300 s. Dials are a second apart, so four fit after the five minutes, and two ways have their shots up to 2 s before.
At 30% loss one SYN is answered half of the time, and no way has a place for a second. A link that is known to be too slow for a single shot keeps its parked flow and the old slots.

**Tests.** `TestTheLastCallTriesEachSortOfRelayOnEachUplink` fails without the fix. `TestSixLastShotsReachASlowOrLossyUplink` holds what the parked flow did.

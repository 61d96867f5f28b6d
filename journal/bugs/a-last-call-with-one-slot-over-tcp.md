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
`TestALastCallReachesACDNThatAloneIsLeft` keeps the opposite case. `TestASlowLastCallGetsPastABlockedCDNWithoutUDP` is expected to fail.

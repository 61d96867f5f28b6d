# A session expired if UDP and the CDN were both blocked in its outage

**Found by** an independent tester who recorded clients' requests, a model.

**Cause.** A parked quic flow takes two of the last minute's six places. The rest paid for two dials over UDP and one over TCP, which took two places so that it could wait 1.15 s. That one went to the CDN.

**Fix.** If relays of both sorts may work, each slot over TCP says which sort it is for, and each sort has one. On a quick link with no loss, the one dial becomes two single shots, both after the five minutes.
A lossy link, a slow one or a second uplink needs more places, so there the parked flow is given up 72 s before the deadline. The limit on dials is as it was.

These are the sessions that expired, of 12 simulated seeds, before and after. Three of seven relays were behind a CDN, and every second seed had a change of address.

| Network | Blocked in the outage | 240 s | 290 s | 296 s | 300 s |
|---|---|---|---|---|---|
| `clean` | UDP and the CDN | 12, 0 | 12, 0 | 12, 0 | 12, 0 |
| `clean` | UDP, the CDN, or UDP and the plain relays | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `clean` with no UDP | the CDN | 0, 0 | 0, 0 | 2, 0 | 1, 0 |
| `lossy` | UDP and the CDN | 12, 1 | 12, 1 | 12, 12 | 12, 12 |
| `lossy` | UDP and the plain relays | 0, 0 | 0, 0 | 0, 0 | 5, 2 |
| `lossy` | the CDN | 0, 0 | 0, 0 | 2, 1 | 2, 1 |
| `tcp-only` | the CDN | 0, 0 | 0, 0 | 2, 0 | 2, 0 |
| `tcp-only` | the plain relays | 5, 0 | 5, 0 | 3, 5 | 4, 6 |

**What is left.** At 30% loss a dial over TCP needs the last ten seconds to itself, and no two dials may send within a second of each other. So only one sort can have them, and the other's try ends at about 293 s.
With two uplinks there are six tries to make, and only four seconds after the five minutes.

**Cost.** All of it is in networks with both sorts. A quick link that comes back with only TCP must now have a round trip under 0.95 s, where it was 1.15 s.
Where the parked flow is given up, a session whose outage ends after 232 s waits for the last call, as it does where flows freeze.

**Tests.** `TestALastCallGetsPastABlockedCDNWithoutUDP` and `TestALossyLastCallMostlyGetsPastABlockedCDNWithoutUDP` were seen to fail without the fix.
`TestALastCallReachesACDNThatAloneIsLeft` keeps the opposite case, and `TestEachUplinkHasALastTryOfEachSortOfRelay` checks the schedules for two uplinks.

# A carrier that froze beyond a proxy was kept for half a minute

Found by the project's own reading of [vouching](tcp-in-user-space.md#a-lone-carrier), and listed as a known issue with no test. A model then showed it on real processes (`frozen-behind-a-proxy`):
a proxy ends the client's TCP, the link to it loses 5%, and the proxy stops passing bytes upwards. In six runs the carrier was abandoned after 21 to 28 s. The promise is 3 s.

**Cause.** A tls carrier counts its TCP's round trips as its own while there are holes. The proxy went on acknowledging, the exit went on asking, and the loss kept making holes.

**Fix.** TCP's word counts only once it is known to end at the relay. Through a proxy there are two legs, and a message's round trip takes at least twice the shorter one's. The relay tells its TCP's least
round trip along with its first message. The client times the upgrade and its pings, and vouches only if one took under one and a half times the lesser of the two TCPs'. All six runs now take 2.6 s.

On a slow link that is full, no message is that quick. At 64 kbit/s and 10% loss the client then made a median of six dials in a minute, where it had made two. So on a route that has shown a queue,
it is also enough that the two TCPs' least round trips agree within an eighth. That leaves three dials for two (eight runs each). A proxy at the very middle of such a route still goes unnoticed.

**Cost.** About ten bytes for each carrier. A new carrier is not vouched for until one round trip has met no hole, nor is one whose route is much quicker than the relay's answer. Behind a proxy, a
carrier at heavy loss is abandoned more often. With an older relay, which does not tell, only a proxy that is well short of the relay is noticed.

| Option | Against |
|---|---|
| Compare the client's TCP with its pings | A proxy beside the relay passes. |
| Only compare the two TCPs | One half way passes. |
| Vouch only while a hole explains the missing pong | On a lossy link there nearly always is one. |
| Compare TCP's timestamps at both ends | Exact, but the relay must keep and parse each SYN, and some networks rewrite them. |

**Test.** `TestATCPThatEndsAtAProxyIsNotVouchedFor` fails without it.

# Overload behind a proxy: more carriers, and finishing what is begun

This follows [Behind a proxy](behind-a-proxy.md), and changes its order of service.

## The problem

In seed 96301 of `people`, user 10 failed 539 of 780 fetches. That user has no UDP, 9.6% loss each way, a round trip of 181 ms, a proxy that sends by CUBIC and a neighbour's BBR download.
Far users behind CUBIC are 2.1% of all, and twenty of them failed 30% of their fetches. So they alone can make the population's p99 infinite.

| What the path carries, and the load needs | KB/s |
|---|---|
| One carrier at 8% loss and 170 ms, by `ss` on the proxy | 15 to 23 |
| One of user 10's, as its relay sent it | about 14 |
| User 10's three or four | about 45 |
| The fetches | 67 |
| The fetches that user 10 finished | 17 to 21 |

No sender can finish more than about three fifths of those fetches. The traces showed two faults on the way there.

- **Handshakes took the window.** Of the 539, 307 had had their 3,000 bytes of handshake and next to nothing more. A new stream's small flight was quick enough to count as timely, and its 10 KB then went to the back of the late line.
- **These users had 2.3 carriers on average, of four.** The second try of UDP, which can take two of the minute's six dials, went out after 4 to 6 s. The session learns of the proxy about then, since the exit's hint waits in the proxy.
  A frozen or burned carrier kept its place for 20 s, and one dial was kept in reserve. In the model, four carriers in place of three took failures from 7.1% to 1.4%, which no order of service comes near.

## What changed

| Change | Why so |
|---|---|
| The client compares its TCP's least round trip with the relay's, which comes in the relay's first message | Two ends of one TCP agree on it. Only the dialer uses the result, since a wrong one then costs just the order of two dials |
| While a backlog moves at under 2 Mbit/s behind a proxy, a silent carrier keeps its place for 4 s, no dial is kept in reserve, and UDP is tried only for the last place | Nearly all carriers that revived in the traces did so within 3 s |
| A full pool gives up a carrier for the second try of UDP after a minute | With the proxy known early, that try would otherwise never come |
| A stream that has had part of its answer waits six times as long before it steps aside, and is first among the late | What it has had is wasted otherwise |
| Other late flights have three ranks: under 2 s, under 18 s, and older | The first can still be quick. The last would mostly be given up half way |
| A trickle is one byte after 0.8 s, not four after 1.2 s, and a lone path carries no copy of one | The copy could only arrive after the first |
| Long flights do not yield to waiting short ones if a path carries 20 packets a round trip | Behind BBR the short ones wait for holes, and not for window |

The model's BBR now has Linux's rule for a sender with little to say, which the earlier entry used only as a patch.

## What each gained

These have real packets. Each row is twenty far users of `people` behind CUBIC, picked by a filter on the draw that is not in the tree. Seed 501 was used for tuning, with 100 s for each build in turn.
Seed 777 was not, and both builds ran at once for 120 s. Five cores were 86 to 94% busy in the worst 10 s of each run, so none is valid by the lab's rule, though timers were at most 4.1 ms late.

| Seed | Build | Carriers | Over 3 s, % | Over 5 s, % | Failed, % | `P4.progress` |
|---|---|---|---|---|---|---|
| 501 | Before (2cb55afb) | 2.25 | 72 | 58 | 30 | held |
| | The dialer's changes alone | 2.65 | 67 | 51 | 23 | 13 breaches |
| | Those, the order and the trickles | 2.68 | 68 | 43 | 18 | held |
| 777 | Before | 2.29 | 77 | 63 | 36 | held |
| | All | 2.72 | 74 | 49 | 23 | held |

User 10 then failed about 460 fetches in place of 539, in one run of its group whose cores were up to 97% busy. Neither of those two runs broke a promise.

These are from the model, for 46 such users with two to four carriers. Its proxy carries about a third more than Linux's.

| Order of service | Over 2 s; 4 s; 6 s; failed, % |
|---|---|
| Before | 52.9; 35.8; 33.6; 18.7 |
| Begun streams first, and the ranks (kept) | 54.2; 30.3; 26.6; 15.7 |
| Also stepping aside after 600 ms, not 300 | 59.2; 30.5; 25.5; 16.1 |
| Also holding 3 round trips' worth, not 2.4 | 58.7; 31.3; 25.6; 13.9 |
| Also holding 2 | 51.8; 32.2; 28.9; 17.6 |
| Also no datagrams upwards while the exit is overloaded | 53.1; 29.7; 25.7; 14.7 |

The proxy had nothing unsent in a fifth of `ss`'s samples, which is why holding more fails fewer. It makes the others slower, so it was not kept. The last row would stop every user's datagrams for one point.

With 99 other users on one carrier, streams that stood for 5 s fell from 870 to 517 with the new order and trickles, and on two from 73 to 67. But the number of episodes hardly moved, from 26 to 22 and from 3 to 4.
**So `P4.progress` can still break on such a link.** We did not trace those episodes. The proxy's timeouts in a row would explain some, and what the exit sends before it has found the proxy may explain others.

## Behind BBR

These are 33 far users in the model, on a seed that was not used to find the change.

| Long flights | Fetch p50, s | Over 2 s; 3 s, % | Pages failed, % | Download, Mbit/s |
|---|---|---|---|---|
| Yield to short ones that wait (before) | 0.91 | 6.8; 3.3 | 50 | 1.2 |
| Do not beside a wide path (kept) | 0.98 | 8.6; 2.9 | 24 | 1.8 |
| Also hold four round trips' worth, not three | 1.03 | 12.1; 4.5 | 19 | 2.4 |

The last is the commit "Give long flights four round trips behind a proxy that ignores loss", which was taken back. At 8% loss a wide window takes about three round trips to arrive in order, so with three it hardly grows.
That is most of why a download behind BBR gets less than in release 0.4. Each step towards that rate made fetches slower, and they come first.

With real packets, on `tcp-only,loss=8%,rtt=170ms,jitter=25ms,queue=1s,tcp-proxy=bbr`, the gain and the price were both larger. Each row has six seeds of 45 s, which ran side by side with timers 4.8 ms late.

| Long flights | Fetch p99, ms | Pages failed, % | Download, Mbit/s |
|---|---|---|---|
| Yield | 2,085 (1,919 to 2,251) | 98 (87 to 100) | 0.04 |
| Hold 2.2 round trips' worth while short ones wait | 2,274 (1,991 to 2,562) | 55 (0 to 100) | 0.06 |
| Do not yield (kept) | 2,926 (1,899 to 3,206) | 11 (0 to 64) | 1.4 (0.2 to 1.7) |

Three other seeds gave a p99 of 2.3 s before and 4.5 s after (1.9 to 5.8), with 76% of pages failed before and none after. We took the price, since a user who loads no page has no use for quick fetches.
On `tcp-only,loss=5%,tcp-proxy=bbr` the download stayed at 10.4 Mbit/s, where release 0.4 had 13.0.

Behind CUBIC the download and the pages fell for the same reason. At 5% loss the carriers together have about what the fetches and the call need, so whatever a download got, it took from them.

## Users with no UDP and nothing else in the way

The slowest of these have mobile links of under 12 Mbit/s. Forty such users in the model had 7.0% of their fetches over 2 s. Each row changes one thing.

| Change | Over 2 s, % |
|---|---|
| A rate that does not vary | 0.0 |
| UDP passes | 1.9 |
| An uplink of 20 Mbit/s | 4.1 |
| No call | 4.3 |
| No download | 7.0 |
| No loss upwards | 7.0 |

So the cause is a fade, and not our own download. About two fifths go with a wider uplink or with no call, whose packets and repair send 22 KB/s upwards. Nothing was changed for this.

## What gained nothing, and wrong guesses

- Quick acknowledgements at the phone left each carrier at 15 to 21 KB/s, and five runs' failures at 23% against 21%. That settles what the earlier entry left open.
- A hint that the exit is overloaded, with the shorter hope and no reserve, moved the number of carriers only from 2.25 to 2.28. It came after the first minute's dials had been spent.
- We suspected that a jittery link with no proxy passes for one. It hardly did in the model, and forcing the verdict gained nothing.
- A dial with the small hello announces segments of 1,208 bytes, which costs that carrier a sixth of its window. About one carrier in four had them here. That is left as it is.

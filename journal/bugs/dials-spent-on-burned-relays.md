# Dials that were spent on burned relays

## The problem

In [the storms](../storms-after-one-controller.md) a few sessions in a thousand stood for 20 s or more with no carrier, where 66f486e9 stood for 3 to 10 s.

## The cause

When all of a client's relays are burned at once, its carriers fall silent together, just as when UDP is blocked. [The turn to TCP](dials-after-udp-is-lost.md) then dialled those very relays. The simulator's traces show three faults.

1. It dialled every one of them in turn, though the first had ignored TCP too. That took up to four dials, which is over a minute.
2. A client in its first minute has one dial, and spent it there, although the fleet vouched for relays that it had not used.
3. If a quic dial was answered and its carrier then froze, the old carriers' silence was taken for a block of UDP again.

## The fix

A dial over TCP to an unused relay gets past either kind of block, so one that the fleet vouches for comes first. The silent relays have at most every second dial, and none once loss is unlikely to explain their silence.
They come first again when TCP has been answered where UDP was not. At heavy loss, where half of all single SYNs fail, the quick dials are now quic, tls and quic.

These are mean stalls in seconds for a lone client with no advice, over 150 seeds of `lab scorecard --profile hostile,burn-every=0,penalty=2m`. The last column is a median.

| | `blocked` | `blocked-early` | `udp-blocked` |
|---|---|---|---|
| 66f486e9 | 5.0 | 15.5 | 83 |
| ded8c3e9 | 14.6 | 20.1 | 29 |
| The third fault mended, and every second dial | 10.3 | 19.5 | 30 |
| Instead, one dial only to the silent relays | 8.8 | 19.5 | 30 |
| **Every second dial, and quic has the third** | 8.3 | 18.3 | 35 |

So a lone client at 30% loss is still slower after a burn than in 66f486e9. That is the price of the dial over TCP, which more than halves its wait when UDP is blocked.

With advice, we burned the three busiest relays of 14 groups of `lab outages` at 50 s. Of all fetches, those of users with UDP that took over 5 s went from 2.3% to 1.7% with one dial to the silent relays, and to about 1% with vouched relays first.

**The cost.** In 35 ordinary groups, fetches that took over 2 s after a loss of UDP went from 0.33% to 0.46% with the first version. Two more changes brought that back to 0.36%:

- The second carrier is also over TCP. A vouched relay's answer does not show that UDP is blocked, so the client had spent its next dial on quic.
- A tls carrier that falls silent young counts as a sign that flows freeze. An outage leaves nothing to prove a freeze by, so a client with good advice had never learned of any.

When UDP is blocked for all users at once, the fleet finds their relays blocked for quic first. Such a relay is therefore now dialled last, where it used to be left out.

**Tests.** `TestAYoungClientWhoseRelaysAreBurnedDialsOneThatTheFleetVouchesFor` and `TestALoneClientSpendsOneDialOnItsBurnedRelays` fail without the fix.

## A fourth fault, on a link with little loss

All of that was measured at 30% loss, where quic has the first dial. With `--profile clean,freeze=50%,loss=3%`, a lone client still stood far longer than in 66f486e9. Once a carrier came up elsewhere, it forgot that a silent relay had ignored TCP, and went back to the others.
An answer over TCP after such a silence now ends the suspicion of UDP. These are stalls in seconds, as the mean and then the median, over 200 seeds and 100 for 66f486e9.

| | `blocked` | `udp-blocked` |
|---|---|---|
| 66f486e9 | 3.0; 2.2 | 50; 36 |
| ded8c3e9 | 31; 32 | 6.6; 2.5 |
| With the changes above | 21; 22 | 6.9; 2.5 |
| **And this one** | 10.6; 5.3 | 6.9; 2.5 |

At 10% loss it takes `blocked` from 26 to 15, and `udp-blocked` from 10.4 to 11.5. What is left is the first dial, which a client with no advice must stake on one of the two causes.

We did not run the full storm again. One of 600 sessions was too small to show the fault, since no session lost all its carriers with either build.

## Healthy carriers that were closed

The storm on `field` also broke `carriers.kept` more often than before, and we had blamed the thinner probing of a late link. The cause was the same turn to TCP. A fade silences all carriers together too,
and a dial to one of their relays closed that relay's carrier first, even in a pool with room. The carrier now stays open beside the dial, and whichever works first ends the other.

With `lab field --profile field,burn-every=0,penalty=2m --users 1500`, the users who had a promise broken fell from 12 to 7. Failed fetches were 61 in ded8c3e9, 40 with the first fix and 70 with both. They come from a handful of lone
users, who have no advice, so we read nothing into that. `TestAStallOfTheLinkCostsNoCarrierWhereFlowsFreeze` fails without this change.

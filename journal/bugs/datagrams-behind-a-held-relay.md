# Datagrams overtake those that a relay holds

**Found by** a developer, a model. In `TestDatagramsKeepTheirOrderWhenARelayIsHeldUp` a relay holds the busiest flow for 200 ms, and 39 of 3,000 datagrams are overtaken.

**Cause.** A path that misses its answers is soon left, so that a freeze costs a call little. A held relay looks the same until it delivers what it held.

| Attempt | Overtaken | What else happened |
|---|---|---|
| A flow stays on its path while that counts as delivering, though others are preferred | 19 | Not measured |
| It stays until the path has had no receipt for 500 ms | 0 | `TestDatagramsKeepTheirOrderOnALinkWithNoLossAndOutliveTheirPath` failed: 1,000 of 4,000 were lost while three paths froze. |

Neither was kept. The second trades a little disorder, which UDP allows, for half a second of loss at each freeze. The test is still expected to fail.

# Video overtook speech on one flow

**Found by** an independent tester who checked a record of clients' requests, a model (`mixed-sizes-out-of-order`).

**How it showed.** One UDP socket sent a small datagram and a large one every 20 ms. On a link with no loss, the large one arrived first in 3 to 89% of rounds.

**Cause.** A call's small datagrams take turns on the paths, while others keep to one. Each kind remembered only its own last path.

**Fix.** While a flow mixes the two kinds, the call keeps to the others' path. After a pause, that path is the one which the call has just taken. In the tester's case, none of 2,000 was then overtaken.
Our first version noticed a mix only between consecutive datagrams, so two such flows hid each other, as a tester of the fix showed (`two-calls-out-of-order`).

**Cost.** Such a call's speech now shares the fate of its video if that path freezes. Links with loss are unchanged.

**Test.** `TestSpeechAndVideoOnOneFlowKeepTheirOrder`.

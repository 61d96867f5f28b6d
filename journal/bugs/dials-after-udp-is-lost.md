# A client that loses UDP goes on dialling quic

This bug is open.

## The problem

In `people`, users who lose UDP during their visit failed 33% and 43% of their fetches, against 2% for those who never had it. Either the lab or the client could have caused that.

## What we found

We blocked UDP for a group of real clients 40 s into their visit: `lab bench 'people; 40s: set block-udp=true' --users 6 --for 110s`. The four who had UDP failed 31% of their fetches. Their event logs show two causes, and both are the client's.

1. **The dial limit.** Each had made four dials at its start. It spent the fifth on quic, since a burn of its relays looks the same, and then waited out its first minute. That took about 20 s, which alone fails no fetch.
2. **The choice of kind.** Two clients' first tls carriers lasted, and they failed nothing. The other two dialled a relay that freezes. Although tls had been answered, and no quic dial since the block, both went back to quic.
   One spent 8 of its 11 dials after the block on quic, and had not resumed at the end. The other resumed after 84 s. A fetch fails after 30 s.

`rescueKind` gives the lead to the kind with the fewest objections, and a tie goes to quic, which was answered earlier on this network. We read that from the code, and did not trace each cost.

The simulator shows the same on `clean,freeze=50%`, with no loss and none of the lab's phones or boxes. These are 60 seeds, with UDP blocked at 40 s.

| Client | Dials in the next minute; those over quic | Shortest stall | Stalls over 45 s | Longest |
|---|---|---|---|---|
| As it is | 334; 189 | 21 s | 13 | 81 s |
| An experiment: only tls, once tls has been answered | 321; 69 | 21 s | 0 | 27 s |

The experiment only confirms the cause. It never returns to quic, so it is no fix. A fix must take an answered tls handshake, beside unanswered quic dials, as evidence that UDP is blocked, whether or not that carrier then freezes.

Our first guess was the dial limit alone. It sets the 21 s, but the stalls that fail fetches come from dials that were there and were wasted.

`TestAClientThatLosesUDPKeepsToTCPThoughARelayFreezes` holds the case.

# A client that loses UDP goes on dialling quic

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

## The fix

The figures below are from [`lab outages`](../time-without-a-carrier.md), with 50 groups: the percentage of all users' fetches that failed, or took over 2 s, because UDP had been lost. One user in fifteen loses it there.
Each row has the changes above it.

| Change | Failed | Over 2 s |
|---|---|---|
| None (100 groups) | 1.96 | 2.20 |
| An answer over TCP after silence over UDP makes TCP the likelier kind | 1.36 | 2.00 |
| Dials over TCP prefer relays that are known not to freeze, whatever kind showed that | 0.60 | 1.17 |
| TCP has the second quick dial, at the relay of a silent carrier | 0.09 | 0.43 |
| TCP has the first two, and a failed dial to a burned relay is not held against it | 0.004 | 0.16 |

The cause that we had confirmed was the smallest part. The client also threw away what it knew. Its four silent carriers were at the only relays that it had seen outlive a freeze, and an outage avoids the relays that were in use.
So half of its few dials over TCP froze. `dialer/lostudp.go` now keeps those relays, and dials them over TCP.

Several trusted carriers that fall silent together mean a dead link, blocked UDP or blocked relays. In the first case no dial helps. A dial over TCP gets past the second, and in a client's first minute there is only one dial to make.
So TCP goes first, unless over 40% of SYNs would go unanswered. All this applies only where flows are known to freeze. Elsewhere the first tls carrier lasts, and [the order of dials](../a-fallback-over-tcp.md) is as it was.

**Wrong guesses.**

- We first preferred an unused relay that the fleet vouched for, since that dial would get past blocked relays too. With other changes of the same step, failures rose from 0.09% to 0.35%. The fleet's word on a relay that has just been burned is seconds old, and the client's own is not.
- Keeping a tls carrier open wherever flows freeze raised failures from 0.09% to 0.32%. It took the place of a spare, and it is burned as often as any other. When it did survive, the client saw no outage, and spent its spares' dials on quic.
- A client makes one dial over TCP to a relay that has failed it over UDP, [in case only the port is closed](a-closed-udp-port-burns.md). After two burns those silences counted as a block of TCP, just when TCP was needed.

**The cost.** If all of a young client's relays are blocked at once on a network that freezes flows, its one dial goes to one of them, and it waits out its first minute. With little loss it used to be back in 2 s.

**What is left.** The sixth place of a minute is kept for a flow that probes, so a young client has one dial for the outage, or none. That dial sends one SYN. If it is lost, or its relay is burned at the same time, the client waits 20 to 70 s. Those are the fetches that still fail.

**Tests.** `TestAClientThatLosesUDPKeepsToTCPThoughARelayFreezes` and `TestFewOfAGroupsFetchesWaitForACarrier`.

# A short outage cost a young client half a minute

**Found by** CI: `TestWholeDeviceLeaksNothing` failed once, and 13 times in 80 on a crowded machine. A request that was made in an outage of 4 s took over 30.

**Cause.** The outage had begun just before one of the client's first spares was dialled. That dial repeated unanswered, and so took a second place in [the gate](ledger.md). With the dial that an outage is promised, all six were
then taken, and no old flow could probe for the link's return.

**Fix.** While a link has lost nothing and its round trips are under a third of a second, the first three spares over UDP are single shots. Repeats would hardly help there.
A reviewer, a model, showed that three such shots in a row were wasted on far or blocked relays, so they end with the first dial that fails (`TestOnlyOneSpareIsGivenUpAfterASingleShot`).

**Cost.** Such a dial to a blocked relay ends too soon to blame it, so the relay is only avoided, and is tried again at the next start. One to a relay over 0.95 s away is lost. Where the link is lossy or slow, or a dial has failed, spares repeat as before, and such an outage can still cost the rest of the minute (`TestAShortOutageThatMeetsASpareOnALossyLinkEndsAtOnce`, expected to fail).
A starved machine can look so too: on the crowded one, 2 runs of 80 still fail.
On `hostile` nothing moved: 14.8% and 15% of 400 newcomers had a p99 over 2 s.

**Test.** `TestAShortOutageThatMeetsAYoungClientsSpareEndsAtOnce`.

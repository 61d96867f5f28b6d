# A relay with no trunk hid the mirror

**Found by** an independent tester of mirrors and edge cases, a model (`trunkless-relay-hides-mirror`).

**How it showed.** Two of a client's three relays were blocked and moved. The third took carriers, but was cut off from the exits, or was the old process of a
relay that had moved. After 209 s the client was still in `no_exit`, and had never asked its mirror.

**Cause.** Only the plans for a start and an outage could give a dial to the mirror. While any relay answered, the search for one that reaches an exit went
through the known addresses alone.

**Fix.** Once that search has lasted 20 s, the mirror takes one of its dials, and then one a minute. It goes by time and not by failed dials, since there may
be no other relay to dial. The fetch passes the same gate with the same reserve, and is not made where it could still count during a session's last call.
An invite with no mirror never takes this branch. The case is now online after 61 to 82 s (one run each: a new client, a running one, and a moved relay).

**Cost.** A client cannot tell such a relay from a fleet whose exits are all down or long silent, so then too it asks its mirror once a minute.

**The same elsewhere.** Where every carrier freezes, dials follow another plan, which asked no mirror while relays accepted them. A reviewer, a model, found that by reading. That plan now gives the mirror the same turn.

**Tests.** `TestARelayThatReachesNoExitDoesNotHideTheMirror`, `TestWhereAllFreezeARelayThatReachesNoExitDoesNotHideTheMirror`, `TestNoMirrorIsAskedWithoutNeed`, `TestAMirrorTakesNoPlaceFromTheLastCall`.

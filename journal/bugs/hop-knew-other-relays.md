# A hop knew relays that were not its gates

**Found by** an independent tester, a model (`hop-disk-keeps-other-relays`, `relay-made-gate-serves-others`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hop that was started in the folder of its owner's client went on saving the ordinary relays' addresses and secrets | A client keeps what three former links taught it | A hop keeps only what was learned with its own account, and drops the record of dials if there was more | `TestAHopKeepsNothingThatAnotherAccountLearned` |
| After `node set --pool`, ordinary clients used a gate, and the hop a public relay | Clients keep a relay that they know. Only accounts were kept from such a move | The command refuses it | `TestARelayStaysAGateOrAnOrdinaryOne` |

Refusing the folder would have been simpler, but would have stopped a hop of release 0.5 that already runs in one.

**Cost.** A hop that is given a new account forgets the gates that the old one had learned. To change a relay's role, the operator retires it and adds another.

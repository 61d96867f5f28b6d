# Moves that overtook revocations

**Found by** an independent tester of the operator's tools, a model: `revoked-account-learns-new-secret` and `cut-off-exit-tells-revoked-new-secret`.

**How it showed.** Revoked clients were told the addresses and secrets of relays that had been moved afterwards.

**Cause.** The log was sent from its newest entry. A relay also brought its own new record to an exit before its parcels.

**Fix.** Every way to an exit keeps the order. The log is sent by class: revocations, terms, and then the rest. A transfer that has missed an item holds back news of nodes. A relay takes up the operator's change only once it has that exit's parcels, and another exit takes the change from it only after those.

A new relay has no parcels. If it introduces itself, it stays out of the roster until the exit's next visit to a peer. The roster also gives a revoked account nothing, even in the moment before its session is ended.

**Cost.** A node's change waits behind any backlog of terms.

**Tests.** `TestARevokedAccountHasNoRelays`, `TestRevocationsAreSentBeforeARelaysLaterRecord`, `TestARelayBringsRevocationsAcrossACutBeforeItsLaterRecord`, `TestAnExitThatIsBehindTellsNobodyOfANewRelay`.

## An exit that is cut off

If no peer answered for 5 s, a new relay was at first listed all the same, since the exit might be the last. So an exit that was cut off told revoked accounts of it.

A relay that was added after the newest entry in the exit's log proves that the operator has signed something that the exit lacks. Such a relay now waits for a peer or for the log, with no time limit.
The 5 s still apply if the exit has no log or only a part of one, since it would otherwise have no relay to list.

**Cost.** While all other exits are down, a relay that was added with `--offline` is not listed until `fleet sync`.

**Test.** `TestAnExitThatIsCutOffTellsNoRevokedAccountOfANewRelay`.

# A hop's failover was counted as its users' change of address

**Found by** an independent tester, a model (`hop-failover-holds-users-dials`).

**How it showed.** A hop's exit died, and 9 s later the hop was down for 12 s. Its users made three dials and then none for up to 59 s.

**Cause.** An inner relay sees the address of the hop's exit, and reports it as the user's. When it changed, the user's budget charged each quic flow as a new one for certain.

**Fix.** Behind a hop, a new address makes a flow only possibly new. That still holds back the dials that can wait, but not one that an outage promises. A new port at the same address is charged as before.

The same mistake ran the other way too. That address stays the same when a NAT changes the user's, so it wrongly cleared a tls carrier that had been reset. Such a carrier now counts as possibly new, as it does behind a proxy.

**Cost.** When a hop restarts, its users on tls have two carriers for a minute.

**Tests.** `TestAHopsNewExitHoldsBackNoPromisedDial`, `TestAConnectionThroughAHopThatIsCutMayHaveMoved`.

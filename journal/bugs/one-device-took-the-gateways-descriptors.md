# One device took all of a gateway's descriptors

**Found by** an independent tester, a model, as a lead that was run once.

**How it showed.** With a limit of 4,096 open files, as on many routers, one device's direct connections took 3,998, and another's was refused.

**Cause.** Only the session's streams were shared out.

**Fix.** A direct connection must leave as many descriptors free as its device has connections. Otherwise it takes the tunnel, which needs none.

**Test.** `TestOneMachinesDirectConnectionsLeaveDescriptorsForAnother`.

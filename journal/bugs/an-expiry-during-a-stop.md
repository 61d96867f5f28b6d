# An expiry during a stop of the service cost an address

**Found by** a tester of an earlier fix, a model, as a lead.

**How it showed.** An account expired while the service was stopped. Its cell's address was then treated as a revoked account's, and a new one was opened for the next cell.

**Cause.** The distributor was given only the accounts in service. It told an expiry from a revocation by the terms that it last had in memory.

**Fix.** It is given the expired accounts too, so only a revoked one is missing. To store the expiries lost, since an account that was revoked and then expired would pass for a harmless one.

**Cost.** Expired accounts take memory while the accounts are read.

**Test.** `TestAnExpiryCostsNoAddress` now also stops the service. It was seen to fail with the old code, given only the accounts in service.

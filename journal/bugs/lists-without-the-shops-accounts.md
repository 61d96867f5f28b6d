# Lists without the service's accounts

**Found by** an independent tester of the operator's tools, a model: `user-list-misses-shop`.

**How it showed.** With the accounts service on a delegated key, `user list`, `user relays` and `node users` gave the folder's old view, with no warning.

**Cause.** They never asked the exits.

**Fix.** In a network that has an admin they catch up first, and warn if too few exits answer.

**Cost.** In such a network they wait for the exits.

**Tests.** `TestAListHasTheAccountsOfTheService`.

A later tester, a model, found that only `user list` had been changed (`node-users-still-misses-shop`). `node users` and `user relays` now catch up too. `TestCommandsOnRelaysKnowTheServicesAccounts` shows that.

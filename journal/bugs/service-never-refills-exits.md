# The service's push was dropped

**Found by** an independent tester, a model: `service-never-refills-exits`, `list-shows-change-that-exits-lack` and `service-fetch-hides-lone-revocation`.

**How it showed.** After the exits had lost their disks, a buyer was refused and a revoked account served, though the service's database was whole. A deletion that had got 503 was gone from the API's list and still served. And `user revoke` gave no warning when only one exit and the service had the change.

**Cause.** An exit took every caller but an operator or an exit for a relay. It tried to open the service's entries as parcels, dropped them and reported success. It also counted any caller's fetch but the operator's as a second copy.

**Fix.** The push goes by the caller's role, and an unknown role is refused. One damaged entry does not fail the service's push, since that would mark every exit as failing for good. Only an exit's or a relay's fetch is a second copy: `setup` puts the service's database on the exits' own disk.

**Cost.** A change that got 503 now takes effect with no repeat, as the manual always allowed. A service that runs on the network's folder now delivers changes made with `--offline`. It holds back the nodes' rows from an exit that knows of a move which the folder has not merged.

**Tests.** `TestAnExitTakesWhatTheServicePushesThoughOneEntryIsDamaged`, `TestWhatOnlyTheServiceHasFetchedIsStillASoleCopy`, `TestTheServiceRefillsExitsThatHaveAllLostTheirDisks` and `TestAServiceOnTheFolderHoldsNodesBackFromAnExitThatKnowsOfAMove`.

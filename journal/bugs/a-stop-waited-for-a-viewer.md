# A stop waited for a request to the client's own page

**Found by** an independent tester, a model.

**How it showed.** After `status --domestic` in an outage, a stop took 21 s with the kill switch on (`stop-waits-for-list-viewer`).

**Cause.** No stop ended such a request, because one kind must outlast it: that by which `connect` learns how its upload ended.

**Fix.** Only a request that has been told to wait outlasts a stop. **Cost.** None.

**Test.** `TestAStopEndsARequestForTheClientsOwnPage`.

# Direct look-ups took the descriptors that mend the kill switch

**Found by** an independent tester, a model.

**How it showed.** With 1,024 descriptors, a silent resolver and 400 direct names, a routing rule that was removed stayed away for 4 s (`direct-lookups-take-last-descriptors`).

**Cause.** The sockets of look-ups were not among those that must leave the highest descriptors to the client.

**Fix.** They are, except for the client's own look-ups. A repeat that gets no socket leaves the first query waiting. **Cost.** Beyond the limit, a direct name fails at once.

**Test.** `TestADirectLookUpLeavesTheClientItsDescriptors`.

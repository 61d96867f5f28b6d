# An extension that had been corrected came back

**Found by** an independent tester of an earlier fix, a model: `extension-revives-overruled-one`.

**How it showed.** Offline, the operator extended an account by a year and corrected that with `--expires 10d`. A payment then added 30 days. After `fleet sync` the account had 375 days, and not 40.

**Cause.** A setting noted one sum of the increases that it knew of. Readers took that from the service's sum, though it counted the commands' increases, and then added the commands' extension as one that the service had missed.

**Fix.** A setting of the expiry also notes each writer's seconds as it knew them. An extension that missed the setting reads as that setting, plus what each writer has added since.

**Cost.** An account that was extended and then given a new expiry has one more cell. Exits of an earlier release read such a row as before.

**Test.** `TestAnExtensionThatWasOverruledStaysSo`.

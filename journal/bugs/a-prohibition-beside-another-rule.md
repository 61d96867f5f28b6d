# A prohibition was lost beside an unrelated rule

**Found by** an independent tester of the clients, a model: `tun-prohibit-lost-beside-other-rule`.

**How it showed.** A guest that a `prohibit` rule kept offline was carried once a rule for one private subnet stood before that one.

**Cause.** A prohibition is taken for the last resort of any earlier rule that may route the same packets, and destinations were not compared.

**Fix.** An earlier rule for private addresses, or for other destinations, does not count. One that may route the same public addresses still does.

**Test.** `TestAProhibitionHoldsBesideARuleForOtherDestinations`.

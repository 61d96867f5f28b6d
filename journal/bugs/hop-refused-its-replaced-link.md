# A hop refused its own account's new link

**Found by** an independent tester, a model (`hop-refuses-replaced-link`). After `user replace-link`, `setup hop` installed the new link, and the hop never started again: "this link is not a hop's".

**Cause.** The hop asked the link's token for its pool. A replaced link has a logged token, as has one that a delegated key issued, and that has no pool.

**Fix.** Such a link of a hop's has format 5, which says so. The mark is not signed, since it only guards against the operator's mistake, and exits go by the log. A new kind of token would have been refused by older exits.

**Cost.** A hop of release 0.5 cannot read the link, and says that it needs a newer release. It refused the link before too. No other link changes.

**Test.** `TestAReplacedLinkStillSaysWhetherItIsAHops`.

# A short address was half a mirror

Found by an independent tester, a model (`short-address-hides-scouts`, `short-address-gets-no-lifeline`).

**How it showed.** A network had cells, and its only mirror was the short addresses. When the censor blocked the addresses of twelve users, or of a lone one, nobody came back and the sessions expired. With a static mirror too, all were back within five minutes.

**Cause.** The short address's mirror file took its cells from the list for a link, which leaves out scouts. And the service lent no lifeline without `--mirror-dir`, which it took to mean that nobody could be told.

**Fix.** The short address serves the same list as the files. Lifelines are lent if there is a folder for the files, or a host for short addresses.

**Cost.** Such a network now spends addresses on lifelines, as one with a static mirror does.

**Tests** (internal/fleet/distributor): `TestALifelineIsLentThroughAShortAddress`, `TestAShortAddressHasItsAccountsScoutAndNoStrangerHasAList`.

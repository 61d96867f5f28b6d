# Under `--tun`, a site whose first address was down could not be reached

**Found by** an independent tester, a model.

**How it showed.** On a machine with an idle container bridge, the program was told that it had connected, and was then reset (`tun-second-address-never-tried`).

**Cause, fix and cost.** See [A site's second address](../a-sites-second-address.md).

**Tests.** `TestAProgramIsToldThatASitesFirstAddressIsDown`, `TestAProgramIsToldThatAWebSitesFirstAddressIsDown`, `TestAWebAddressThatHasFailedIsRefusedTheNextTime`.

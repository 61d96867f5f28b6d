# Two attempts for cells that have no witness or no room

Both were built, and passed their tests and the package's quick ones. Neither was kept.

**A burn while nobody has a session** (`TestABurnOfEveryAddressIsMendedThoughNobodyHadASession`). After 15 minutes with no session, the service sought all accounts, as it does after the loss of its folder.
But a network whose users are asleep looks the same. In the model, 30 accounts that were away for eight hours used up 12 spares, of which each can be used only once.

**Only an older cell is left** (`TestNewcomersAreServedThoughOnlyAnOlderCellIsLeft`). A newer account whose session was running out joined an older cell.
But an informer whose relay has died looks the same, and would learn the last address that the older accounts have. The manual promises that enrolling gains a censor nothing against those.

Both tests are still expected to fail.

## Why neither of two shortages has a fix

**Only an older cell is left.** The relays that live have room for no more addresses, and each of theirs is an older cell's. The newcomer can be served only by learning one of those, or by taking its place.
The service cannot tell it from an informer, and in both cases the older accounts can lose their last address. So one of the two promises must give way.

**More are cut off than can be lent an address** (`TestNoSessionExpiresThoughMoreAreCutOffThanCanBeLentAnAddress`). An address serves only if no informer is told it. With fewer addresses than accounts, some must share one or go without.
Those accounts look alike, so for any grouping there is a choice of informers that burns an honest account's address. [A better grouping](no-lifeline-and-no-cell.md) loses fewer sessions, but cannot be sure to lose none.

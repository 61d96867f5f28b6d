# Two attempts for cells that have no witness or no room

Both were built, and passed their tests and the package's quick ones. Neither was kept.

**A burn while nobody has a session** (`TestABurnOfEveryAddressIsMendedThoughNobodyHadASession`). After 15 minutes with no session, the service sought all accounts, as it does after the loss of its folder.
But a network whose users are asleep looks the same. In the model, 30 accounts that were away for eight hours used up 12 spares, of which each can be used only once.

**Only an older cell is left** (`TestNewcomersAreServedThoughOnlyAnOlderCellIsLeft`). A newer account whose session was running out joined an older cell.
But an informer whose relay has died looks the same, and would learn the last address that the older accounts have. The manual promises that enrolling gains a censor nothing against those.

Both tests are still expected to fail.

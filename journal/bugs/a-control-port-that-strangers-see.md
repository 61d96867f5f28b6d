# Strangers can see an exit's control port

**Found by** the model that made two fixes, as their cost. **It is open, and no further fix was built.**

**How it shows.** With `--operator-from`, the control port should be silent to strangers. It answers whoever later has [a retired exit's address](a-retired-server-that-comes-back.md).
It also answers everybody for 10 s, if [a machine's exits start together and no exit elsewhere answers](a-server-that-missed-a-change-of-exits.md). It serves none of them, but its certificate names Larchway to one who guesses the exit's number.

**Cause.** The filter sees only a SYN's source. A retired exit that returns looks like the next owner of its address, and a successor that the exit has never heard of looks like any stranger.
To close the port in either case brings back a server that serves revoked accounts, which is worse.

**What is left to try.** A SYN could carry a proof that the filter can check. Earlier releases send none, so their addresses would still have to be admitted.

**Tests.** `TestTheNextOwnerOfARetiredExitsAddressSeesNoControlPort` and `TestAServerThatWasDownShowsAStrangerNoControlPort` are expected to fail.

# Too much waited for a silent standby

**Found by** a developer, a model, in sweeps of the simulator. Each was a known issue with one seed, which stays as an ordinary test in `internal/lab/sim/openseeds_test.go`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The standby was paused a second after the primary died, and the failover cost a dial. | The standby had just called the primary alive. No other exit was asked after that, so the client suspected its relays. | That word lapses once the standby has been silent for 2 s and a relay misses it. | `TestOtherExitsAreAskedOnceTheStandbyFallsSilent` |
| Most relays were cut off from both exits. The client dialled at random, and streams waited 33 s. | Only an exit with a copy named the relays that reach the primary, though every exit knows them. | Any exit names them, and is believed while the standby is silent. | `TestAnyExitNamesTheRelaysThatReachThePrimary` |
| The primary restarted while its standby was cut off, and new streams waited 16 s. | They waited up to 25 s for the standby, although they needed nothing that it held. | After 3 s they go to a second session, if relays cannot reach the standby. The old session still waits for its offsets. | `TestNewStreamsDoNotWaitForAStandbyOnceThePrimaryHasRestarted` |

The first fix at first also let the word of a new standby lapse when relays missed the old one, which cost a dial in one of 600 seeds (`TestAFailoverNeedsNoDialThoughTheCopyMovesMeanwhile`).
The third at first counted the 3 s from the search's start, so a request made just as the standby returned began a needless session (`TestAPausedStandbyOutlastsItsPrimarysRestart`). They now count from the request.

**Cost.** While a standby is silent, another exit's word can steer a client's dials among its own relays. A standby that is away for just over 3 s leaves the client with two sessions for a moment.

## Two seeds that no client could pass

- In `TestAFailoverNeedsNoDialThoughThePrimaryDiesBehindAPartition`, the client replaces a carrier that has been cut off for 5 s, and does so 7 ms after the primary is paused. No news of that can have reached it.
- In `TestAPrimaryThatOneRelayStillReachesKeepsItsSession`, the carrier to that one relay is frozen just then. The standby has lost the primary, and so has every relay that answers, exactly as if it had died.
  To wait for a silent carrier would delay every failover beside a frozen one, and a longer freeze would defeat any wait.

# A working exit was left because a policer dropped its probes

**Found by** an independent tester, a model (`poor-trunks`). It came with the probes of trunks, and was never released.

**How it showed.** A policer between an exit and the relays passed 500 packets a second, in bursts of three, and two downloads filled it. Release 0.5 served every fetch within 0.1 s.
With probes the session failed over after 11 s, which reset its streams.

**Cause.** A round's eight probes went back to back, so they measured the longest burst that the path takes, and not its loss. Such a trunk could never become fit again either.

**Fix.** They go 60 ms apart. A dead trunk is found no later.

**Test.** `TestATrunkThatPassesNoBurstIsFit`.

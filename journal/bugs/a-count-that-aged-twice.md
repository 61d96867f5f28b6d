# A slow restart shortened the gap between dials

**Found by** running the client's tests under Wine on starved cores.

**How it showed.** Two flows left 819 ms apart, across a restart. P5 wants a second.

**Cause.** A new client read its own clock, then read the saved count from the disk, and then asked how old that was. It dated each dial back from the earlier reading by the later age, so the time in between counted twice.
The margins are 50 ms for the gap and 250 ms for the minute, which a slow disk exceeds. A fetch of a short address also counted its wait for the folder's lock twice.

**Fix.** `LoadGate` takes the clock and not a reading, and reads it after the age. A stall between the two now makes the dials look younger. Counts that are kept in memory are restored in the same order.

**Test.** `TestAStallWhileTheCountIsLoadedDoesNotShortenTheGap`.

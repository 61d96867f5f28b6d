# The events hid that streams had returned to a draining session

**Found by** a developer, a model, in a sweep of the simulator.

**How it showed.** No other exit took a client, so its new streams went back to its draining session. When that was lost, the checker found no event that explained their resets.

**Cause.** A session was marked as old once, and for good.

**Fix.** It loses the mark while it takes new streams, and `exit_draining` is logged again when it stops taking them.

**Test.** `TestTheEventsShowThatAStreamWasLostWithADrainingSession`.

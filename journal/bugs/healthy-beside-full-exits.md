# The service called itself healthy while no exit could store anything

**Found by** an independent tester of the operator's tools, a model: `health-ok-with-exits-full`.

**How it showed.** With the exits' disk full, every change got 503 and `/health` said 200.

**Cause.** The next comparison of logs needs no disk. It succeeded, and cleared the exit's fault.

**Fix.** A fault is cleared only by a call that the exit answers once its disk has everything.

**Test.** `TestAServiceWhoseExitsCanStoreNothingIsNotHealthy`.

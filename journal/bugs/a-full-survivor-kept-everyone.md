# An exit that a crash had filled refused everybody for good

**Found by** an independent tester, a model (`full-survivor-keeps-everyone`).

**How it showed.** Two exits were three quarters full, and one crashed. The other rose to a pressure of 1.06 to 1.2, and reset every new connection as `busy`. It still did 90 s after the first was back and empty.

**Cause.** Takeovers were offered up to a pressure of 1, and not checked when they were taken up. Their streams came on top. Only a shortage of CPU moved sessions.

**Fix.** An exit keeps its last room for the sessions that it already serves, passes takeovers through a few at a time, and moves sessions whenever another exit has room (`exit/shed.go`).
[The design](../overload-that-ends.md) has the options and the cost. A moment's strain also no longer closes an exit for 20 s.

A client whose takeover was put off had three faults of its own. Its new streams waited a minute beside an exit with room, its status said that no exit answered, and it gave the session up after six minutes although the exit was keeping it.
It now starts a second session at once, which says so if all exits are full, and waits for its offsets for as long as it is asked to.

**Tests.** `TestAFullExitMovesItsSessionsToOneWithRoom`, `TestACrowdThatIsTakenOverLeavesRoomForThoseThatWereThere`, `TestAnExitStaysClosedOnlyForAsLongAsItWasBehind`, and those of `internal/pilot/overload_test.go`.

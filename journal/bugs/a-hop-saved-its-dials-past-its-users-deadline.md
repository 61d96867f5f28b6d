# A hop saved its dials past its users' deadline

**Found by** an independent tester, a model (`hop-saves-dials-past-users-deadline`).

**How it showed.** A user's line was cut, and the border 20 s later. Both were back after 260 s, but the hop made no dial until its own last call, and the user's session expired.

**Cause.** A hop saved its dials for 72 s as any client does, although its users' deadlines can be earlier than its own.

**Fix.** After an outage's quick dials, a hop dials over TCP every 20 s, as soon as its budget allows (`pilot/dialer/hop.go`). While it saves, those dials are timed to take only two places from the call.
A first version only added these dials to the usual ones. Beside a parked flow the budget then ran out, and left gaps of 38 s.

**Cost.** A hop's own last call has two places fewer. A border that comes back with only UDP is found by the parked flow, or by a dial every 55 to 110 s.

**Test.** `TestAHopKeepsDiallingForUsersWhoseDeadlinesComeFirst`.

# An idle client's first dial came 33 s into an outage

Found by an independent tester of outages, a model (`idle-outage-dial`). The contract allows 30 s.

An idle session's carriers take turns, so after a keep-alive of 24.5 s they failed one after another.

Two that fail in turn with no word from any relay are now an outage, and the keep-alive is 21.5 s. The first dial comes within 28 s. An idle client sends a seventh more keep-alives.

Test: `TestAnIdleClientDialsWithin30sOfAnOutage`.

# An account that ended forgot its streams' offsets

**Found by** an independent tester who recorded clients' requests, a model (`ended-account-forgets-offsets`).

**How it showed.** An account was suspended during its client's outage. An upload that had arrived whole was then reset with an inexact offset of 0.

**Cause.** Only `expired` and an accepted takeover carried offsets, and an exit dropped them when a session ended in any other way.
There were two siblings. The note that ends an account can overtake the resets of its streams, and a session that the exit had closed for another reason was reported as lost, with no offsets.

**Fix.** An exit keeps the offsets of every session that ends, unless its client has said goodbye or has taken over elsewhere. Every answer that ends an epoch carries them.
The client ends every epoch in one function, `endEpoch`, which uses the best that it has been told. After a note, it asks the primary for the streams that are in doubt.

**Cost.** Such streams are reset one round trip later. The Welcome has one more flag, which release 0.5 ignores.
If the primary has crashed and the account has ended too, the offsets can be the confirmed ones.

**Tests.** `TestEveryEndOfASessionStatesItsOffsets`, `TestARevocationStatesTheOffsetsOfResetsThatItsNoteOvertakes`.

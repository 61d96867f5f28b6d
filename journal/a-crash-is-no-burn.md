# A relay that crashed took itself for burned

**Found by** an independent tester of the operator's tools, a model: `crash-passes-for-burn`.

**How it showed.** A relay that was killed and back within a second moved a minute later, in 9 runs of 9, though nothing was blocked. With no spare it was left with no carrier.

**Cause.** Its users complained of the carriers that had died with it. The new process heard nobody who could refute them, and called itself blocked. Exits then sent nobody to it, and an address that nobody reaches is burned.

**Fix.** A relay notes its address in `moves.json`. When it starts there again, it ignores complaints about carriers that it does not have: for 10 s of dials, which may have found it
down, and for 45 s of earlier carriers, which an idle client misses only at its next keep-alive.

**Options that lost.** Doing so at every start would hide the first news of a new address, and a client tells of each failure once. Exits could drop the complaints, but those of 14d9d8e would not.

**Cost.** A block that begins in those seconds is found only by later dials.

**Tests.** `TestACrashIsNoBurnAndHidesNone`, `TestARelayKnowsThatItHasRunAtItsAddressBefore`.

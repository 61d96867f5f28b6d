# Retiring an exit just after the other came back forgave all use

**Found by** an independent tester of the operator's tools, a model: `retire-after-return-forgives-use`.

**How it showed.** One of two exits was started after a long stop, and the other was retired at once. An account's use fell from 8 MB to nothing.

**Cause.** The hand-over before a retirement skipped any peer that was last found to be down, and that verdict can be a second old or more.

**Fix.** It calls every peer, and is unfinished if one is up or down against its belief.

**Cost.** Each round waits up to 2 s for an exit that is silent.

**Test.** `TestUseOutlivesARetirementJustAfterTheOtherExitIsBack`, which was seen to fail without the fix.

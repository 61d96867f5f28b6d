# A seizure gave an account that had been reset more quota

**Found by** an independent tester of the operator's tools, a model: `seized-exit-lifts-reset-quota`.

**How it showed.** An account moved 20 MB on a quota of 2 MB, and read as having used nothing.

**Cause.** A reset stores the total so far. Once a seized exit's bytes were void, the total was far below that, and nothing was charged until it caught up.

**Fix.** `node retire --seized` lowers each such reset to the total that is left. Exits cannot do that themselves, since to them a low total may only mean that counts are still on their way.

A hold stores such a total too (`seizure-stops-holds-clock`, from a tester of the fix, a model). The service lowers it once an exit has been seized, as `TestAHoldEndsAtItsFirstUseAfterASeizure` shows.

**Cost.** What such an account used between its reset and the seizure is forgiven (`seizure-forgives-honest-use`, from a later tester, a model). `TestASeizureForgivesNoUseAtOtherExits` is expected to fail.
To lower the reset by all that was voided would charge use from before the reset, if the seized exit made bytes up afterwards, and so cut customers off.
An exact answer needs each exit's share in every reset, in rows that all exits and relays hold. Neither was built.

**Test.** `TestASeizureGivesAnAccountThatWasResetNoMoreQuota`.

# A seizure gave an account that had been reset more quota

**Found by** an independent tester of the operator's tools, a model: `seized-exit-lifts-reset-quota`.

**How it showed.** An account moved 20 MB on a quota of 2 MB, and read as having used nothing.

**Cause.** A reset stores the total so far. Once a seized exit's bytes were void, the total was far below that, and nothing was charged until it caught up.

**Fix.** `node retire --seized` lowers each such reset to the total that is left. Exits cannot do that themselves, since to them a low total may only mean that counts are still on their way.

A hold stores such a total too (`seizure-stops-holds-clock`, from a tester of the fix, a model). The service lowers it once an exit has been seized, as `TestAHoldEndsAtItsFirstUseAfterASeizure` shows.

**Test.** `TestASeizureGivesAnAccountThatWasResetNoMoreQuota`.

## That fix forgave honest use

A later tester, a model, found that what such an account used between its reset and the seizure was forgiven (`seizure-forgives-honest-use`).
To lower the reset by all that was voided would charge use from before the reset, if the seized exit made bytes up afterwards, and so cut customers off.

**Fix.** Keepers now tell each exit's share of the total, and a reset stores those beside it, by command or through the service. A seizure takes out exactly the seized exits' shares, and asks for no count.
The field is sealed, so nodes keep it only on their disks.

**Cost.** A reset adds about 60 bytes to the account's row, and 15 for each exit that it has used. Its keepers read the account's shard from the disk. The service's reset now reads the account without making its link.

**What remains.** A reset that an earlier release made has no shares, and nothing else records them. It is lowered as before. `TestASeizureForgivesNoUseAfterAnEarlierReleasesReset` is expected to fail.

**Tests.** `TestASeizureForgivesNoUseAtOtherExits` was expected to fail, and now checks the exact figure too. `TestASeizureForgivesNoUseAfterTheServicesReset` has the service.

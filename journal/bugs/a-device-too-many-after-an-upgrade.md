# A device too many got in after an upgrade or a failover

**Found by** an independent tester, a model, in a record of twelve clients with a limit of one device. It put the fault down to an exit that had just returned with an old disk.

**How it showed.** Devices that had been refused were served for under a second each, and then cut off.

**Wrong guesses.** Nine returns with an old disk let no device in. We then suspected the half second between an exit's processes, and the end of a seat's lease.
A build that logged each admission showed that the rightful device was always in an exit's older process, from an upgrade 18 s or more before.

**Causes.** A seat that an exit has heard at first hand outranks later word from a keeper, until it expires.

- An older process kept such seats for good. A refused device asks again under the same id, so the head's news of it was ignored, and the rightful client was never asked whether it was there.
- A head held an older process's seats as its own, even after another exit had taken the session over. It then ignored that client's answers.
- With five exits, one that had heard a seat from its exit ignored the keepers once that exit had crashed, or had stopped using it as a stand-in. It served a further device for 14 s.
- By reading, we also found that an application which had been refused counted its 2 s from its first try. It was admitted at once if the rightful seat had just failed over.

**Fix.** An older process forgets what it had heard, and keeps only what its head still lists. The head gives up a seat that the older process no longer reports. A keeper's word counts if the seat has moved, or its client has answered since. An application whose refusal has lapsed begins again.
An older process of release 0.5 still has the first fault, until it ends.

**Figures.** These are the sessions that 20 further devices got in 280 s, in one run each, with real processes on a busy machine.

| Faults | Before | After |
|---|---|---|
| Three exits, and the tester's seed | 8 | 0 |
| Three exits, with upgrades, kills, lost disks and cuts from the relays at a faster pace | 23 | 5 without the head's fix, and 0 with it |
| Five exits, with pauses and drains too | 2, with all but the keepers' fix | 0, and 0 with another seed |

**Tests.** `TestAnOlderProcessHearsADeviceThatAsksAgain`, `TestAHeadGivesUpASeatThatHasLeftItsOlderProcess`, `TestAKeepersLaterWordOfASeatOutranksTheOldWordOfItsExit` and `TestAnApplicationThatWasRefusedWaitsAgainForTheSeatThatRefusedIt`.

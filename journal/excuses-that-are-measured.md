# An excuse must be measured

**The problem.** Three tests of real processes had come to pass what they were written to catch, since busy machines made them fail. None of them looked at the machine.

| Test | What passed | Now |
|---|---|---|
| `TestMainJobOnHostile` | A download of 1 Mbit/s, for 5 | It needs 5. Between 1 and 5 is a known failure only on a machine that stalled. |
| The failover trials and `TestAShortChaosKeepsEveryPromise` | Any number of stalls under 10 s, for 5 s | They need P4's 5 s, with the same exception. |
| `TestAllFreezeTrickles` | Just over half of its download | It needs all of it, with no exception. |

**The measure.** `bedtest.StallMeter` sleeps for 5 ms again and again, and adds up the wakes that are over 3 ms late. It excuses a miss if they come to a fifth of the test's time.
The slow downloads had been seen on machines that lost about half, so a fifth leaves room, but no run was made to find where they begin.
The kernel's count of stolen time was the other choice. It misses other processes on the same cores, which stall a test just as well.

**What the restored tests found.** Nothing. On six cores, the main job passed 30 runs of 30, ten at a time. The trickle passed 30 at once, and the chaos 30, four at a time. None used the excuse.
The simulator says that about 3 trickles in 1,000 take over four minutes, so that test can still fail by chance. That bug is open, and a failure of the test will now show it.

The trials of failover ran 30 times under the race detector, 24 at once on six cores, which is several times as crowded as in CI. None broke P4's 5 s, so the excuse was never asked for.
Checks that were not changed did fail there. `TestDistantStandbyDelaysNoRequest` measured slow fetches in five runs, and `TestPausePrimary` and `TestPrimaryReturnsWithAnEmptyDisk` each missed its goal by under a second once.
`TestDrainResetsWhatOutlastsIt` once logged a failover during a drain, which [was a bug](bugs/a-failover-at-the-end-of-a-drain.md).

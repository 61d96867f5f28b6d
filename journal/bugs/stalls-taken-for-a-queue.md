# A machine's stalls slow a download

**Found by** models that repeated the tests of real processes on a virtual machine whose host was busy. See also [the first measurements](../a-machine-that-stalls.md).

**How it showed.** A failover trial broke `P4.progress`. The failover itself took 0.7 s, but the client's uploads then crawled for over 20 s. That was on four cores with 14 tests at once; with seven at once, 162 trials of 162 passed. The main job's download falls under its 5 Mbit/s in the same conditions.

**Our wrong guess.** We blamed the sender for taking stalls for a queue. In the simulator, stopping the client and its exit for half of the time took a download on `lossy` from 12 Mbit/s to 4. Four changes to the controller then gained nothing: counting noise as jitter for good, allowing larger steps of noise, a queue five times as long, and believing only two readings in a row.

**The test was wrong.** A trace showed the controller holding the link's whole rate, and measuring over 55% loss. The simulator dropped every datagram that reached a paused client, as for a machine that sleeps. A process that stalls finds them in its socket. With that mended, and the controller unchanged, these are the rates of four seeds on `lossy`.

| Who stalls | Mbit/s |
|---|---|
| Nobody | 12.0 to 12.2 |
| The client and its exit, half of the time | 9.7 to 10.2 |
| Those and the relays, half of the time | 9.1 to 9.7 |
| The same, for 70% of the time | 7.8 to 9.3 |
| The exit, for 80 ms in each 100 | 3.2 to 3.4 |

**What is left.** The slowdown of real processes is therefore not explained. There the lab's middlebox stalls too, and work costs processor time, which it does not in the simulator. One real cause in the client was [its collector](a-collector-with-no-room.md).

**Test.** `TestADownloadKeepsItsRateOnMachinesThatStall`.

# The last checks of the bug fixes

## Records of requests

Two independent testers, both models, recorded what clients sent and got on real processes, and checked that against the promises. The checker covers 82 of the [348 promises](promise-list.md), most only in part. It noticed all of 42 records that were spoiled on purpose.

| Build | Streams | Datagrams | Faults | What broke |
|---|---|---|---|---|
| 7d546405, 15 records | 58,690 | 291,754 | 1,554 | [Uploads stood after an outage](bugs/a-receive-buffer-that-shrank.md), and two kinds of false `aborted`. All are fixed. |
| f44cf413 | 9,157 | 16,373 | 260 | Nothing |
| 3195a026 | 2,901 | 9,704 | 162 | Nothing. An expiry was reported 48 s after the outage, since a dial met a blocked relay. |
| f48595c8 | 6,805 | 9,843 | 289 | A session expired after an outage of 298.4 s at 30% loss. Its next carrier came at 304.8 s. |

Four more records of 7d546405 were left out, since the machine was overloaded or stood still. None covered IPv6, full disks or changes of the clock, and no exit came near its limit on memory.

These were seen, and not traced:

- One download of 200 stood for 51 s after an outage, at an exit with 512 MiB. Two repeats passed.
- The status said `no_exit` for three samples while 3.7 KB came on a lone throttled carrier.
- One failover had no dead exit. It followed a sleep in an outage. That record's checker looks back only 305 s for a crash, so an earlier one could explain it. The record was not examined again, but [the simulator shows that case](bugs/a-failover-at-the-end-of-a-drain.md#the-failover-after-a-sleep).
- In 3 of 14 random histories of extensions, an account gained one or ten days too many. Each had two writers and three failed commands.

## The simulator and chaos

At 7d546405, 23 of 12,000 seeds from 94000001 failed. At 22c8b2b9, 31 of 12,000 others did, and [Figures](figures-of-earlier-builds.md#the-promises) sorts them. Seven of those were of kinds that seemed new, and each fails at 7d546405 too.

In the run of chaos, a client replaced a carrier 23 ms after its exit was killed, before it could know of that. The checker counts that dial against the failover.

## Earlier runs

| Run | Failed | What broke |
|---|---|---|
| `lab sim`, 2,400 seeds of each of five scenarios from 592000001, at 6718817b | 32 | A late dial after a restart or a new address 17, P4's progress 12, destinations closed late after an expiry 2, a frozen carrier abandoned late 1 |
| The same from 591000001, at aaaa25d8 | 29 | A late dial 13, P4's progress 8, a late or needless failover or a dial in one 4, P5 after a kill just as the address changed 2, destinations closed late 1, a reset that the events did not explain 1 |
| `lab chaos --clients 500 --for 10m`, seeds 190801 to 190803, each on 10 cores, at aaaa25d8 | **All three runs** | Of 8,156 faults: three dials in an outage were late, five clients dialled in a failover, and two dials were seen 976 ms apart. P1, P2 and P4 held |
| The same with `--simulate`, seeds 592001 to 592003, at 6718817b | **All three runs** | Two to four late dials in each, and nothing else |
| The same with seeds 591001 to 591003, at aaaa25d8 | One run | Eight late dials |
| `lab chaos --clients 120 --for 10m` on three cores, seeds 1 and 2 | One run | Two dials in a failover, one late dial, and a healthy carrier closed (since fixed) |

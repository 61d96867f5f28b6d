# An idle client's last pings outlasted the promise

**Found by** a developer, a model, in the simulator. Two fixes failed before the third.

**The problem.** P5 excuses only one moved flow once a session has had no traffic for 13 s. The client falls idle after 10 s, and each carrier then pings until its last ping is answered, since P4 wants a freeze noticed within 3 s of any packet.
At 30% loss each way and a round trip of 600 ms, three seconds hold about four tries. Late in that time the pings go densely, and half of such runs end in a lost ping, which starts another round. So two flows can still be sending when a NAT moves them.

All figures are from the simulator, on `lossy`.

| Option | Breaches of P5 in 600 new seeds, with a change of address at 13.1 s | Healthy carriers abandoned in 200 seeds with no fault, at a round trip of 900 ms |
|---|---|---|
| None | 5 | 43 |
| Send the dense pings in copies too, and let no check hurry a finishing carrier | 16 breaches in 15 seeds | 45 |
| Stop all exchanges 2.7 s after the session falls idle, and finish them by turns | 0 | 174 |

The copies cured 14 of the 15 seeds that we had traced, which misled us. Any change sends a seed another way, and only new seeds showed that it was no cure.

The cut-off keeps P5, but a carrier's turn mostly comes too late for its three seconds. In those 15 seeds, with no change of address, it abandoned 12 healthy carriers where none had been, and two runs of the whole trial broke `carriers.kept`.
That cost comes whenever a session falls idle on such a link. The breach needs a change of address within the same few seconds as well.

**Fix.** At a round trip of over 350 ms, the routine pings stop up to 2.3 s before the session falls idle. The last of them still shows any freeze whose three seconds end by then, and the carriers have that much longer to finish.
Before, 8 seeds in 1,000 broke P5. Doing this only where pings are lost left one in 3,000, since on a long route that estimate can read as no loss for a while.

**Cost.** On such a route, a freeze that begins 8 to 10 s after the last byte may be noticed only from the next packet, as in an idle session.

**Test.** `TestAClientThatFallsIdleOnALongLossyRouteSoonSendsOnOneFlow`. Its first fetch may now take two minutes, since one of its 1,000 clients has no carrier after 40 s.

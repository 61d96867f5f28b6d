# A busy LAN lost its UDP in silence

**Found by** an independent tester, a model.

**How it showed.** With 300 sockets that each sent once a second, 70 to 92% of the answers were lost, and the status said nothing (`tun-busy-lan-loses-udp`).

**Cause.** The machine and all its guests shared 256 places, and each new socket closed the oldest.

**Fix.** They share 1,536 of the session's 2,048. Beyond that the host that has the most loses its quietest, and the status and the log say so. The case now gets 4,500 of 4,500 answers. A gateway's device keeps its 256.

**Cost.** A socket is remembered for two minutes and has a buffer of 9 KB, so a busy LAN can take 14 MB for those where it took 2.

**Test.** `TestALANKeepsItsSocketsAndABusyHostDisplacesOnlyItsOwn`.

# A device that only receives datagrams was starved

**Found by** an independent tester, a model, who read the change that gave the gateway [its own socket](../gateway-socket.md). Release 0.5 did not have it.

**How it showed.** A television received a UDP stream of 100 packets a second, and sent nothing. When a laptop was sent more UDP than its own link carried, the television got 9 to 32 packets in most seconds, for as long as that lasted. Beside 24 phones that had left the LAN, it got none in most seconds.

**Cause.** Once half of the socket's buffer was taken, every silent device was refused alike, whoever had filled it.

**Fix.** A further quarter of the buffer goes to silent devices, the lightest first.

**Cost.** Departed devices can hold nearly three quarters of the buffer, so less is left for those that answer.

**Test.** `TestADeviceThatOnlyReceivesIsServedBesideHeavierOnesWhosePacketsWait` in `internal/front/gateway`.

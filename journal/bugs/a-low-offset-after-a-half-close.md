# The offset was too low after a half-close

**Found by** an independent tester of the core, a model: `half-closed-cancel-offset-low`.

**How it showed.** A program on loopback half-closed, read part of the answer and closed. In 58 of 120 streams, `down_delivered` was below what it had read.

**Cause.** Its delayed acknowledgement never left. The count of bytes sent cannot stand in after a FIN, since the last write may have gone to a socket that was already closed.

**Fix.** Once a peer has half-closed, each write first asks the kernel whether a program still holds the other socket. What was written while one did is counted.

**Cost.** One netlink query for each write to a program that has half-closed. If the program closes between the query and the write, that write is counted as if it had been left unread.

**Test.** `TestCutCountsWhatAHalfClosedPeerRead`.

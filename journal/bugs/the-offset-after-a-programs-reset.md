# `down_delivered` was too low after a reset from the machine's own address

**Found by** a developer, a model, while trying to close [what was left open](offsets-of-cancelled-downloads.md).

**How it showed.** A program reached the proxy at the machine's LAN address, read 100 bytes and reset. The count was 0.

**Cause.** A reset acknowledges nothing, so the client counts what it had sent, but only if the peer is on loopback. It told that by the address alone, although such a connection also passes the loopback interface.

**Fix.** A peer that has the connection's own address counts as on loopback. **Cost.** None.

**Test.** `TestCutCountsWhatAPeerAtTheMachinesOwnAddressReadBeforeItsReset`, seen to fail without the fix.

## Tried for other machines

We counted what was sent, unless the kernel was resending. That gave the right 100 for a peer that had read the bytes. It also gave 100 for a peer to which they were lost, and which reset 0, 50 or 150 ms later.
A count that is too high makes a gap in a resumed download, and P1 forbids it, so this was not kept.

The two cases differ only in the reset's acknowledgement number. Linux discards that, and a socket filter can drop a packet but not report it. A raw socket could, with a privilege that the proxy does not have.
`TestCutCountsWhatARemotePeerReadBeforeItsReset` is expected to fail. For a peer that falls silent there is no such packet, and so no fix.

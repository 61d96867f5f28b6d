# Under gVisor, no upload was confirmed

**Found by** an independent reviewer, a model, by reading gVisor's source.

**How it showed.** Under runsc, a wait for a peer's acknowledgements never ended, and a clean end was read as a reset.

**Cause.** gVisor answers `TCP_INFO`, but leaves the counts of bytes zero.

**Fix.** A process asks once whether its kernel fills the later fields. If not, it counts as it does on macOS and Windows, and states no offset as exact.
A tester of that fix, a model, found that an exit there missed a FIN just behind data, since no `EPOLLRDHUP` came. It now reads on until there is nothing.

**Test.** `TestAnExchangeEndsCleanlyUnderGVisor` and `TestAFINBehindDataIsReadUnderGVisor`, which run themselves under runsc.

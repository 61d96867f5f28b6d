# Under gVisor, an exit fell asleep in a transfer

**Found by** a tester of [an earlier fix](no-counts-under-gvisor.md), a model.

**How it showed.** A download stopped after 150 to 230 KB, and its session failed over.

**Cause.** A trace of system calls showed that the exit never read its trunk again. A busy loop waits for its timer alone, through a nested epoll instance, and saves a call by not reading that event.
Linux signals the timer's next expiry all the same. Under gVisor no wake-up came until the event had been read. Segmentation offload and lost `EPOLLOUT` events were wrong guesses, which small scripts ruled out.

**Fix.** Under gVisor, each wait first reads what the last has left.

**Cost.** One more call for each wait, and none on Linux.

**Test.** `TestMegabytesPassBothWaysUnderGVisor`, seen to fail without the fix.

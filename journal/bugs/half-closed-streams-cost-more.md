# Half-closed streams cost the client 25 times the CPU

**Found by** an independent tester, a model: `half-closed-streams-cost-more`.

**How it showed.** Programs ended their half and then read 100 KB. The client took 2.8 s of CPU for 200 such streams, and 99 s for 2,000.

**Cause.** Each write to such a program [asks the kernel](a-low-offset-after-a-half-close.md) whether it still holds its socket. The netlink library reads every answer through a buffer of 64 KB on the stack.
So each stream's stack grew to 128 KB, and the collector, which has little room in a client, shrank them all again and again.

**Fix.** That one query reads its answer into 1 KB. The same case then took 0.5 s and 2.7 s, on a busy machine.

**Test.** `TestAskingDoesNotGrowTheCallersStack`.

# A busy client's collector ran without pause

**Found by** an independent tester of the client, a model (`short-pauses-drop-carriers`).

**How it showed.** A client with 120 busy streams was paused again and again, and ran for 10 ms in between. All its streams stood for 5 to 13 s.

**Cause.** The client sets Go's memory limit 3 MiB above what is live. The runtime keeps 3% of that limit in hand, so with 90 MB live the next collection was due at once. `GODEBUG=gctrace=1` showed one cycle after another, each lasting up to 5 s of pauses, and the stalls beside them. Unpaused, the client collected about 25 times a second.

**Fix.** The room grows by a third of whatever is live beyond 25 MiB. Three runs then stood for at most 1.7, 2.5 and 3.0 s, against 4.7, 5.0 and 7.9 s before.

**Cost.** By the code, a client that holds 90 MB may take 22 MB more. One that holds under 25 MiB is unchanged.

**Test.** `TestALargeHeapLeavesTheCollectorRoom`.

# A flood of uploads over hundreds of connections got 502

**Found by** an independent tester of [an earlier fix](uploads-to-two-names.md), a model (`http-posts-to-many-names-fill-session`).

**How it showed.** 200 connections each posted in turn to eight names of one server. Within half a minute the exit refused them as `busy`.

**Cause.** An exit lets an account close about 200 connections a second to one address. The proxy allows itself 100, but did not count kept streams, and 1,600 of those with a life of 5 s added 320.

**Fix.** A kept stream counts against that rate, and lives for up to 20 s, so that a full session closes about 100 a second. In a small flood the rate itself still ends each stream within seconds.

Each figure is one run of 70 s with the real programs.

| | 200 connections: served | 502 | 300 connections: served | 502 |
|---|---|---|---|---|
| Before | 60,493 | 41,421 | 20,749 | 50,840 |
| **The fix** | 161,623 | 0 | 20,830 | 50,891 |
| That, and new streams wait for the rate | not run | | 16,996 | 0 |

**Cost.** A large flood can hold up a draining exit for 20 s, and not 5.

**Tests.** `TestAKeptStreamCountsAgainstTheRateOfCloses` and `TestStreamsThatOutliveTheirUseAreClosedAtAboutTheRate`, both seen to fail without the fix.

## Still open

With 300 connections, each seems to come back to a name only after its stream's idle second, so that none is used again. A program that connects anew for each upload shares none either.

To have new streams wait ends the 502s, and was not kept. The client cannot tell whether names share an address, so it would hold to 100 a second every such flood, although those to several servers work today.
A longer rest would meet servers' limits on idle connections, and so reset requests. To repeat a request that was refused as `busy` would be safe, but it would wait for up to a minute; that was not built.
`TestUploadsTooFarApartToShareAStreamKeepTheRateOfCloses` is expected to fail.

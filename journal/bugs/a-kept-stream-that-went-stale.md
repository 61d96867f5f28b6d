# An outage reset the uploads on kept streams

**Found by** an independent tester of [an earlier fix](a-cut-answer-that-gained-an-end.md), a model (`http-kept-upload-dies-in-outage`).

**How it showed.** In a flood of POSTs, an outage outlasted the server's limit on idle connections. A request under way was reset, and its event counted the bytes of earlier requests too.

**Cause.** Beyond 100 uploads a second the proxy uses a stream again, and no client can know that an outage is about to begin.

**Fix.** The event now counts from the request under way. The reset is still open.

**Tried, and undone.** The proxy held a copy of a body of up to 64 KB, and served the request on a new stream if the offset was exact, or if the server's FIN came first and a reset alone then answered the request.
We reasoned that a FIN acknowledges whatever has come. With an outage of 8 s and a limit of 2 s, one of 17,394 requests was reset before, and none of 17,190 after, in one run each.

A tester of that fix, a model, wrote a server that half-closes, still applies a request that crosses its FIN, and resets before its delayed acknowledgement leaves. It applied 128 of 6,915 POSTs twice (`http-kept-post-arrives-twice`).
Its packets are the same as those of a server that had closed. The stale stream's event also denied the delivery of a request that was then served (`http-kept-event-denies-delivery`). Both are worse than a reset.

| Other option | Against |
|---|---|
| Repeat only at an exact offset | After an outage it is not exact, since the exit has written the request behind the FIN. |
| Have the exit write nothing behind a FIN on such a stream | That would be sound, but needs a new frame, since other streams half-close. It is not built. |
| Keep no stream | The exit closes first, and refuses an account that has it do so 200 times a second. |
| Ask the server to close | Some then mark no end of their answer, so that a cut looks whole. |

**Tests.** `TestAResetEventCountsFromTheLastExchange` was seen to fail without the fix, and `TestARequestThatAServerMayHaveSeenIsNotRepeated` with the attempt.
`TestARequestThatMissedItsKeptStreamTakesANewOne` is expected to fail.

**Tried later: repeat only at an exact offset.** A developer, a model, built that row. It applied none of 8,512 POSTs twice, and passed the expected failure, whose stream is given an exact offset.
But the real outage still reset 3 of 19,435 requests, against 1 of 11,630 without it, in one run each. So it was not kept, and a pass of that test alone would not show the bug gone.

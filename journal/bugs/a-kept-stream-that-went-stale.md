# An outage reset the uploads on kept streams

**Found by** an independent tester of [an earlier fix](a-cut-answer-that-gained-an-end.md), a model (`http-kept-upload-dies-in-outage`).

**How it showed.** In a flood of POSTs, an outage outlasted the server's limit on idle connections. A request under way was reset, and its event counted the bytes of earlier requests too.

**Cause.** Beyond 100 uploads a second the proxy uses a stream again, and no client can know that an outage is about to begin.

**Fix.** On a kept stream the proxy holds a copy of the body. It serves the request on a new stream if the reset proves that the server saw none of it: either the offset is exact,
or the server's FIN came first and it then answered the request with a reset alone. A FIN would have acknowledged whatever had come. The event now counts from the request under way.
With an outage of 8 s and a limit of 2 s, one of 17,394 requests was reset before, and none of 17,190 after, in one run each. None arrived twice.

| Lost | Why |
|---|---|
| Repeat any request that has no answer | A server that read it and then crashed would get it twice. |
| Keep no stream | The exit closes first, and refuses an account that has it do so 200 times a second. |
| Ask the server to close | Some then mark no end of their answer, so that a cut looks whole. |

**Cost.** Up to 64 KB for each request on a kept stream. The stale stream still has its event.

**Still open.** A longer body, one that its program has not finished, and a direct route get a reset as before. So does a request that a closing server reads and drops, which cannot be told from one that it served.

**Tests.** `TestARequestThatMissedItsKeptStreamTakesANewOne` and `TestAResetEventCountsFromTheLastExchange` were seen to fail without the fix. `TestARequestThatAServerMayHaveSeenIsNotRepeated` guards the limits.
`TestALongRequestThatMissedItsKeptStreamTakesANewOne` is expected to fail.

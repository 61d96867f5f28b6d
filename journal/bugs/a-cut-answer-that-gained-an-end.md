# A cut HTTP answer looked whole, and a run of requests was refused

Found by an independent tester of the connectors, a model (`http-close-hides-cut-answer`, `http-kept-posts-get-busy`). `curl -f` exited 0 with half a body. Of 14,000 small POSTs on four kept connections, 1,565 got 502 as `busy`.

**Cause.** The proxy added `Connection: close` to a request with no body. Servers such as Jetty then use no chunks, and the proxy wrote a last chunk for the FIN. Without that field the exit closes first, which it does only 200 times a second.

**Fix.** The proxy asks for a close only if the program did. Beyond 50 requests a second, after a burst of 500, a connection that its server would keep is reset once the answer is whole and the request is confirmed. That leaves no port resting at the exit.

A first form used a stream again in a run of requests. Another independent tester, a model, showed that at 30% loss 7 of 139 requests then met the server's idle limit (`http-kept-slow`, `http-kept-stream-stale`), and that requests on new connections were still refused (`http-gets-get-busy`).

A third tester, a model, showed that such a reset lost 767 of 3,000 bodies at a server that answers first and reads later (`http-busy-reset-drops-accepted-post`). The first repair spared only answers under 300, and a fourth tester, a model, lost 1,004 of 3,000 bodies behind a 303 (`http-busy-reset-drops-redirected-post`).

So no request with a body is followed by that reset. Beyond 100 uploads a second, after a burst of 2,000, the stream is kept for the program's next request instead. The two rates together stay under the exit's 200.
At first a stream stayed kept for as long as requests came, which held up an exit's drain (`kept-stream-outlasts-drain`, from a fifth tester, a model). It now ends as soon as the rate allows, and takes no request after 5 s.

**Cost.** In such a flood the server sees its idle connections reset. A kept stream that turns out to be stale ends the program's connection with no answer, as it would with no proxy. So in such a flood, an outage that outlasts the server's idle limit resets the requests that were under way (`http-kept-upload-dies-in-outage`).

**Tests:** `TestAnUploadThatWasAnsweredIsNeverFollowedByAReset`, `TestAFloodOfUploadsSharesAStreamAndNoneIsRepeated`, `TestBothEndsConcludeTheSameOnKeptStreams`, `TestBothEndsConcludeTheSameWithAndWithoutTheProxy`, `TestEachRequestHasAStreamOfItsOwn`, `TestBeyondItsRateTheProxyLeavesNoPortRestingAtTheExit`, `TestAReleasedStreamIsResetWithNoEvent`.

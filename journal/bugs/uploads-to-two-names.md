# A flood of uploads to two names got 502

**Found by** an independent tester of the clients, a model (`http-posts-to-two-names-get-busy`).

**How it showed.** curl posted to two names in turn on one connection, and 3,645 of 16,000 requests were refused as `busy`.

**Cause.** A connection kept one stream, and ended it when the next request was for another destination. So none was ever used again, and the exit ran out of ports.

**Fix.** It keeps one for each of up to eight destinations.

**Cost.** In such a flood, a connection holds up to eight idle streams for a second. Many more names at one address still meet the exit's limit.

**Test.** `TestAFloodOfUploadsToTwoServersKeepsAStreamToEach`, seen to fail without the fix.

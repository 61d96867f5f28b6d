# A proxy's ping could break a busy carrier

**Found by** an independent reviewer, a model, by reading the code against RFC 6455.

**How it showed.** Behind a proxy that sends pings, a socket that was full for a second dropped the pong or failed every later write. A 429 from the proxy was reported as a refused secret.

**Cause.** The library's handler writes the pong from the reader, with a deadline of one second. Every status under 500 counted as the relay's cover site.

**Fix.** The latest ping is answered beside the reader, with no deadline. 408 and 429 count as the proxy's failures. A 403 or a redirect stays a refusal, since a cover site may answer so.

**Test.** `TestAPingToAFullSocketIsAnsweredAndBreaksNothing`, `TestAProxysLimitIsNoRefusalOfTheSecret`.

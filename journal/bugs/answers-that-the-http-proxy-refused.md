# The HTTP proxy refused some answers that curl takes

**Found by** an independent tester of the clients, a model.

**How it showed.** Four kinds of answer that curl takes over SOCKS got status 502 from the HTTP proxy.

| Answer | Now | Why |
|---|---|---|
| `Content-Length: 2, 2` | Passed on with one length, in requests too | RFC 9112, section 6.3, counts a list of equal lengths as that length. Package net/http does so only for separate fields. |
| `Transfer-Encoding: identity` | Read until the connection ends | The same section says so of a last coding other than chunked. Beside a `Content-Length` it still gets 502: the coding overrides the length, so we would wait for a close that the server may never make. |
| Chunks in HTTP/1.0 | Still 502 | Section 6.1 has a recipient treat the framing as faulty. |
| A control character in a cookie | Still 502 | It is no valid field value, and we would pass it to another parser. |

The tester also saw that `Host` is replaced by the URL's, though the manual said "as written". Section 3.2.2 requires that of a proxy, so the manual now says it.

A first form merged lengths before it had trimmed their names, and so passed on both `Content-Length : 2` and `Content-Length: 2`. A tester of it, a model, found that, and the row "a loose length twice" was seen to fail with it.

**Cost.** None.

**Test.** Two rows of `TestMessagesArePassedOnAsWritten`, "a length twice" and "identity", were seen to fail without the fix. Two more keep the refusals.

# A cut answer to an HTTP/1.0 program had two offsets

**Found by** an independent tester who checked a record of requests, a model (`http10-cut-false-offset`).

**How it showed.** A server reset a chunked answer. The program read all 50,038 bytes that it was given, and two events stated 50,397 and then 50,395.

**Cause.** The proxy takes the chunks off for HTTP/1.0, and counted the line end behind the last one as lost.

**Fix.** Once the program has the last piece, the framing behind that counts as delivered, so there is one event.

It still states 50,397, which the tester's script counts as a failure. That is the offset in the server's stream, as for every plain request, whose head the proxy also rewrites.
It is the one that a server's log can be checked against, and the manual now says which is meant.

**Cost.** None.

**Test.** `TestChunksThatAreTakenOffAreNotCountedAsLost`, seen to fail without the fix.

# `down_delivered` was not what a plain HTTP program had got

**Found by** an independent tester who checked a record of requests, a model (`http10-cut-false-offset`). [The first fix](a-false-correction-for-http10.md) removed a second event, and reworded the manual for the rest.

**How it showed.** An HTTP/1.0 program was given 50,038 bytes of a chunked answer that was cut, and the event stated 50,397.

**Cause.** The event counted the server's bytes. The proxy takes chunks off or adds them, drops fields, and keeps back half of a chunk's size, so HTTP/1.1 was wrong too.

**Fix.** For plain HTTP the event waits for the end of the exchange, and states what the program's socket has acknowledged since the request began. The table that related the two offsets is gone, and the manual has its plain promise again.
An answer that is cut short now has its event even if both halves of the stream had ended.

**Cost.** The event of a program that has paused comes only when it has read on, or gone. A client that is killed before that logs none. The proxy's own 502 page is not counted.

**Tests.** `TestOneEventStatesWhatAProgramGotOfAnAnswerThatWasRewritten`, `TestAnEventCountsNoEarlierAnswerOnItsProgramsConnection` and `TestAStopStatesWhatAProgramGotThoughChunksWereAdded`, each seen to fail without the fix.

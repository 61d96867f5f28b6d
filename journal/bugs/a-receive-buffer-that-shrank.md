# Uploads that began in an outage stood still after it, or never arrived

**Found by** an independent tester who checked a record of requests, a model (`closed-upload-lost-in-outage`, `upload-stands-after-outage`).

**How it showed.** Programs wrote up to 1 MB to the proxy in an outage of 150 s, and closed. Seven of 90 uploads never arrived. After an outage of 58 s, up to five of 90 stood for 47 s more.

**Cause.** [To keep a program close to its link](an-upload-that-ran-ahead.md), the first read cut the socket's receive buffer from 128 KB to 64 KB, after the kernel had offered a window for the larger one.
In the stall the kernel dropped segments. Their sender then backs off for up to two minutes, and a closed one is given up after about 100 s. A buffer that had been widened for a greeting was cut from 768 KB in the same way.

**Fix.** The buffer is still kept from growing by itself, but it never shrinks, not even where `rmem_max` would cap the size that is set.

| | Before | After |
|---|---|---|
| Segments dropped, with 300 uploads in an outage of 14 s | 61 | 0 |
| Those uploads that stood for over 5 s | 15 | 0 |
| Senders in back-off, of 600 widened sockets that were read and then stalled | 26 | 0 |
| How far a program runs ahead, in 180 runs | 1.0 to 1.7 MB | 1.2 to 2.1 MB |

**Cost.** The last row. A stalled upload holds about 50 KB more in the kernel, and a connection whose server spoke first keeps its 768 KB.

**Test.** `TestAnIntakeNeverShrinksItsBuffer`, seen to fail both ways without the fix.

A tester of this fix, a model, ran eight uploads on 4 Mbit/s, once each way. They were 1.6 to 3.0 MB ahead, against 1.5 to 2.3 before. Where the server spoke first they were 3.3 to 5.0 MB ahead, against 1.5 to 4.0.

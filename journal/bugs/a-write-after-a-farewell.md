# A write after a cut succeeded if the server had just said something

**Found by** an independent tester of [the fix for Node.js](a-short-download-that-node-took-for-whole.md), a model (`write-soon-after-cut-succeeds`). A developer, a model, took up what its first repair had left.

**How it showed.** A sender ignored its server's greeting. Half a second later the server said goodbye and reset. A write 100 ms after that succeeded, and was lost.

**Cause.** A program had 200 ms from the *last* bytes to read them, although the unread greeting had long shown that it does not read. The wait was also polled, and so lasted up to 257 ms.

**Fix.** The 200 ms count from the oldest unread byte, and end on time.

**Cost.** Node.js that stalls for over 200 ms in a download's first 16 KiB is now misled even if more bytes came during the stall.

**Tests.** `TestAResetDoesNotWaitForAFarewellBehindAnIgnoredGreeting` was seen to fail without the fix. `TestAProgramThatHasReadItsGreetingHasAMomentForWhatFollows` guards the other side.

## What else was tried

Each row is one run of the real programs. Node.js read 48 downloads at once, three times for each size.

| The reset waits | Writes lost of 10, old greeting | Fresh greeting | Cuts that Node took for whole of 144, 100 bytes | 5,000 bytes |
|---|---|---|---|---|
| 200 ms from the last bytes, as before | 10 | 10 | 0 | 0 |
| **200 ms from the oldest unread byte** | 0 | 10 | 0 | 0 |
| not at all | 0 | 0 | 131 | 108 |
| 20 ms | 0 | 0 | 53 | 51 |
| only for over 1 KiB | 0 | 0 | 128 | 0 |

The writes came 100 ms after the cut. The last three rows pass `TestAResetDoesNotWaitForAGreetingThatHasJustCome` only by giving a wrong answer that the manual rules out.

## Why no rule gets both for a fresh greeting

Let two programs connect, write the same request, and then not touch their sockets for 100 ms, in which the same few bytes and the cut arrive. The first will write next. The second is Node.js, which is busy and will read next.

- The first one's write fails only if the reset is in its kernel by then. The kernel takes a write before it sends any packet, so nothing that we answer can fail that call.
- If the reset is in Node's kernel by then, epoll reports a hang-up with the bytes, and libuv takes a short read before a hang-up for the end.
- To keep the bytes back and send only the reset would serve both, but loses bytes that were confirmed.

Until one of them acts, their packets and their sockets are the same, so the client must treat them alike, and one is wronged. To look in `/proc` for Node's epoll set would not do:
the client may not read another user's, and libuv adds a socket only once it is no longer busy.

We wrong the writer. It meets the same on any route that is 200 ms longer, its next call fails, and `stream_reset` does not count its bytes. Node would keep half a file and never know.

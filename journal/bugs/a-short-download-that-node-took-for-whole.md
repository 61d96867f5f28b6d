# Node.js took a short download that was cut for a whole one

**Found by** a developer, a model, while trying to close [what was left open](a-paused-reader-with-a-heartbeat.md).

**How it showed.** A server sent 5,000 bytes and reset. Node.js, reading 48 such connections at once, called 47 of them complete.

**Cause.** Node takes a reset that it finds behind unread bytes for a clean end. The client holds a reset back for that reason, but not at all for a program that has read under 16 KiB,
which may be a sender that ignores a greeting. A reader that had not yet been scheduled looked like one.

**Fix.** Such a program has 200 ms from when the last bytes came. A first form counted from the cut, and a tester of it, a model, showed that a sender which had long
ignored its greeting then lost a write (`write-soon-after-cut-succeeds`). `TestAResetDoesNotWaitForAGreetingThatHasLongBeenIgnored` was seen to fail with that form.

**Cost.** If a cut closely follows bytes that a sender ignores, it learns of that up to 200 ms later, as it would on a longer route.
`TestAResetDoesNotWaitForAGreetingThatHasJustCome` is expected to fail. [A later fix](a-write-after-a-farewell.md) narrows that.

**Test.** `TestAResetGivesAProgramAMomentToReadAShortDownload`, seen to fail without the fix.

## Why the rest has no fix

Take two programs that have read the same bytes, left the same bytes unread, and then pause. The first will write, and the second is Node.js, which will read on.
Their sockets, and every packet that they have sent, are the same until they act, however long the pause is.

- The write fails only if a reset has reached the kernel before it. A FIN or a closed window leaves it to succeed, into the program's own buffer.
- Node sees the cut only if the reset comes after it has read those bytes. A reset closes the socket, epoll then reports a hang-up, and after a short read libuv takes that for the end.

So the reset must be sent to the first and kept from the second. The client guesses by how much was read and left. With no tunnel the reset always goes at once, and Node is always the one misled.
In either case `stream_reset` states the true offsets. `TestAWriteAfterACutFailsThoughMuchIsUnread` stays expected to fail.

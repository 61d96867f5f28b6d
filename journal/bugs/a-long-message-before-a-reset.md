# A message of over 256 KiB was dropped whole at its program's reset

**Found by** an independent tester of the clients, a model (`reset-drops-whole-backlog`).

**How it showed.** Programs wrote 330 KB over TLS and closed with the session tickets unread. None of ten messages arrived, on a link that needed 0.3 s for each.

**Cause.** [The wait for such a message](a-message-before-a-reset.md) was skipped if over 256 KiB were outstanding, so that a cancelled upload would free the link at once. But the client acknowledges more than that.

**Fix.** A backlog of any size has the 10 s. One of over 256 KiB must also keep moving.

**Cost.** A cancelled upload goes on for up to 10 s, with what the client had taken. Nothing tells it from such a message.

**Test.** `TestALongMessagePrecedesItsProgramsResetWhileItMoves`, seen to fail without the fix.

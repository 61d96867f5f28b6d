# With one exit left, finished streams showed as open

**Found by** an independent tester of the Go package and the status, a model: `status-counts-finished-streams`.

**How it showed.** The status had 300 open connections, and there was none.

**Cause.** With no standby nothing is confirmed, so a finished stream stays in its session, and was counted.

**Fix.** In that state the status leaves out streams that lack only their confirm. It costs one pass over them.

**Test.** `TestStreamsFinishWithNoStandby`.

## Short uploads that waited

**How it showed.** The same tester found that short uploads waited too, once 13 MB had gone unconfirmed (`no-standby-short-uploads-wait`).

**Cause.** The client kept every unconfirmed byte, P3 forbids a confirm with no standby, and memory is bounded.

**Fix.** The exit already says when a destination has acknowledged a whole upload and its end. Such a stream is never sent again, in this epoch or another, so the client now frees
its bytes. Nothing is confirmed by that, and the wire is unchanged. It has no cost.

To free the start of an upload that is still open lost: that is a confirm by another name. So one connection still waits once it has sent a buffer's worth, in one request or many.

**Tests.** `TestShortUploadsGoOnWithNoStandby`, `TestAReleasedSenderHoldsNothingAndSendsNothingAgain`.

# With one exit left, finished streams showed as open

**Found by** an independent tester of the Go package and the status, a model: `status-counts-finished-streams`.

**How it showed.** The status had 300 open connections, and there was none.

**Cause.** With no standby nothing is confirmed, so a finished stream stays in its session, and was counted.

**Fix.** In that state the status leaves out streams that lack only their confirm. It costs one pass over them.

**Test.** `TestStreamsFinishWithNoStandby`.

The same tester showed that short uploads wait too, once 13 MB have gone unconfirmed (`no-standby-short-uploads-wait`). The client keeps what is unconfirmed, P3 forbids a confirm with no
standby, and memory is bounded. Whether an upload that the exit has called whole could be let go sooner was not tried. It is open, and `TestShortUploadsGoOnWithNoStandby` is expected to fail.

# With no standby, an upload lost its end

**Found by** an independent tester of the clients, a model (`no-standby-loses-upload-tail`).

**How it showed.** In a network with one exit, programs sent 400 KB over TLS and closed with the session tickets unread. Nine of ten lost their last 4 to 20 KB.

**Cause.** A program's reset waits for its upload only if under 256 KiB are still to arrive. That was reckoned from the confirms, and with no standby there are none.
The three timers that give up a closed upload after 15 minutes with no progress had the same mistake.

**Fix.** All four ask `Conn.Passed`, which counts the exit's receipts while there is no standby. Whatever decides that an upload is whole still asks for confirms.

The tester found two more of the kind. Beyond 200 plain HTTP requests a second some got 502, since a stream was released only once confirmed (`no-standby-http-fetches-get-busy`). That now asks `Passed` too.
And a cancelled download went on for 10 s (`no-standby-cancelled-download-goes-on`). Once the exit has the whole upload, the client now stops reading the download after 256 KiB.
A first form reset the stream at that point. A tester of it, a model, showed that the exit then dropped what a slow server had yet to read (`no-standby-feed-cuts-upload`).

The tester also showed the timer, with a destination that read 500 bytes a second (`no-standby-cuts-slow-closed-upload`). Once the exit has the whole upload, not even receipts show progress, so such a stream is not given up at all.

**Cost.** With no standby, a closed stream whose destination never reads the last of it keeps its place among the client's 2,048.
With no standby, the reset of a program that has uploaded much now reaches the server 10 s late, as that of one which has uploaded little already did.

**Test.** `TestTheEndOfALongUploadPrecedesItsProgramsResetWithNoStandby`, `TestAStreamIsReleasedWithNoStandby` and `TestACancelledDownloadSoonStopsWithNoStandby`, each seen to fail without the fix. So was `TestAClosedUploadThatTheExitHoldsIsNotGivenUpWithNoStandby`. The Go package's timer has no such test.

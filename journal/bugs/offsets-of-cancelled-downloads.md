# `down_delivered` was too high after a cancel, and too low after a fade

Found by independent testers of the connectors and the servers, both models (`cancelled-download-false-offset`, `guest-offset-below-read`). A program cancelled after 1.7 MB, and the event stated 4.2. A guest whose acknowledgements were lost as the client stopped had read 6,000 bytes, and the event stated 1,000.

**Cause.** The offset was corrected only when the client gave up, and bytes in flight had 300 ms to be acknowledged.

**Fix.** Every cut states what the program's TCP received. A reset acknowledges nothing, so on loopback that is what was sent before it. A peer that has been silent since the last bytes left has 5 s to answer.

**Cost.** A stop takes 5 s longer if a program on another machine has vanished in a download. Beyond that nobody can know what it got, and the count is what it acknowledged.

**Tests:** `TestACancelledDownloadStatesWhatItsProgramGot`, `TestCutWaitsForAcknowledgementsThatAFadeHoldsUp`.

**Still open.** The count can be too low for a program off loopback that resets or falls silent. `TestCutCountsWhatAPeerReadBeforeItFellSilent` shows the silence, and is expected to fail.

No fix exists for the silence. If a link dies just before the last bytes, or just before their acknowledgement, the client has seen the same packets, and the program has read different amounts.
A reset can carry the true count in its header, but `TCP_INFO` does not show that, and to capture the packet would take privileges. That was not built.

# `down_delivered` was too low when a program behind `--tun` reset

**Found by** an independent tester who checked a record of requests, a model.

**How it showed.** Ten programs each read 500 bytes and reset at once. Every event stated 400.

**Cause.** Their kernel had delayed its last acknowledgement, so only the reset carried it. Unlike [the proxy port](the-offset-after-a-programs-reset.md), the device sees that packet, but it ignored the number.

**Fix.** It counts a reset's acknowledgement of bytes, for guests too. All ten events now state 500. **Cost.** None.

**Test.** `TestAProgramsResetSaysHowMuchItGot`, seen to fail without the fix.

## A reset that was overtaken

A tester of that fix, a model, found 9 of 200 counts still too low for a guest on a link that jitters and repeats frames (`tun-guest-reset-offset-too-low`). A repeated segment draws a reset with no number from the closed socket, and that can come first.
After such a reset, a cut now waits up to 300 ms for one with a number. That took the case from 17 of 200 to none. The stream's own reset is later by that wait.

`TestACutWaitsForAResetThatWasOvertaken` was seen to fail without it. If the reset with the number is lost, no packet has the count, so `TestACutCountsWhatAGuestReadThoughItsResetIsLost` is expected to fail.

# `down_delivered` was too low when a program behind `--tun` reset

**Found by** an independent tester who checked a record of requests, a model.

**How it showed.** Ten programs each read 500 bytes and reset at once. Every event stated 400.

**Cause.** Their kernel had delayed its last acknowledgement, so only the reset carried it. Unlike [the proxy port](the-offset-after-a-programs-reset.md), the device sees that packet, but it ignored the number.

**Fix.** It counts a reset's acknowledgement of bytes, for guests too. All ten events now state 500. **Cost.** None.

**Test.** `TestAProgramsResetSaysHowMuchItGot`, seen to fail without the fix.

# A space in the list of LANs left the kill switch off

**Found by** an independent tester, a model.

**How it showed.** `LAN=br-lan, wg*` was refused, so the switch's unit failed at boot and guests went direct (`lan-list-with-space-refused`).

**Cause.** The list was split only at commas, and any bad name ended the command before it had done anything.

**Fix.** `--lan` and `--vpn` are split at spaces too. `kill-switch on` turns the switch on before it reports a bad name. **Cost.** None.

**Tests.** `TestNamesMayHaveSpacesBetweenThem`, `TestABadNameOfALANDoesNotLeaveTheKillSwitchOff`.

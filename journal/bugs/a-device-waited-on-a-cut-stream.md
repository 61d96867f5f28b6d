# A gateway's device waited for ever on a cut stream

**Found by** an independent tester, a model (`gateway-crash-strands-readers`). The lost reset was known from a failing run, and had been written into the manual as a limit.

| How it showed | Cause | Fix |
|---|---|---|
| A program that only reads never learnt of a cut if the reset was lost | The stack sends one reset, and none when it gives up on a silent device | The connection is reset and prodded until the device answers with a reset of its own. The wait grows from 0.2 to 15 s, and it ends after a day, or after 20 tries that a device ignored while it was heard |
| After the gateway was killed, such programs waited although new connections worked | Devices had no roll of open connections, and a stack started only at its device's first packet | Each device has a roll. An entry stays until it is confirmed, through further restarts, and a roll starts its stack |
| A device that sent nothing would have heard of that only at its next change of keys, minutes later | A restarted gateway did not know where its devices were | It keeps their endpoints, sealed like the rolls, and calls those that have a roll |

**Options that lost.** Repeating the reset for half a minute would miss a phone that is away for longer. A plain roll, as on Android, would put sites on a disk that is promised to have none.
So entries with real addresses are sealed with a key in the kernel's keyring. Stand-ins show no site, and are written plainly so that they outlast a power cut.

**What is left.** After a power cut the key is gone, and with it the connections that were opened by address. A prod needs the whole address, and nothing that a stock device sends could serve as a key. The only cure would be to keep those sites readable on the disk.

**Cost.** Two unsynced writes for each connection, an open file for each device, and three or four small packets for each cut. A stop takes up to 0.3 s longer.

**Tests.** `internal/front/device/stranded_test.go`, `TestAReaderIsResetAfterItsGatewayHasCrashed`.

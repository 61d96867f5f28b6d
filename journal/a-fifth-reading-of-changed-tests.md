# A fifth reading of changed tests

The tests that changed with devices' places, the closed UDP port and an exit's windows were read by somebody who had not written the changes. The fixes were then tried on real processes.

| Change | As strict? |
|---|---|
| `TestADeviceKeepsItsPlaceThoughItIsSlowToChangeExits`, `TestADeviceKeepsItsPlaceFromAClientOfAnEarlierRelease` | Stricter for a client that names its device: the move lasts 120 s, where it lasted 3 s and 1 s. But the old set-up is still what an exit reports of an earlier release's client, and it still fails. It is back as an expected failure, with a row. |
| `TestASmallRelayKnowsThatItIsBurnedUntilItIsReached` | No. It gained a complaint of tls, so nothing showed that a burn which rests on quic alone is remembered for an hour. A second test now does, and it passes. |
| `TestALoneClientsBurnIsFound` | Yes. The burn needs one more complaint, which is the change itself, and another test bounds the wait without it. |
| `TestAUDPPortThatIsClosedLaterIsNoBurn` | Yes, given the change. It still requires the warning about quic, and now holds for an hour and across an upgrade. If nobody dials TCP, a spare is still spent, as the manual says. |
| `TestAnIdleStreamsWindowIsHonouredWhenTheOverdraftIsOutToo` | Stricter, since the same assertion must now pass. |
| `TestIdleConnectionNarrowsAndWidensAgain` | Yes. The size is still exact, and what exceeds 12 KiB must be on the books. |
| `TestASleepersSocketsLeaveAnotherAccountRoomForMany`, `TestABufferThatGoesOnStretchingUnpaidIsPinnedUntilItIsRead` | Yes. Only the calls that set them up changed. |

## On real processes

Each is one run, on three crowded cores.

| Trial | Outcome |
|---|---|
| `--devices` 1 and 2. The first device is paused while its exit is killed, drained, paused or upgraded, and one device too many starts. Also `relink`, with the same account's new link and with a replaced one | In all 12, the first devices were served afterwards, and the newcomer showed `refused` |
| An extension with no key fails three times. Then `fleet sync`, and its printed lines are typed twice | 30 days were added, then 60 more, and then none |
| An expiry is set in a copy of the folder, and synced after 40 extensions | Both copies have the setting and all 40 |
| `proxies` and `inbounds`, around `revoke_sub` and a crash of the service | Kept and refused as the manual says |
| SIGTERM of an exit under two slow and two paused downloads | Each read a true prefix and then a reset, at the stated offset. There was no failover |
| A fleet under runsc uploads to a destination that has stopped reading | 30 MB arrived whole once it read. After the exit's crash 516,320 bytes were confirmed, and 524,162 had arrived |
| A guest of `--tun --tunnel-only` misses a stand-in | It still reached its own and fresh ones, and not another guest's |
| A relay's UDP port is closed under eight users, opened again, and the relay is then burned | It kept its address until the burn, and moved 64 s after it |
| Six users rest 50 downloads each at an exit with 128 MiB, and go offline for 58 s while 2 MB more come on each | 18 were refused as `busy` at their start. The other 282 ended whole, none stood for over 0.1 s, and the kernel dropped no segment |
| Two uplinks, three plain relays and two behind nginx. After an outage of 296 s, one uplink returns with no UDP | For either uplink the stream went on, after 0.7 s and 2.1 s |

`setup` with a spent quota was run only by its own test, which uses real processes.

## Burns that mend slowly

A burn takes up to 51 s to mend if all of the relay's clients have just started. No cheap way to win that back was found. Such clients have spent their dials, so none can try TCP,
and until one does, a closed port and a burn give the relay the same evidence. A shorter wait would only spend spares on closed ports again.

The 64 s above has another cause, which was read from the code and not traced. A relay counts a complaint as its own fault only if the client is heard by the same kind of carrier elsewhere.
Those who use tls for one relay alone are not.

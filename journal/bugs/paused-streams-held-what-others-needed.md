# Paused streams held the memory that others needed

Found by independent testers of the connectors and of the core, both models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Five paused downloads cut the next from 17 Mbit/s to 1 (`paused-downloads-starve-others`). The eighth now gets 17. | The client's pool stretched only by what the link could use, and paused streams held that. | It stretches by that on top of what is held, up to `--buffer`. | `TestPausedDownloadsLeaveTheNextTheLink` |
| A video call lost 71% beside paused downloads (`paused-downloads-drop-call`). It now loses none. | The session's share had shrunk below what it held, which left datagrams 16 KiB. | Datagrams repay within moments, so they may have a quarter of the share on top while the pool has room. | `TestPausedDownloadsLeaveAVideoCallItsMemory` |
| One sleeping account's sockets left another only 32 (`one-account-leaves-others-32`). | Their buffers could take the exit past the pressure at which it allows many sockets. | An account that holds much on many sockets stops short of that. | `TestASleepersSocketsLeaveAnotherAccountRoomForMany` |
| `finished-streams-fill-last-exit` passed by now. Each session with no standby could still keep 255 finished streams, which would be 1.2 GiB for 5,000. | The bound was for each session alone. | An exit that is half full keeps none. | `TestAnExitThatIsShortOfMemoryKeepsNoFinishedStreamForAMissingStandby` |

**Cost.** A client with many paused downloads uses more of its `--buffer`.

**Still open.** A new stream of a session whose paused streams hold all of its shrunken share at the exit has only its floor, and so is slow until they go on or close.
To lend it more would break the promise of an even share to the other sessions, since it could pause too.

`TestANewStreamIsFastThoughPausedOnesHoldItsShareOfTheExit` is expected to fail: its stream gets 0.5 MB in 4 s, against 8.4 MB with no paused streams.

We tried lending a session whose share has shrunk half a share beyond what it then holds. The test still failed, so it was not kept.

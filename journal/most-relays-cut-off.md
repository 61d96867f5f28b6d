# A failover that dials, when most relays are cut off from an exit

Found by the project's own checks ([verdicts that nobody read](verdicts-that-nobody-read.md)), and still open. With 11 of 12 relays cut off from a running primary, the client dials two more relays, and only then fails over.
P3 says that a failover needs no dial.

**Cause.** The client cannot tell that from a cut of its own four relays alone. There another relay saves every stream, and a takeover would reset them for nothing. It skips the dials only if the primary itself finds that no relay reaches it.

| Option, none of them built | Against |
|---|---|
| Never dial | It brings back the needless takeover of `TestPartitionBetweenRelaysAndPrimary`. |
| The primary calls itself cut off once it has lost most relays | Below any such share the client still dials, and can still miss. Above it, streams are reset that a dial might have saved. |
| The standby names the relays that reach the primary | That would do. It is a new message, and would tell every account about relays that are not its own. |

The dials stay within the six a minute, so we keep them rather than reset streams. `TestARequestOutlivesAPrimaryThatMostRelaysDoNotReach` (internal/pilot) is expected to fail.

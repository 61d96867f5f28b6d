# A client let go of its session before it had another

**Found by** an independent tester, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `restart-in-full-fleet-drops-session`, `stop-beside-drained-exit-drops-session`, `blip-after-failover-drops-session` | An exit stopped, or the link blinked, while no other exit admitted newcomers. The client dropped its session with no event, though the standby had the copy, and then had no service | A session that had been asked to leave was kept only once a whole round had found the exits full | It is kept until the next has started, if it has a standby or no deadline. It then fails over as any session does |
| `drain-turns-away-limited-account` | While its exit drained, an account that was at its limit at the other exit had every new connection reset | One exit's refusal was taken for the account's end | A limit counts as a full exit, if the session's own exit has only sent it away. A refusal by that exit is still final |
| `dead-streams-wait-for-dark-standby` | The primary had restarted and the standby's machine was dark. Programs that only read heard nothing for 358 s | Dead streams waited for the standby's offsets unless its port refused | They wait 25 s at most, and are then reset with the confirmed offsets. The session still waits |

**Cost.** A standby that returns after more than 25 s can no longer improve those streams' offsets.

**Tests.** The three in `internal/pilot/successor_test.go`.

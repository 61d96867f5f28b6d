# A session was lost while its exits still held it

Found by an independent tester of outages, a model: `relays-cut-off` and `exits-cut-off`. With no relay reaching an exit for 60 s, or both exits cut off for 20 s, the
client logged "no exit holds a copy" after 11 to 29 s and reset every stream.

## The cause

The arbiter left a silent primary for good before it knew of any copy, and the search that followed took silence for "not here".

## The fix

- The client leaves its primary only for an exit that has said that it holds a copy, or once the primary has said that it has none, or has died (`failover/holders.go`).
- A search ends in `session_lost` only when the standby has answered too. Until then it goes on, and asks the old primary as well.
- Where the session used to be lost, it now keeps the streams that it has sent and waits out its five minutes. If any other exit answers, a second session takes the new and the unsent streams. That is logged as `exit_draining`, with a reason.
- A standby that comes back after relays could not reach it is not followed for 3 s. Otherwise the end of a common fault was a race between the two exits, and a win for the standby reset every stream.
- A death counts as an answer, so it must be certain. A closed port was not, since a firewall that rejects looks the same, and it also caused needless takeovers after 0.15 s. An exit now calls another gone only if their link also ended with a FIN, and resets a link that it gives up itself.

One exception: if the primary has lost the session, and had already reported its standby missing, that standby gets 25 s. The streams have died with the primary either way.

Taking a takeover back once the primary speaks lost as an option: a sealed copy and a later pledge could then have a request sent twice.

## The cost

When both exits lose power, or die with no third to see it, open streams hang until those restart, or for six minutes at most, where they were reset after 13 to 30 s. New streams wait as long as before.
A kill that leaves bytes unread on the link between the exits ends it with a reset, and that failover takes 0.65 s of evidence and not 0.15 s.

## Tests

`TestASessionOutlivesTheSilenceOfItsExits`, `TestNewStreamsDoNotWaitForExitsThatAreCutOff`, `TestAStandbyThatIsLongPausedStillTakesOver`, and in the mesh `TestARefusingFirewallIsNotTakenForADeath`.

## Flows that an upgrade had left behind

An independent tester of the core, a model, found that a call which began before its exit's upgrade stayed with the silent exits, and was dead while new streams worked (`stalled-session-keeps-calls`).
A session that steps aside now gives up those flows too. They change their port, as any flow does that moves. `TestAFlowLeavesAnUpgradedExitThatIsCutOff` shows it.

`TestKillBoth` accepts a wait only if the third exit did not see both links end with a FIN. `TestKillBothWithAHeartbeatUnread` asks for a prompt loss in that case too, and is expected to fail.

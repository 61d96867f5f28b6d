# A failover that dials, when most relays are cut off from an exit

**Found by** the project's own checks ([verdicts that nobody read](verdicts-that-nobody-read.md)), and in three of eight runs of `lab chaos --clients 500`.

**How it showed.** With 11 of 12 relays cut off from a running primary, the client dialled two more relays, and only then failed over. P3 says that a failover needs no dial.

**Cause.** The client could not tell that from a cut of its own four relays alone. There another relay saves every stream, and a takeover would reset them for nothing. So it dialled at random.

**Fix.** An exit that finds two trunks failing makes its idle ones ping, and its heartbeats then name the relays that answer. Asked about that primary, a standby passes on the ids of
those that are the account's own, so nobody learns of another's relays. The client believes the list if its own relays bear it out (`failover/ways.go`).

| The list has | The client |
|---|---|
| a relay to which it has a carrier | waits for that one. An idle client had left such a primary (`lab sim failover --seed 2712783`). |
| another relay that it knows | dials only that, and keeps its streams. With no dial to spend, it fails over. |
| neither | fails over with no dial. |

Both fields follow the end of their messages, so 14d9d8e ignores them. With an exit of that release, a client dials as before.

| Option that lost | Against |
|---|---|
| Never dial | It brings back the needless takeover of `TestPartitionBetweenRelaysAndPrimary`. |
| The primary calls itself cut off once it has lost most relays | Below any such share the client still dials, and can still miss. Above it, streams are reset that a dial might have saved. |

**Cost.** While two trunks fail, an exit pings each idle relay once a second, and its heartbeats grow by two bytes a relay. A client whose standby is slow to answer dials up to 2.5 s later.

**Tests.** In internal/pilot, `TestARequestOutlivesAPrimaryThatMostRelaysDoNotReach` and `TestStreamsGoOnByTheOneRelayThatReachesThePrimary` failed in 28 and 29 of 30 seeds, and now in none of 400.
`TestAnIdleClientKeepsAPrimaryThatOneOfItsRelaysReaches` is of the rarer first row. `TestAnExitThatSomeRelaysDoNotReachNamesThoseThatDo` has real trunks, and `TestPartitionThatSparesOneUnusedRelay` real processes.

## A primary with nothing to send

A reviewer of that fix, a model, found that it held only for a busy primary (`most-relays-cut-still-dials`, 6 of 7 runs). An exit misses a trunk only once it has sent on it, where the
simulator's sees every cut. Now a standby that is asked about a live primary tells it so, by an empty frame that 14d9d8e skips, and that one tries its idle trunks. The case then passed in 7 of 7 runs.
It costs the same pings while any client asks. `TestAStandbyTellsAPrimaryThatItsClientHasAskedAfterIt` shows the message, and `TestPartitionThatSparesOneUnusedRelayOfAQuietPrimary` the whole.

## What is left

A dial can still come before a failover in two cases. In each, to hold it back would strand a client whose own relays are at fault.

- No exit answers for 6 s, as when one of two is dead and the other paused (`lab sim failover`, seeds 2702490, 2711268 and 2714996). `TestAFailoverNeedsNoDialThoughNoExitAnswersAtFirst` is expected to fail.
- The relay that reaches the primary is blocked for this client.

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

## A partition that spreads

`TestPartitionThatSparesOneUnusedRelay` failed now and then on a busy machine: the client dialled a relay that was cut off, and failed over. The testbed ran one `ip` command for each of the 22 paths,
which there took up to 2 s. The primary had heard the last relay within a second, and named it. A client in its first minute has one such dial to spend, since it keeps its sixth for an outage.
With the cut spread over 2.2 s on purpose, 2 of 6 runs failed so. The testbed now cuts all paths by one command, which makes the fault that the test describes. The test then passed 184 of 184 runs, 72 of them with 12 fleets on three cores. The client is unchanged.

The test of the quiet primary spent 60 of its trial's 120 s asleep. An idle client's spares come within 4 s, but in the simulator a stall of 4 s among them can put the last off for a minute, by the allowance
of dials. The trial's time then ran out before the partition. That test now has 45 s from the end of its sleep, which is less than a prompt start used to leave it.

Two rare ways to fail the first test remain. A client that needed a fifth dial to start has none to spend, and fails over as designed (1 of 1,500 simulated runs).
And once, with 12 fleets on three cores, streams stalled for over 5 s after the new carrier was up, which breaks P4. The cause was not found. Those stalls grow with the machine's load.

## What is left

A dial can still come before a failover in three cases. In each, to hold it back would strand a client whose own relays are at fault.

- No exit answers for 6 s, as when one of two is dead and the other paused (`lab sim failover`, seeds 2702490, 2711268 and 2714996). `TestAFailoverNeedsNoDialThoughNoExitAnswersAtFirst` is expected to fail.
- The relay that reaches the primary is blocked for this client. `TestAFailoverNeedsNoDialThoughTheOnlyDetourIsBlocked` is expected to fail.
- The partition spreads to the relay that the client dials. `TestAFailoverNeedsNoDialThoughThePartitionSpreads` is expected to fail.

## A young client's reserve

Once a dial's reserve had to hold whatever a NAT might have done, a client with four dials and one possible flow made no dial to a relay that still reached its primary. It failed over after 8 s, and its streams were reset.
`TestPartitionBetweenRelaysAndPrimary` failed four runs of four. A dial to a relay that is known to reach the primary now leaves no reserve. In the simulator 2 of 20 seeds failed over before, and none after
(`TestAYoungClientDialsARelayThatStillReachesItsPrimary`). The cost is that an outage in the same minute may find no place left.

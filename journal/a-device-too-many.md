# A device too many is refused before it is served

This replaces the part of [The accounts service](accounts-service.md) on devices.

## The problem

A session of an account with `--devices` started at once, and was ended when the account's older devices had answered a roll call.
The news went through the keepers, which an exit asks only every one to six seconds. So an extra device worked for seconds, and its streams were then reset.
Nothing said that a device had left, so its place could also stay closed for 30 s.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Refuse while any other session exists | A client that crashed is shut out by its own session for five minutes. |
| Start the session, and hold its streams until the roll call ends | Datagrams need a queue, and the client reports a session that it may not have. |
| Answer `retry_after` meanwhile | The client then asks up to twelve exits, and even a start with no rival takes another round trip. |
| **Hold the answer to the Hello** | A start waits 2 s while the limit is filled by sessions whose clients are silent. |

## The design

The exit gives the Hello an *application*, which is a seat that keeps nobody out and that older sessions answer like any rival's. It accepts once a keeper has shown that there is room.
Each seat now names its exit, so when there is no room that exit is asked directly, and the roll call takes little more than a round trip to its client.
A session that says goodbye, is told to leave or ends marks its seat as vacant, so a restart or a drain waits for nobody.

A client used to say that a session no longer counts only once its next had started. It now says so from the moment that it wants another, or it would keep itself out.

The wait is 2 s because a client gives up on a silent exit after 4 s. It runs from the session's first Hello, so a client on a very slow link gets in with a later one.

A unit test caught a wrong guess, that an application could be left to expire. It counted beside its own session, so with a limit of two the first device held its place against the second,
and would have shut itself out after a crash. An application is now ignored once its session is known.

We then kept a third device asking on an account of two, while five exits were upgraded, restarted and killed in turn. It got in for a moment in two ways.
A keeper that had just started knew no seats, and saw room. So a keeper's word now counts only once every exit has had time to call it.
And sessions that were younger than an application never answered it, so it now begins again when such a session appears.

An independent tester, a model, found the opposite fault. If an exit drained soon after another device had been refused, the rightful one's Hello could overtake the news that its seat was vacant, and it was refused too.
A refusal now waits 0.3 s, in which that exit is asked. The figures below are from before that, so add as much for each exit to the last row.
That tester also got a device in at a former primary that had just come back from a pause. Its own old seat hid what the new primary said, so it now gives the seat up when it is fenced.

## Figures

These are from one run on each network, with six exits as real processes on a busy machine, and a limit of one. The time runs from the first carrier.

| The client | `clean` | `lossy` |
|---|---|---|
| Has no limit | 109 ms | 108 ms |
| Is the first device | 119 ms | 108 ms |
| Starts after the other has stopped (twice) | 119, 116 ms | 108, 238 ms |
| Starts after the other was killed (twice) | 2.1 s | 2.1 s |
| Is a device too many (five times) | No session; all exits have refused in 0.6 to 0.8 s | No session; 0.6 to 0.9 s |

## Two devices that start together

An application kept nobody out, and a session begins a round trip after its application is granted. So two devices that started within that time were both served, until a roll call cut one off.

| Option | Against |
|---|---|
| Count every application as a seat | Two would wait for each other, and a device that is being refused would hold up the rightful one's move. |
| Let the older application win | The younger may have been granted before the older one's news arrives. |
| Let the first keeper decide | Every start would wait while that exit is down. |
| **Claim the place at two of the three keepers, and have the younger withdraw** | A start at a keeper now waits for a call to another exit. Chosen, and the only one built. |

Two claims meet at some keeper, so at least one sees the other, and waits. The younger withdraws its claim unless it has been granted. The other's session then starts, and answers the roll call as usual.
A claim lapses 3 s after its application began, and the wait for a second keeper ends after 0.3 s, so a crashed client or a dead exit costs little.

These are from eight accounts each, with a limit of one, and three exits as real processes on `clean` and a busy machine.

| | Before | After |
|---|---|---|
| Two clients start at once, and both get a session | 8 of 8 | 0 of 8 |
| A lone device's wait from its first carrier | 104 to 105 ms | 117 to 127 ms |

`TestDevicesThatStartTogetherAtAnyExitsFillTheLimitExactly` found one more fault. An application that began again in the millisecond of its rival's session could pass for the older, was never answered, and got in after 2 s. It now begins again once it would be the younger.

## What remains

A device that does not answer has either crashed or is in an outage, and the exit cannot tell which. If it kept its place, a crash would lock its owner out.
So it does not count until it is back, and the newer device is then cut off. The same happens if too few keepers answer in time, or if a client takes so long over its start that its claim lapses.

Nothing links a device's next session to its last. So a device that is asking just as another moves, in a drain or an upgrade, can take that one's place. One of them is then cut off.
In three runs of the story above, the third device still had four sessions of up to 2.4 s, during upgrades and failovers, and neither of the others lost its place.
To have a device that was refused wait longer than a fresh one would not do, since an upgrade forgets who was refused. The Hello would have to name the session that it follows, whose seat would be kept for it for a few seconds.

**Tests.** `TestADeviceTooManyGetsNoSession`, `TestAnApplicationWaitsOnlyForADeviceThatIsSilent`, `TestASeatHoldsOnlyAgainstADeviceTooMany`.
The first was expected to fail, and allowed no session at all. It now allows one after the 2 s, since a machine that stalls makes the first device silent. The second has a virtual clock, and allows none.

A device now [keeps its place through a short move](bugs/a-place-taken-during-a-move.md), and since [places belong to devices](a-place-belongs-to-a-device.md), through any.

# Sessions expired inside their five minutes

Found by an independent tester of outages, a model: `tcp-only-return`, `lossy-tcp-deadline`, `paused-reader-expiry`, and with them `false-expired`, `late-resume-by` and `save-data-late-resume`.

| How it showed | Cause | Fix |
|---|---|---|
| A network that came back passing only TCP lost the session | All the last dials were of the likeliest kind | The last call has slots of both kinds (`dialer/lastcall.go`) |
| With UDP blocked and 30% loss, up to half expired at 297 s | Both ends closed a silent tls carrier after 90 s, which left only dials | It lasts 330 s, as a quic one does. Its resends end the outage with no dial and no handshake |
| An outage of 300 s expired on a clean link | The last dial came before 300 s if the last heartbeat was early | The exit waits 304.7 s, not 304, and dials are timed from the last round trip on any carrier |
| A paused reader's session expired at 270 s | The exit took bytes that it only buffered for activity, and so gave an idle client a busy one's time | Only bytes that are sent count at the exit |
| `resume_by` and `expired` were up to 25 s out | They counted from the exit's last word | They follow the session's deadline |
| A `--save-data` client resumed after sleeping 315 s | Its exit takes it for idle always | The client dates a sleep by the timer that it missed |

A client whose session has lapsed now also asks for the next one with the same flight, since a round trip on lossy TCP can take seconds.

## What is left

Sessions that expired, of 60 simulated seeds, before and after, by the length of the blackout. These were measured before the exit's 0.7 s was added.

| Network | 240 s | 290 s | 297 s | 300 s |
|---|---|---|---|---|
| `clean` | 0, 0 | 0, 0 | 0, 0 | 11, 0 |
| `clean`, back with TCP only | 60, 0 | 60, 0 | 60, 0 | 60, 0 |
| `lossy` | 0, 0 | 0, 0 | 0, 0 | 12, 4 |
| `lossy`, back with TCP only | 60, 4 | 60, 4 | 60, 36 | 60, 37 |
| `hostile` | 0, 0 | 0, 0 | 1, 3 | 10, 3 |
| `tcp-only` | 1, 0 | 3, 0 | 8, 0 | 30, 0 |
| `tcp-only`, back on a new address (after only) | 1 | 1 | 7 | 28 |

At 30% loss a SYN and its answer pass 49% of the time, and the limit on dials allows one try a second. Three tries all fail 13% of the time and one fails 51%, before the handshake has begun. That bounds the rows with TCP only.

## The cost

A relay keeps the connection of a client that has vanished for 330 s, not 90, and resends a segment a second on it; so does the client. A quic client makes no dial from about 232 s until the last call, and only probes an old flow.

## Tests

`TestTheLastDialsTryBothKinds`, `TestATLSCarrierLastsAsLongAsItsSession`, `TestAPausedReaderHasItsFiveMinutes`, `TestResumeByIsNotPutOffByAnExitThatCannotHear`, `TestASleepOfOverFiveMinutesEndsASessionThatSavesData`.

## An older session's

A reviewer, a model, found that only the session for new streams had a last call (`drained-session-no-last-call`). If that had yet to start, as after a new link in the outage, the one with the open streams expired early.
The last call is now for the first session with streams that would expire. `TestAnOlderSessionHasItsLastCallWhileTheNextHasYetToStart` shows it.

## A handshake that takes ten seconds

With UDP blocked, 30% loss and a new address, sessions still expired after outages that left them half a minute. A developer, a model, traced it in the simulator. The first tls dial came 8.4 s before the deadline and had three SYNs.
Those were all lost, or the handshake was not done in time. Two places had meanwhile gone to a dial a minute earlier, which served almost no outage.

They now go to the last call, whose first tls dial comes 13.5 s before the deadline and has eight SYNs. Of 200 sessions, 1 expired after 270 s where 9 had. At 295 and 299 s it is 12 and 53, and was 12 and 58:
so few seconds are too little for TCP at that loss. Where relays are blocked, the last call has [more dials](probes-of-blocked-relays.md).

The cost is that a client with no UDP makes no dial for a minute before the last call, where it was about 50 s. Test: `TestTheLastCallLeavesTimeForALossyTLSHandshake` (14 of 300 expired before, and 4 now).

## A session with no streams

An independent tester of the core, a model, found that the only session at a drained exit had no last call if it carried only a call (`call-at-drained-exit-no-last-call`). It expired, and no exit would start another.
Until the next session has started, every older one now has its last call. Test: `TestTheOnlySessionAtADrainedExitHasItsLastCall`.

## Slow links, still open

An independent tester of outages, a model, found two ways in which the last call comes too late. **Neither is fixed.** Its slots follow each other as closely as the gate allows, so an earlier one would cost another its place after the five minutes.

| Case | Why | Test, expected to fail |
|---|---|---|
| From a TCP-only network to a UDP-only one with a round trip of 0.5 s or more (`tcp-only-then-udp-only`, with `D=280`) | The one quic dial is in time only if its handshake takes one round trip. The two real runs that expired took two and three | `TestTheLastQUICDialIsInTimeOnASlowLink` |
| With UDP blocked, an outage of 297 to 299 s ends on a round trip of 1.5 s, where it was 0.1 (`last-call-on-a-slower-network`) | The slots are timed by the old round trip | `TestTheLastDialsAllowForANetworkThatComesBackSlower` |

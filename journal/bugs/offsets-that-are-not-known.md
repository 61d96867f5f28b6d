# `down_delivered` was called exact where it was not known

A program on another machine can read bytes and then reset or fall silent before it acknowledges them. So can a guest whose reset is lost. The event then stated too few bytes.
On Windows and macOS the count was of bytes that the kernel had taken, some of which the reset can drop, so there it could be too high. No packet carries the true count in any of these cases.

The event now has `down_exact`. Where that is false, `down_delivered` is a lower bound, as `up_delivered` is, since a program that resumes from a lower bound leaves no gap.
On Windows and macOS the only sure lower bound is zero, so one bound would say nothing. That is why `down_at_most` gives the other.

The checker accepts bounds only for a program that is not on loopback. Three expected failures now assert the bounds.

## A first event that a second corrected

The client logged a reset when the stream ended, and called its count exact. If the program then gave up, or the client stopped, a second event had a lower count.

| Option | Outcome |
|---|---|
| Hold the event until the program has acknowledged everything, or is gone | Built, and replaced. A program that paused for 80 s had no event for as long. Two tests that wait for the event before they read failed. |
| Log a lower bound at once, and the count later | Not built. Most cuts would have two events, where readers of the log rely on one. |
| Wait half a second for the count, and then log it as `down_pending` | Kept. A program that is reading has one exact event. One that has paused has the event that it had before, with `down_exact` false. |

We compared every event with what real programs got: on loopback, on another host, through the device and as its guest, for eight sizes from 100 bytes to 3 MB.
Each program read late, or closed unread, or had its client stopped, in which case the other host's packets were also being lost. No event of the 96 streams was wrong.

## A guest that read 7,000 bytes more

A guest on a lossy link once read 7,000 bytes more than `down_delivered`, and nobody had looked at the event's other fields. That is what a lower bound looks like when the guest's last acknowledgements and its reset are lost.
`TestAGuestOnALossyLinkGetsNoMoreAndNoLessThanIsStated` cuts 150 downloads in three ways, at 20% loss each way between a container and its host. In three runs, 19 of 450 events had bounds, and 8 guests read more than the lower one.
None read more than `down_at_most`, and no exact count was wrong. The link had no delay or reordering, since the test machine's kernel lacks netem.

Reading the code did show one way to a false `down_exact`. Any reset whose acknowledgement was not above what we had sent made the count final, even one from an earlier connection between the same ports.
The program then read on, and a later cut stated its last acknowledgement as exact. A reset now counts only while no other acknowledgement exceeds its own. This was not seen with real packets.
`TestAResetThatTheProgramDidNotSendMakesNoCountExact` scripts it.

# `down_delivered` was called exact where it was not known

A program on another machine can read bytes and then reset or fall silent before it acknowledges them. So can a guest whose reset is lost. The event then stated too few bytes.
On Windows and macOS the count was of bytes that the kernel had taken, some of which the reset can drop, so there it could be too high. No packet carries the true count in any of these cases.

The event now has `down_exact`. Where that is false, `down_delivered` is a lower bound, as `up_delivered` is, since a program that resumes from a lower bound leaves no gap.
On Windows and macOS the only sure lower bound is zero, so one bound would say nothing. That is why `down_at_most` gives the other.

The client logs a reset when the stream ends, and may only later learn that its program did not take the rest. It then logs a second event, as before, and the last one holds.
The checker accepts bounds only for a program that is not on loopback. Three expected failures now assert the bounds. The branch for Windows and macOS was compiled, and not run.

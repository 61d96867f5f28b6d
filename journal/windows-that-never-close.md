# Windows that never closed, and windows that were not honoured

The first was found by an independent tester of the exit, a model (`trickle-buffers-grow`). The second was left open in [narrow streams](narrow-streams.md).

## A trickle

**How it showed.** 200 stalled streams that got 400 bytes every 50 ms took an exit with a budget of 128 MiB to 190 MiB in 90 s, and rising.

**Cause.** Linux never takes a window back, and rounds it up to its scale, which was 1,024 bytes. So a smaller segment never closed it, and the kernel stretched the buffer. The exit looked at a stalled buffer only twice.

**Fix.** The window is clamped to the largest buffer before the dial, which makes the scale 128 bytes and costs no speed. For segments below that, a stalled buffer is reviewed every 2 s, paid for, and pinned
if it is 64 KiB over and cannot be. The same case now holds 61 MiB.

## A burst after idling

**How it showed.** An idle stream gives back its buffer, but has still offered its window. If a burst came while the session could borrow nothing, the kernel dropped it. The server backed off through
the outage, and the download stood for up to two minutes after the resume.

**Fix.** Loans are a sixth of the budget, and a session's share of them is small. What a window has invited is now paid for by the floors when the loan is refused, up to nine tenths of them, an account leaving as much as it takes.

| Option | Against |
|---|---|
| Never give back what a window has offered | Every connection that once ran fast would keep megabytes while it idles, and the loans would be out for good. |
| Accept it unpaid | One user could have hundreds of such windows filled at once. |
| Let a segment in now and then, to end the back-off | In five minutes that takes more than the window did. |
| Make the server send again | A receiver has nothing to send that does so. |

**What is left.** An exit whose floors are full as well still drops, and keeps its budget. `net.ipv4.tcp_shrink_window` lets Linux 6.5 take windows back, but needs root.

**Tests:** in internal/exit/egress `TestATrickleClosesAStalledWindow` and `TestABufferThatGoesOnStretchingUnpaidIsPinnedUntilItIsRead`; in internal/exit `TestAnIdleStreamsWindowIsHonouredWhenTheLoansAreOut`, and
`TestAnIdleStreamsWindowIsHonouredWhenAllMemoryIsOut`, which is expected to fail.

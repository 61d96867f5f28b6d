# Windows that never closed, and windows that were not honoured

The first was found by an independent tester of the exit, a model (`trickle-buffers-grow`). The second was left open in [narrow streams](../narrow-streams.md).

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

**What is left.** An exit whose floors are full as well still drops, and keeps its budget. [A reserve](a-full-exit.md) came later, and then [every window went on the books](#every-window-on-the-books).

**Tests:** in internal/exit/egress `TestATrickleClosesAStalledWindow` and `TestABufferThatGoesOnStretchingUnpaidIsPinnedUntilItIsRead`; in internal/exit `TestAnIdleStreamsWindowIsHonouredWhenTheLoansAreOut`, and
`TestAnIdleStreamsWindowIsHonouredWhenAllMemoryIsOut`.

### A second attempt

A model tried these on bare sockets of Linux 7.3, with 1,500-byte packets at 50 Mbit/s and a stall of 150 s. Half had a buffer of 12 KiB and half of 128.

| While it is stalled | Wait after the stall | Held beyond the buffer |
|---|---|---|
| Pinned, as now | 67, 71 s | 2 to 3 KiB |
| The same, then a window update, keep-alives and a byte of data | 62, 69 s | the same |
| Pinned, and 3,000 bytes larger every 4 s, up to 64 KiB | none, in 6 of 6 | 55 to 63 KiB |
| 64 KiB larger after half a second, and not pinned | none, in 4 of 4 | 59 to 275 KiB |

Only taking bytes ends a back-off, and bytes need memory. Either cure would nearly treble a narrow stream's 35 KiB at the least. Unpaid, that breaks the budget in the very outage for which it is made.
Paid from a reserve, it only moves the load at which the reserve is out. So neither was kept.

### A third attempt

Another model tried to take the window back while the stream idles, with `net.ipv4.tcp_shrink_window` on and off. After the buffer and the clamp were lowered, it sent nothing, keep-alives,
a quick acknowledgement or a byte of data. In all 16 runs the sender's window stayed as it was, at 1.8 to 14 MB, and its burst ended in back-off. The test fails with that setting too.

## A window that the kernel offered unasked

`TestAStalledDownloadDropsNothingThatItsWindowInvited` failed once in the project's own checks, on a machine that was short of TCP memory. That was not needed: it failed once in 72 runs on two busy cores, with memory to spare.

**Cause.** The kernel can enlarge a buffer and offer a window to match within one read, before the exit has refused the loan. The stalled buffer then filled to over 64 KiB beyond its charge, and was taken for a trickle and pinned.
If the window's last segment came after that, it was dropped, and the destination backed off.

**Fix.** The 64 KiB count from what the buffer held and had offered at the first review of the stall, if that is more than its charge. With the test's load, 11 of 6,144 streams had been left in back-off, and now none of 12,288.

**Cost.** Such a stream may hold the rest of that window unpaid, as it already could if the bytes came within half a second.

`TestTheRestOfAnUnpaidWindowMayComeLate` shows it. Linux also stretches no buffer while the whole machine is over the first figure of `net.ipv4.tcp_mem`; that we did not try.

## Every window on the books

**The problem.** The floors and the reserve were asked to pay for a window only when its bytes came, which is too late to say no. With 200 rested downloads at an exit of 128 MiB,
and an outage of 58 s, two stood for 59 s after the resume and one lost its end.

The attempts above show that a window cannot be taken back, and that only taking bytes ends a back-off. So the question is what stands behind the windows of idle streams.

| Option | Verdict |
|---|---|
| Keep the whole charge until the window is used up | Rejected by arithmetic. A first window needs 68 KiB more than a narrow stream's 35, so 2 GiB would hold about 13,000 sessions and not 20,000. Three hundred idle connections with 1 MiB each would hold all the loans. |
| Start every connection with a narrow window | Not built. Every fetch would pay a round trip to its server, even at an empty exit, and a connection that had fetched anything would be back in the first row. |
| Write what cannot be paid for to disk | Not built. It puts users' traffic on a disk, and fails again when that is full or slow. |
| Accept everything, and count nothing | Not built. One user could have hundreds of large windows filled at once. |
| Count each window when its memory is given up, always accept it, and refuse to offer more (kept) | See below. |

**The design.** What a window has invited beyond its buffer's charge is a *promise*. It is recorded when the buffer is given up, the buffer stays large enough for it, and only reading or closing ends it.
Promises up to a quarter of the budget are an overdraft, and the rest take floors, so that they keep new sessions out. Nothing is decided when the bytes come. The decision is made before a window grows:

| Offer | Refused when the overdraft is used up, and | The stream then |
|---|---|---|
| The usual 64 KiB in a handshake | streams are being narrowed | starts narrow, and widens at its first byte |
| A buffer of 128 KiB for a stream that has bytes to move | the floors are 96% full, or 70% for an account that has much | stays narrow |
| A larger one | the floors are a quarter full | keeps 128 KiB |

An account leaves as much as it takes. The reserve, the second kind of loan and the pinning of idle buffers are gone.

**What we got wrong.** At first the overdraft was a quarter of what the fixed cost leaves, which is 16 MiB at the smallest exit. The 200 downloads ran up 21 to 31 MiB of promises while they were still fetching, and in two runs of three,
two or three were refused as `busy`. We put that down to windows that the kernel offers within the read that enlarges a buffer. A refused enlargement now lowers the window's clamp too, but that alone did not end the refusals.

| 200 rested downloads at 128 MiB, one run each | Before | After |
|---|---|---|
| Segments that the exit's kernel dropped | 29 | 0 |
| Downloads that stood for over 10 s; that lost their ends | 2; 1 | 0; 0 |
| Longest wait after the resume | 59 s | 0.1 s |

The first column was measured on busier cores. The trickle now holds 75 MiB of 128. We also ran `lab swarm vanish` with 1,250 sessions in 188 MiB, before and after, but on two cores each, and both runs were invalid for lack of CPU.
The exit's process peaked at 123 and 122 MiB in them, and 53 and 101 streams broke. A valid run is still wanted.

**Cost.** The budget is no longer the worst case. If a full exit has all its idle windows filled at once, it can pass its budget by a quarter. An exit already leaves a third of its budget free on its machine.
At an exit whose overdraft is used up, a first reply of over 6 KB can take one more round trip to its server, and a download from a far server is held to 128 KiB a round trip. We did not measure either.

**What is left.** A stalled stream that is fed segments of under 128 bytes might never close its window, as in [the trickle](#a-trickle). At a full exit it would still be pinned, once it held 64 KiB more than twice what it had invited.
Three attempts to provoke that on Linux 7.3, with messages of 60 and 100 bytes for up to 8 s, dropped nothing.
Setting a buffer's size also still pins it for an instant, though now to a size that covers its window, where `rmem_max` allows that.

**Tests.** `TestAnIdleStreamsWindowIsHonouredWhenTheOverdraftIsOutToo`, which was the expected failure, `TestAnIdleWindowIsPromisedUntilItsSocketCloses`, `TestIdleWindowsLeaveRoomForTwentyThousandSessions` and `TestLargeIdleWindowsKeepNobodyOut`.

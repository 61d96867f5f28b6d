# Holding the kernel's socket buffers to a budget

## The problem

When a client vanishes, the exit stops reading its destinations, and their bytes pile up in the kernel. Linux grows a
receive buffer to megabytes after a fast phase. With 5,000 stalled downloads that is more than the whole budget.

## First answer: pin the buffer

The plan was to set `SO_RCVBUF` at open and double it by grant. It met three obstacles, of which we foresaw the first.

1. Set before `connect`, a small buffer fixes a small window scale for good. So we connected large and shrank at once.
2. The window then stayed at 64 KB however far the buffer grew, just under loopback's segment size, and an 8 MB test
   took 25 s on the persist timer. Setting `TCP_WINDOW_CLAMP` and capping the segment size cured that.
3. Every test then passed. But a run with 5,000 slow downloads showed some 60 drops on each socket, and `ss` showed
   destinations with a retransmission timer of a minute.

A pinned buffer advertises all the room that it believes it has, misjudges the overhead, and drops the last segments.
The sender backs off for as long as the stall lasts, and does not resend when the window reopens. So after an outage,
the session resumed and the download hung for up to two minutes.

Destinations in back-off after 30 s without clients, of 120 downloads, with a small and a large send buffer at the origin:

| Receive buffer | Small | Large | Kernel memory for all |
|---|---|---|---|
| pinned at 80 KB, 1,460-byte segments | 86 | 46 | 10 to 11 MB |
| pinned at 80 KB, 8,000-byte segments | 1 | 11 | 9 MB |
| left to the kernel, 1,460-byte segments | 0 | 0 | 17 to 19 MB |
| left to the kernel, loopback's segments | 0 | 0 | 15 MB |

A smaller window clamp or window scale changed nothing.

## Second answer: watch, and pay

The buffer is left to the kernel, which enlarges it mostly when it is read. After each read the exit looks at the size and
borrows the difference. If the loan is refused, it takes the growth back and pins the buffer; one step of the kernel's can
be from 128 KB to 2 MB, so paying an overdraft, which we tried, was no bound at all. A pinned buffer keeps an eighth in
hand, and is given it and unpinned after 500 ms without a grant, so that what was dropped gets in early.

This costs 128 KB a stream and not 80. Of 5,000 stalled downloads, 31 still had a destination in back-off. The ones that
we looked at had already overrun their size when they were pinned, or lacked room for one of loopback's 64 KB segments.

## Third answer: pin only what is idle

A chaos run then had a download wait 53 s after an outage. We suspected a lost window update. But 480 real sockets, stalled for 14 s
after a fast, slow, unpaid or idle phase, showed about 70 destinations with *unacknowledged* bytes, and a window of zero.
All had been pinned. Linux stretches only a buffer that is not (`tcp_clamp_window`), and after a drop for lack of
memory it closes the window, so easing it by an eighth came too late. The sender is then on its retransmission timer,
which a window update does not cut short. We found nothing for a receiver to send, so the drop has to be avoided.

| | Destinations in back-off | Held beyond the charge, in all |
|---|---|---|
| pin, then ease | 67, 70 | none seen |
| set the size back but unpin at once; an idle buffer borrows for its old window on waking (kept) | 2, 0 | 0.2 to 0.3 MB |
| the same, leaving 32 KB above what it holds | 0, 1, 0 | 10 to 14 MB |

The two are probably packets that came in the instant for which setting a size pins the buffer. An idle buffer stays pinned,
since otherwise one user could have hundreds of large windows filled at once, unpaid. Its loan used to be refused
whenever no carrier delivered, which is just when it matters; that rule is gone.

## A burst after a rest

A pinned idle buffer dropped part of a burst before the exit could look at it. With 200 rested downloads and an outage of 58 s at an exit with 512 MiB, 14 to 23 lost their ends.
An idle buffer is now shrunk but not pinned. It is pinned at the first review only if its window cannot be paid for, so it can be unpaid for as long as that review takes. That alone left 3 of 200, in one run.
Setting a size pins a buffer for an instant, so a buffer that a burst is filling is no longer resized. That left none, in one run, though the kernel still counted three drops.
Three further runs lost none either. With all 200 bursts at once, the exit's receive queues and resident memory peaked at 70 and 82 MiB on a budget of 512 MiB, and at 62 and 70 MiB on one of 128 MiB.
Each is one run, sampled four times a second at most, and resident memory includes the program's code.

An exit with no memory left still pinned, and so broke a window that it had advertised. That ended when [every window went on the books](bugs/windows-that-never-close.md#every-window-on-the-books).

## The heap had a hole too

In the same run 730 MB of the heap was pooled send batches. Each is a quarter of a megabyte, and on an overloaded machine
thousands of timers were each descheduled part-way through one. The exit now owns two for each core, and sessions take turns.

# Top speed and CPU on an open link

## The problem

With no loss, delay or cap, one download should run at twice Hysteria's rate, for half its CPU per GB at client and
exit together. We start with two handicaps: each end does AES-GCM twice, and no packet is over 1,232 bytes.

## Where it ended

    larchway lab bench open open-upload --tunnel larchway,old=PATH,hysteria --seeds 5 --for 6s

"Before" is 2fb578c and "after" is c60516f. Both machines were 32-core AMD EPYC virtual machines. Figures are medians,
with the range in brackets.

| Overloaded machine (load about 100), 5 runs | Before | After | Hysteria 2.12 | After ÷ Hysteria |
|---|---|---|---|---|
| Download, Gbit/s | 1.57 (1.44 to 1.67) | 1.91 (1.84 to 1.94) | 0.82 (0.78 to 0.83) | 2.3 |
| CPU of both ends, s/GB | 11.7 (10.7 to 12.1) | 9.8 (9.5 to 10.3) | 23.7 (23.1 to 24.6) | 0.41 |
| Upload, Gbit/s | 1.03 (0.98 to 1.14) | 1.60 (1.57 to 1.77) | 0.86 (0.73 to 0.88) | 1.9 |
| CPU of both ends, s/GB | 18.2 (17.2 to 19.1) | 12.4 (12.1 to 12.7) | 26.4 (25.6 to 28.7) | 0.47 |

| Idle machine, 3 runs of 8 s | Before | After |
|---|---|---|
| Download, Gbit/s | 3.59 (3.50 to 3.88) | 4.79 (4.73 to 5.18) |
| CPU of both ends, s/GB | 7.8 (7.1 to 8.1) | 6.4 (5.8 to 6.4) |
| Upload, Gbit/s | 1.77 (1.71 to 2.00) | 3.66 (3.54 to 4.00) |
| CPU of both ends, s/GB | 13.3 (11.8 to 13.9) | 7.7 (6.9 to 8.0) |

The goal is met side by side, but only on the overloaded machine: the idle one had no Hysteria. Set against the earlier
figures that the goal was drawn from (2.7 Gbit/s and 10 s/GB, in another harness), the idle runs would be 1.8 times and
0.64, a miss. Relays, which Hysteria does not have, take another 2.1 s/GB down and 3.2 up on the idle machine.

A later set of three was worse, with the machine's host busier. There c60516f made 4.42 Gbit/s (4.41 to 4.72) down for
7.2 s/GB and 3.45 (3.27 to 3.67) up for 8.2. Beside it 6e564a1, which has a smaller client among other changes, made 4.55
(4.28 to 4.81) for 6.8 and 3.16 (3.16 to 3.28) for 9.1. The client's peak resident size was 43 to 45 MB in the first and 38
to 39 MB in the second.

On `lossy`, three runs of 60 s against 2537b4d showed no change: fetch p99 326 ms against 325, and the download 7.9 Mbit/s
against 7.7.

## Bottlenecks, in the order met

**One goroutine at the exit.** It read the destination, stored the bytes, made packets and sealed them, and so filled a
core. Sealing was a quarter of that. Two ways of moving it were built:

| Idle machine, 4 runs | Gbit/s | s/GB |
|---|---|---|
| A sealing goroutine for each session, which feeds the trunk's pumps (2537b4d) | 4.37 (4.22 to 4.54) | 7.65 (7.3 to 7.7) |
| The pumps seal both layers (e332c0f) | 4.58 (4.49 to 4.85) | 6.9 (6.7 to 7.0) |

The second was kept, since it has one hand-over fewer and seals on as many cores as there are paths. The comparison is
not pure: that commit also has the longer runs and larger writes of the next paragraph. Later, packets came to be made
directly in the trunk's queue, which saves a copy.

**Wake-ups.** Bulk changed path every 59 KB, and each change woke a thread at the exit, a relay and the client. Above
about 1 Gbit/s, all that leaves in one instant now takes one path, up to 274 KB. Slower sessions stripe as before. The
client wrote to the application in 64 KB pieces, and two streams at a time may now use 256 KB. On the overloaded machine
pumps started for each GB fell from about 10,000 to 3,600, and writes from 16,000 to 4,200.

**One goroutine at the client.** An upload did both layers of AES and its system calls under the client's lock. The
trunk's pump became `internal/pump`, and each carrier got one. That, with the longer runs, doubled uploads.

**The core's work for each packet.** Receipts are now built a word at a time, the policer takes no logarithm for an
ordinary packet, and a run consults the schedule once a packet, not three times. Each was about 1% of a profile, and none
was timed alone.

## What did not work

- **Raw system calls for TCP** (952bd89). The 2 to 3% spent in `nanosleep` looked like Go's monitor thread, which
  ordinary calls wake. It stayed. Much of it is the scheduler's pause before it steals a goroutine that was just made ready.
- **Hiding server sockets from Go's poller** (56ec27e). The poller asks for room to write, which a UDP socket reports
  after every send. An epoll instance of our own asked only for arrivals. With both changes a download made 4.66 Gbit/s
  (4.39 to 4.95) for 6.5 s/GB (6.2 to 7.0), and without them 4.76 (4.31 to 4.97) for 6.6 (6.4 to 7.5). Both were removed.
- **Sparing stream pages the compiler's nil check.** Its read of a page's first byte showed as 3 to 4% of each profile.
  Without it the cache miss moved into the copy, and the total stayed at 14%.

## What is left

On the idle machine AES-GCM is 27% of each end, the kernel's sending and receiving about 25%, and the scheduler 15 to
20%. The exit's one goroutine is still a download's ceiling. An upload often waits for the client's memory, which holds
every byte until the exit confirms it.

Not tried: having the carrier's reader write to the application, which might save the client's copy between cores and
one wake-up, but needs a write that never blocks in every front; and reading the destination while the last piece is made
into packets, which should buy rate with CPU.

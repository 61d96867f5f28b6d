# The client's memory

The goal is 50 MB for the whole process. The first measurement was 50 MB after one fast download, 55 MB after an upload
too, and 114 MB with 450 streams open, 200 of them saturated. Of each figure, 21 to 29 MB is the mapped program file.

| Cause | Change |
|---|---|
| A 32 MiB pool, of which the session filled half | 20 MiB. The window of about 10 MB still covers 250 Mbit/s at 300 ms. |
| The heap doubling before each collection | `GOGC=50` |
| `sync.Pool` keeping a buffer for each of 32 threads | four threads; one session runs under one lock anyway |
| 32 copy buffers of 128 KB | 24 of 64 KB, then 4 KB ones; an idle stream holds none |
| A regular expression with a counted Unicode class, compiled at start | no count; it had allocated 2.5 MB |

`GOGC=20` was tried first and made things worse. Frequent collections emptied the pools, refilling them caused more
collections, and one load in whole-device mode allocated 2.4 GB where it now allocates 160 MB.

That left 40 MB on the hostile network, but 75 MB with 200 saturated streams, and 112 MB in whole-device mode.

## The program's file

The suspects were the package initialisers of the lab, gVisor, certmagic and the rest. They allocate 1.3 MB in all,
and are not the cause. The kernel maps a file's pages in runs of 64 KB or more, so scattered use makes about 80% of the
code and its tables resident, whatever runs. Only a smaller file helps. Builds with parts taken out, idle:

| Build | Resident file, MiB | Taken? |
|---|---|---|
| Everything | 27.4 | |
| No `text/template` | 23.5 | yes |
| And no plotting library | 20.8 | yes: the lab writes SVG itself, and no longer PNG |
| And no Prometheus client, which brings protobuf | 19.4 | yes: VictoriaMetrics' small library gives the process's metrics |
| No templates, and no lab at all | 19.3 | no: the demo is in the one binary |
| Only the client's commands | 14.0 | no: there would be two programs to hand out |

The first step was the surprise. A template can call any method by name, so one reachable `Execute` makes the linker keep
every exported method of every type. There were two: the wording of `--version`, and the bench's peer files. CI now fails
if one comes back. Unmapping the file's pages after start-up would lower the figure and free nothing, so it was not tried.

## The heap under load

| Cause | Change |
|---|---|
| 14 MB in gVisor's TCP buffers, 256 KB for each upload | 32 KB, and four large ones on loan to streams above 80 Mbit/s |
| A buffer that escaped to the heap for each protected packet: 64% of all allocation | a pool |
| 4.3 MB of copy buffers under a ration of 1.8 MB, since `sync.Pool` keeps spares for each thread | a plain free list |
| Garbage, and free pages that the runtime kept | a soft limit of 25 MiB |

A fixed limit would let the collector take half the processor and free nothing once live data passed it. So the limit is
set again after each collection, never less than 3 MiB above what is live. It still costs something: with 200 transfers,
two pairs of runs on a busy machine gave 54 and 50 MB against 70 and 71 without it, at 8% and 25% less rate. In
whole-device mode they gave 67 MB against 88 and 94, at 33% and 45% less. One transfer stays below the limit.

## Hundreds of streams

With 200 transfers and 250 idle connections, a profile showed 9 MB in the session's window, 7 MB of stacks, 4 MB in gVisor
and 3 MB of copy buffers. Only the window has a budget, so it was made to give way to the rest. Two runs each, on 4 cores:

| The pool shrinks with | Peak MB: SOCKS5, whole device | A download beside 300 idle connections, Mbit/s |
|---|---|---|
| nothing | 58, 68 | 48 to 52 (four runs) |
| open streams beyond 100 (8ccf340) | 51, 58 to 60 (three runs) | 39 to 41 |
| busy streams beyond 32 (kept) | 50 to 51, 59 | 45 to 48 |

The download is on `lossy` at 100 Mbit/s, where the window is the limit. There, 200 downloads together moved 59 Mbit/s
against 52 before (one run each), since their floors are window too. Reading an upload only once the stream has room,
so that no blocked copy holds a buffer, saved nothing and was not kept.

The goal is still missed by the heaviest loads; docs/use.md has the figures. What remains is the program's file, and two
goroutines with 8 KB of stack for each stream.

## Large rule lists

The soft limit has a cost that only a large list showed. With 1.5 million names and 300,000 ranges in maps of strings, the collector ran after every 3 MiB of
garbage and read all of them each time. The client took nine times the processor for the same traffic. The rules now have keys with no pointers: half of a name's
SHA-256, and a range's bytes. Plain lower-case names also skip the IDNA mapping, which was over a quarter of the time to read a list.

| `open`, 100 fetches and 5 pages a second for 10 s; three runs | Strings | Digests | No list |
|---|---|---|---|
| Processor to start, s | 4.2 to 4.9 | 2.5 to 2.9 | 0.06 |
| Processor for the traffic, s | 36 to 40 | 4.4 to 4.8 | 4.3 |
| Fetch p99, ms | 11 to 13 | 6.9 to 7.7 | 6.8 |
| Resident, MB | 170 | 90 | 34 |

More room for garbage would have cut the processor too, at the price of yet more memory; we did not try it.

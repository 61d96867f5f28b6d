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
collections, and one load in whole-device mode allocated 2.4 GB where it now allocates 160 MB. A soft memory limit was
not tried: when live data passes it, the collector takes up to half the processor and frees nothing.

Browsing with a call and a download on the hostile network now peaks at 40 MB. The goal is still missed with many
saturated streams, since each has a floor outside the pool and two goroutines, and sooner in whole-device mode, where
each connection's TCP buffers are in our process and not in the kernel. docs/use.md has the figures. A binary with only
the client in it would save part of the file's share, at the cost of having two programs to hand out.

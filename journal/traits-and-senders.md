# Each path has traits and a sender

**The problem.** The session knew two kinds of path, and tested which it had on 87 lines of 20 files. A relay that runs TCP itself is to hand pacing over to the exit's controller, while its carrier still resends.
That is neither kind, and each of those lines would have had to be read again to learn which half it meant.

**What was done.** Every test of the kind was sorted by its reason, and there were two.

| Trait | Meaning | What follows from it |
|---|---|---|
| `Resends` | The carrier repeats what is lost, and stalls meanwhile. | Questions and receipts are not repeated, datagrams carry a date, and a benched path keeps its packets. |
| `SelfPaced` | The carrier has a congestion control of its own. | The path has a window, in place of a share of its uplink's controller. |

`AddPath` takes the traits. Choosing a path, pacing, the ledger's events, when a packet is lost and how much repair is due are behind the `sender` interface. `uplinkSender` and `pipeSender` implement it.
A test carries fetches and a download over all four pairs of traits. Only two pairs are in use, and the others are not tuned.

**Only code moved.** `lab sim` now prints a digest of every packet's time and size. It was the same before and after for 1,000 seeds: 200 each of `failover`, `censor`, `weather` and `outage`, 60 of `chaos`, and 140 with UDP blocked at 10% loss, all with `--for 40s`.

**What it costs.** These are the instructions of `BenchmarkPacket/download/lossy`, counted by callgrind, since the machine was too busy to time it.

| Version | Millions |
|---|---|
| Before | 1,438 |
| With a path's timeout in the interface too | 1,548 |
| With that one left as a branch, which was kept | 1,480 |

The timeout is worked out many times for each packet. Storing each path's rank and next deadline should win that back and more.
A draft or a list of paths that is passed through an interface moves to the heap, so the sender gets small structs, and the list lives in the session.

**What was not done.** The senders are not packages of their own. They read a path's health, delays and ledger, and all that would have had to be exported just before one controller replaces much of `pipeSender`.
A packet size is not yet a trait, because repair, datagrams and notes would not honour it, and changing them is no mere move. The package grew from 7,584 lines to 7,768. Outside the senders, 66 lines still ask for a trait, or for that of the paths in use.
The second failure detector and the session's own filler are still there.

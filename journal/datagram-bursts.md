# Bursts of large datagrams

## The problem

On a link that lost nothing, 30 to 59% of a burst of 40 datagrams of 1,200 or 1,350 bytes arrived. Those of 1,100 all did.
A video's key frame and a QUIC flight are such bursts.

Each was two pieces, and urgent packets take turns among four paths. Relays deliver in batches, so the first pieces of the
whole burst could come before any second one. The receiver kept 16 incomplete datagrams and dropped the oldest. It had
receipted their pieces, so nothing was sent again. The model hid this, since its paths never overtook each other.

## What was done

Raising 16 would have passed that case. We went through every place where a datagram can be dropped instead.

| Where | Was | Now |
|---|---|---|
| Reassembly | 16 datagrams | 4 MiB, for a second each |
| A piece that finds no memory | dropped, and receipted | gets no receipt, and is sent again |
| The sender's queue | 128 KiB | 512 KiB; the 300 ms deadline still bounds its delay |
| The client's queue for a reader | 256 KiB | 1 MiB |
| The proxy's and the direct route's sockets | about 90 datagrams | 1 MiB, if the system allows |

A longer queue would have held a call behind a download over UDP. So a small datagram whose flow has nothing waiting
goes first, as in fq_codel. Letting every small one go first is simpler, but the last packet of a flight would then
overtake the rest, and QUIC would take them all for lost.

Pieces had a fixed size, so a datagram of 1,350 bytes took two packets. They are now cut at any offset, and 40 such take about 48.

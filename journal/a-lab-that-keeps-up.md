# A lab that keeps up

## The problem

In six of the first ten chaos runs with 500 clients, packets waited in the middlebox for up to 30 s. Every verdict about
time was then worthless. We blamed the machine and the clients, which probe and dial more when answers are late, and the
manual asked for "eight fast cores or more".

## How we knew better

On eight cores, a run left three or four idle. It fell over at two moments only: the start, and the end, when all 500
clients fetch at once. And the delay always levelled off at 30 s. The relays' TUN device queues 20,000 packets, so its
reader was passing about 700 a second, where one core can do a hundred times that.

Two things starved it.

- **A lock.** Each subscriber's device had a goroutine. The one reader of the other side, which carries every download,
  took the engine's lock twice a packet, and under contention Go hands a lock round in turn. We inferred this from the
  code and the rate, and did not catch it in a profile.
- **The kernel's fairness.** When 500 clients are runnable, a thread of the middlebox gets the same share as each of them.

A profile showed a third cost. The middlebox's engine was 5% of the lab's own process, and a third or more of that
process and of the clients was Go's scheduler putting threads to sleep and waking them.

## What we tried

The longest round trip of a probe, on two 8-core virtual machines, of which the second had busier neighbours. The path's
own is 0.1 s, or 0.38 s in the worst weather. The first six rows are single runs of 75 s, and the product probed less from the fourth on.

| Change | First | Second |
|---|---|---|
| none | 24 s | |
| one thread for each node (on the second, also deliveries once a millisecond) | 23 s | 30 s |
| those, and the middlebox at nice -10 | | 19 s |
| one goroutine for all subscribers, and nothing else | | 20 s |
| one goroutine, one thread each, and batched deliveries | 1.7 s | |
| those, and nice -10 | 0.9 s | |
| one goroutine, fewer threads, nice -8; runs of 6.5 minutes | 0.8, 0.9 s | 6.8, 31 s |
| and nice -20, batched deliveries, timers with 1 ms of slack | 0.4 s, five times | 0.4 s three times, 2.0 s once |

Priority alone did nothing, and neither did the single reader. That is why the first attempts looked like proof that
the machine was too small.

## What we did not do

Spreading the last 500 fetches over some seconds would have removed the burst, and so would fewer calls. Both make the
test easier. The burst is also the only moment at which every session is awake together.

The price of what we did is a millisecond of jitter, and that relays and nine clients in ten run on one thread, where
fewer races can show. Exits keep two. Only `lab chaos` asks for any of this but the single reader.

## Faults of the lab that passed for the product's

- **Requests that failed with no fault** were video segments. The busiest watchers played up to nine videos at once, 18 Mbit/s on a link that carries 14.
  Now five are due at most, with the same mean. Some failures were the product's, though: sessions with one video ran under 2 Mbit/s after delays in their first
  seconds. In the model, 1 or 2 in 100 do so for about 10 s after a second of jitter on `lossy`. A young estimate of the loss is 20% where the truth is 30, a dip
  happens to agree, and the rate controller believes in a policer. That is not mended.
- **Dials under a second apart.** The socket proxy dated a flow when it got round to reading it, over UDP as well as TCP. It now takes the kernel's time of arrival.
  A client whose first packet leaves over 50 ms late could still shorten the gap, and the lab will now show only that.
- **Exits on one machine shared their source ports.** Each now has an address.
- **The origin ran out of descriptors** under three exits' hogs, where a process may have 20,000. That now fails the run and says so; use `--spares 1` there.

`carriers.kept` is the product's, about once in 8,000 carriers at 30% loss. The two cases that we traced were quic carriers, not yet proven and about 10 s old,
that fell silent and were closed at once, with no retrial.

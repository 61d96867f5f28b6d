# Streams that stand still behind a throttle

## The problem

P4 says that streams make progress while one carrier delivers, and the checker allows 5 s. Chaos runs broke that now and then,
and the simulator hardly ever, because it drew no throttle. The scenario `weather` draws what chaos does, and stalled
a stream in 64 of its first 600 seeds.

A throttle of 64 kbit/s with 2 s of queue each way leaves one second of the five. Traces showed three things.

- Senders offered it 100 to 600 KB/s for seconds. Packets that time out leave the window, so the window held nothing back,
  and the receipts that would have told the truth were ignored as stale.
- A stream's next bytes were lost twice, at 4 s a try, while its turns went to later bytes that were no use yet.
- Receipts alone took 6 to 8 KB/s of the 8.

## What was done

Runs with a stall, on quic carriers only. From the third row on, the link was 4 Mbit/s, to make sweeps quicker.

| | Runs |
|---|---|
| before | 99 of 900 |
| **nudges**: a few of the bytes that the peer needs next, every 0.3 s, in shared packets | 32 of 900 |
| and the rate is measured from what leaves a long queue, stale packets included; receipts are spaced | 21 of 900 |
| without the old rule that gave streams a packet every 400 ms | 13 of 900 |
| and a **brake** when receipts are half a second later than usual | 18 of 1,800 |
| and at a crawl a stream's first bytes are nudged at once | 7 of 1,800, and 11 of 2,400 new seeds |

Unchanged, the scenario now stalls 3 of the same 600 seeds, and 7 of 1,000 new ones. Four of those ten are on tls carriers.

A nudge keeps the letter of the promise more than its spirit, since 100 bytes are no TLS record. The brake and the
measurement are what shorten a fetch. Nudges of a third of the rate made an overloaded link's median fetch 16% slower,
by undoing the order in which replies are served.

## What the comparison caught

Each step ran against the build before on 800 random `lab model` networks, of 64 kbit/s to 20 Mbit/s. The last of these needed 240 more, with a TCP neighbour.

- **A flood that was already there.** At 20 ms with loss in bursts, the policer test took its drops for fades, and the rate grew to
  a hundred times the limit. Six of 400 networks were offered 9 to 37 times what passed. Growth is paid for in bytes *sent*, so it now
  stops while under 30% arrive, and three poor seconds in a row cut the rate however uneven the loss.
- **A brake on long routes.** The first compared receipts with the least round trip, and tripled fetches' tail at 600 ms. The usual
  round trip now follows receipts, but rises by only a second in five.
- **A brake after a pause.** Answers ask for no receipt, so a quiet spell looked like late ones. An existing test caught that.
- **A neighbour's full queue passed for a throttle.** Beside TCP with 1 to 2 s of buffer our rate fell to about half, and this one
  landed before we saw it. Demanding 1.15 times more sent than passed, beyond chance, left 73% of the old rate. Twice as much leaves 88%,
  and stalls no more streams.

One cost stays. With the main job on a link under 1 Mbit/s, which cannot carry it, nudges for hundreds of streams take a third of the download's bytes,
and the download waits over 5 s in 67 of 97 such runs, against 52. The main job on `lossy` did not move.

## What did not help

Stalls of over 3.5 s in 1,000 runs were 44. Chance is about seven.

| Tried | Stalls |
|---|---|
| starting slowly again after a brake | 59 |
| nudging on benched paths | 57 |
| starting from 20 KB/s on leaving a shunned path | 46 |
| half as many nudges again | 45 |
| nudging after 0.4 s at a crawl | 38 |

Most of what is left is two queues that fill in turn: one end floods before it can know, and then the other, so a request
and its reply each wait 2 s and lose a try.

Among the random networks, fetches were furthest from what the link allows at round trips of 20 to 50 ms under 8 Mbit/s: up to nine times.
Growing more slowly there changed nothing.

## Two stalls on healthy carriers

Two of 6,000 real clients stalled a stream just after an outage, with no throttle in sight. Both looked like a rate that restarted at
its floor. Only the first was.

**An outage passed for a policer.** A client woke from a pause of 9 s into a freeze of 1 s. Receipts that had waited in its socket showed
a round trip of 9 s, so the path was given 1.2 s and not benched, and some 200 losses in a row reached the policer test. They sounded
the alarm and confirmed it, and the dip ran at 6% of the rate. A streak of 300 ms now ends the test. In the model, 250 KB of uploads
were unfinished 3 s after the freeze in 27 of 60 runs, and now in none.

Ignoring the longest streak, however brief, also cured outages of 100 to 200 ms, which can still leave a tenth of the rate for over 10 s.
But a new session then offered a 128 kbit/s policer half as much again, so that was dropped.

**A quic path stayed on trial behind a slow tls path.** The tls path was proven first, and took all the data. Filler followed the payload and yielded
to short flights, so a backlog of them kept the better path from ever being proven. Filler is now hurried while a stream stands still on tls.
With 25 fetches behind a tls path of 256 kbit/s at 300 ms, the median proof went from 6.3 s to 0.7 s, and the p99 fetch from 23 s to 4.3 s.
Where the link itself is the limit (256 kbit/s, 1 Mbit/s), that burst's median fetch is 4% and 13% slower.

Neither touches `weather`: 7 of 2,000 new seeds stall before and after. The four that were traced all send into a throttle at
a rate that was learned before an outage, or that started afresh on leaving a shunned path, and fill its 2 s of queue.

A third client came back from five minutes without a link, and its uploads crawled for 5 s. That one may well have been the rate: nothing ever
forgot it. In the model, after 64 kbit/s and a blackout, a link of 5 Mbit/s carried 3 to 178 KB in its first 2 s. A silence longer than a keep-alive now
lifts the rate to a new session's, and all 300 KB arrive. Where the link is still slow that costs one overshoot, as a new session's start does.

## Trying sooner, and easing out of the brake

Later `weather` stalled 16 of 800 seeds. We first blamed what senders put into the throttle, and limiting that did little.
Printing each standing stream's tries showed the larger cause: streams stood for 1.5 to 2.4 s with no more than two reinjections
(the nudges above). Their patience was that of a healthy link, and two full queues leave a request and its reply one second for all tries.

Runs of 300 with a stall over 3.5 s, in `weather --for 20s --profile 'lossy,rate=4M; 6s: throttle rate=64k for=20s'`:

| On a link at a crawl, or with 300 ms of queue | Runs |
|---|---|
| before | 67 |
| three tries at once for a stream's first bytes, others after 0.4 s, 1,100 bytes a round, no repair while braking | 29 |
| and after a brake, sending only what receipts earn | 18 |
| and rounds of 900 bytes every 150 ms | 5 (13 without the easing) |
| the same with 500 bytes (kept) | 7 |

Unchanged, `weather` now stalls 5 of those 800 seeds, four on quic carriers, for up to 11.6 s. The main job did not move.
The price is paid on slow links that are overloaded: 2 to 5% more bytes on two of three, and at 256 kbit/s with 30% loss an occasional
fetch's p99 went from 18 to 24 s.

What did not help:

- A smaller budget for reinjections while braking, alone: 40 runs of 400 stalled over 4 s, for 32.
- Easing without the earlier tries: 33. Easing on a change of path too, with sparser receipts while braking: no gain.
- **The same haste on tls carriers**, from a round trip of 0.7 s. With UDP blocked and no loss, stalls over 4 s fell from 18 to 4 in 300 runs.
  But TCP at 30% loss has such round trips anyway, and the p90 stall of `tcp-reset` rose from 7.8 to 11.1 s. From 1.2 s it was 11 runs
  and 9.9 s. It needs a measure of a tls path's queue that leaves out resends.

## Sorting the failures by cause

Of 12,000 seeds, 32 still broke the promise, 25 of them in `weather`. We had taken those for a lone quic carrier behind a throttle. Tracing all 25, with each try's fate, showed otherwise:

| Cause | Runs |
|---|---|
| On tls. Mostly the carrier's queue had dropped a message, which the session took to be impossible: a lone path got no second copy, and a gap was waited for through six round trips that included the queue, 9 to 18 s. In three a new carrier took seconds to join. | 19 |
| On quic, with receipts lost or late: the exit repeated bytes that the client had long had | 4 |
| Tries kept to a frozen or throttled quic path, beside a tls one that worked | 2 |

Each was a belief that reinjection relied on: that a path loses nothing, that the sender knows what its peer needs, that the best path is known. It now relies on none of them.
A receiver repeats its confirm while that is unanswered. A stream that has been tried in vain goes on every path heard from in 6 s, of either kind. And a gap on a path that keeps order is a loss at once.
With [a limit on what a tls path holds](what-a-tls-path-may-hold.md), the rest came from three focused sweeps:

- *A*: `weather --for 20s --profile 'lossy,rate=4M; 6s: throttle rate=64k for=20s'`, 3,000 seeds
- *B*: the same on `clean,block-udp=true,rate=4M`, from 8 s, 1,000 seeds
- *C*: `censor --for 15s --profile 'lossy,rtt=300ms,jitter=30ms,block-udp=true; 12s: reset'`, 2,500 seeds

| Each on top of the last | Runs with a stall over 3.5 s in A |
|---|---|
| Before | 44 |
| A brake could end unnoticed, with few bytes outstanding, and skip the ease. Now none does. | 38 |
| A forgotten rate is eased into as well | 29 |
| A new join's credit is 12 packets, not 32 | 26 |

The runs that broke the promise outright were 2, 4, 5 and 6, which is too few to tell from chance.

| Then, with the checker's limit at 4 s | Failures in A | In B |
|---|---|---|
| Before | 11 | 125 |
| Requests go whole, probes earn little while easing, and tries back off after four | 21 | 94 |
| Only requests back off, and each stream's bytes shrink to 24 so that all have a try in every round (kept) | 6 | 116 |

In C, 59 runs broke the promise itself. Letting requests follow a lifeline's first three packets, and lowering a tls path's limit when its carrier drops, left 41.

What did not help: holding a pipe to two packets for six round trips after an outage (43 in C), repeating a Hello over TCP a third as often (48), a smaller credit
after a brake behind a long queue, and resending opens only with their bytes.

A busy session passes for one that trickles after an outage, and then holds its tries back as if in a crowd. Not counting the outage took stalls over 4 s from 39 to 30 in 3,000 runs
of a blackout under a throttle. But a real crowd behind one full link then failed to recover, so that was dropped.

Measuring a stall only if a carrier was up throughout hid the commonest kind from our first histograms, which is one that begins in an outage. Lowering the checker's own limit shows them.

## Why it is not zero

Of 12,000 fresh seeds (`lab sim weather censor chaos outage failover --seed 55000001 --seeds 2400`, at f2d74d0), four still break it. All are on tls, at 300 ms, in the first seconds after an outage.
A bound would need a bound on loss. What is left is of two kinds.

- A new tls carrier at 30% loss and 300 ms must carry a Hello, a Welcome, a request and a reply in turn, and TCP takes about a second for each, at worst three.
- A throttle of 64 kbit/s with 2 s of queue has room for about ten requests, once each, in the time that is left. A dozen that wait at 30% loss need more.

## The first seconds of a tls carrier

Of C's 41 failures, 38 began with a new carrier. Four messages must then cross in turn, and in a typical failure the Hello took 1 s, the Welcome 1.2 s,
the request 1.3 s and the reply 1.8 s. No one step was to blame. But each had something needless in front of it, and in TCP every segment in front is another chance of a hole.

| Each by itself, 5,000 seeds of C | Broke the promise | Mean wait after `carrier_up` |
|---|---|---|
| Before | 75 | 3.44 s |
| The first ping waits 0.6 s, so that it and its pong follow the Hello and the Welcome | 40 | 3.20 s |
| A lone new path begins with a round of reinjection: every request whole, and every reply's first bytes | 56 | 3.38 s |
| Its first packet is payload, and no probe | 62 | 3.39 s |
| All three (kept) | 22 | 3.03 s |

On 12,000 fresh seeds 166 became 46, and the fetches that an outage had caught ended 6% sooner. Carriers were abandoned 1% more often.

What was not kept:

- **Two packets until the first receipt**, beside that round. It cut the waits over 5 s by another fifth, but whole fetches took 20% longer than without it. That keeps only the promise's letter.
- Repeating a Hello only once a later ping is answered (51 of 2,500, for 43). No repeats of the exits query (45). No second copy on a lone path (40). A reply's first bytes at once (44).
- Sparser pings (27) and no filler for 4 s (34) helped alone, and added nothing that could be told from chance to the three above.

**What TCP allows.** We ran the simulator's TCP bare, at 30% loss and 300 ms, 20,000 times each, with a handshake and then nothing but the exchange.

| | Mean | Over 5 s |
|---|---|---|
| Four messages of one segment | 2.4 s | 6.2% |
| and a ping every 180 ms | 2.9 s | 11.2% |
| Four messages, with five segments of requests | 2.8 s | 9.9% |
| Two messages | 1.2 s | 0.9% |

So no order of packets brings this to zero. The checker sees far fewer than 6%, since a carrier so slow is usually abandoned within the 5 s, or another comes up.
The user waits all the same: counting those, and later faults, 15% of C's waits after a new carrier are over 5 s, and 20% were. What would help sevenfold is
a request that leaves with the Hello. That needs keys agreed beforehand that no relay can link, and a defence against replay. It is not built.

Two other causes turned up.

- Two `weather` seeds stalled on a new *quic* carrier at 300 ms, whose Hello or Welcome was lost try after try, over half a second apart. Tries now come 270 ms apart, for as long as before.
  In 3,000 runs of `censor` on that route, stalls over 2.5 s went from 41 to 22, with the changes above.
- With these changes the test of an exit that catches up failed, at a p95 of 3.5 s. Its slowest users had only tls carriers, old ones, and asked the slow exit up to 4 s apart.
  They now ask twice a second. Over 20 other seeds the median p95 was 1.7 s with and without the changes above, and is 1.5 s with this one.

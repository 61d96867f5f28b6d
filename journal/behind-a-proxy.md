# Behind a proxy that ends TCP, short flights get the window

## The problem

One mobile user in five has such a proxy, and they were the slowest users of all. The last hop is then a stock TCP that neither end can steer. With CUBIC at 5% loss and 140 ms, three carriers together carry 0.7 Mbit/s, and the fetches and the call need 0.65.

The session treated these paths as if a governor kept them well. Counting bytes by kind in the model showed three faults.

- Stalls made both ends copy each short flight to every path. That suits a TCP with room to spare, and here it made the wire carry twice the payload.
- The first 16 KB of every flight counted as short, and one turn in four went to long transfers.
- The window grew with the link's queue, which no governor bounded. On a mobile link with no loss at all, fetch p50 was 1.5 s.

## The first design

The exit finds the proxy by [its relay's reports](one-controller-for-tcp.md), and tells the client in a hint. Both ends then send nothing twice, and give each packet to the path with the least ahead of it.
A path holds what it delivers in 2.5 round trips for a short flight, and in 1.3 for a long one. The second grows to five while there are holes to cover and short flights stay prompt. Long transfers pause every 8 s, so that their own queue never passes for the route.

If short flights alone are more than the paths can take, fresh ones pass those that have waited, and a call yields to them.

### What each step gained

These are from the model, for two seeds of the main job on three carriers. The mobile link has 10 Mbit/s that varies, 25 ms of jitter and 1 s of queue. Cells are fetch p50 and p99 in seconds.

| Each on top of the last | CUBIC, no loss, 80 ms | CUBIC, 3%, 140 ms | CUBIC, 5% | BBR, 5% | Its page p95 |
|---|---|---|---|---|---|
| Before | 1.5; 4.3 | 4.8; 10.8 | 12.5; 25.9 | 1.1; 5.0 | 11.6 |
| No copies at the exit, long flights last, the emptiest path | 0.37; 1.6 | 1.3; 6.8 | 6.0; 17.7 | 0.9; 2.2 | 35 |
| Windows from the recent rate | 0.32; 1.4 | 1.2; 3.4 | 6.8; 12.9 | 0.9; 1.9 | over 30 |
| The client is told | 0.33; 1.2 | 1.2; 3.3 | 2.0; 6.8 | 0.9; 1.7 | over 30 |
| Wider windows while short flights are prompt, and fresh flights first (kept) | 0.34; 1.2 | 1.3; 3.6 | 2.5; 21.8 | 0.9; 3.0 | 11.3 |

The last step gave pages back to a proxy with BBR, whose window is not scarce. Letting long flights use every path doubled the download at little loss, but made the median fetch a fifth slower at 1.5%, and was not kept.

The column for 5% is at the edge of overload, and varies from seed to seed. So the order of service was chosen on the 38 proxied users among 600 of `people`, for 60 s each.
They make a fifteenth of all fetches, so the population's p99 is about their p85.

| Order of short flights | Their p85, s | Over 5 s | Over 30 s |
|---|---|---|---|
| Before all of the above | 23.2 | | |
| As they came | 5.0 | 15.0% | 7.8% |
| One that has waited joins the pages' line | 3.0 to 3.6 | 11.3 to 13.3% | 9.2 to 11.1% |
| Fresh ones pass it, and a call yields (kept) | 3.0 to 3.9 | 11.0 to 12.7% | 5.0 to 6.7% |

The ranges are over small changes to other constants. The third row starved fetches behind pages, even after a brief overload.

With real packets, in one run of 40 s each, fetch p99 fell from 6.3 to 1.6 s on `clean` with 3% loss, and from 12.5 to 3.1 s on the mobile link at 5%. The second pair of runs had timers 21 ms late, and the first 9 ms.

### What it cost

A download gets less where the proxy used to keep the link's queue full: 4.7 Mbit/s in place of 5.9 on the mobile link with no loss. On `clean` with no loss it gets 14.1 in place of 14.9, and fetch p99 is 0.70 s in place of 0.58, though the median is lower.
Pages still fail wherever the proxy's TCPs carry less than they need. Only more connections could change that.

### A wrong guess

We took a path for proxied until a receipt had come as promptly as TCP's acknowledgement. At 30% loss nearly every receipt waits for a hole, and one real run crawled for 7 s. A relay that sees losses now assumes that there is no proxy, and has 10 s to prove it.

## The second design: a sender of its own

The first design left the cohort failing up to 38% of its fetches on `people`, and breaking P4. This one replaces it (`session/proxied*.go`).

### What is possible

The proxy's CUBIC holds about 4.5 segments at 5% loss and 3 at 10%. `ss` on the lab's proxy showed 18 KB/s on each carrier at 8% and 170 ms. The main job's fetches need 65 KB/s and its call 9.

| Loss; round trip with jitter | One carrier, KB/s | Carriers that the fetches need |
|---|---|---|
| 1%; 150 ms | about 110 | 1 |
| 5%; 165 ms | about 40 | 2 |
| 8%; 200 ms | 18 | 4 |
| 5%; 500 ms, as beside a neighbour's BBR download | about 13 | 5 or more |

A phone with no root cannot change what its kernel acknowledges, and a session has four carriers at most. Under `people`'s censor these users had two on average. So **for some users no sender can serve every fetch**,
and the number of carriers matters more than anything below. In the model, far users behind CUBIC had 32% of their fetches over 2 s with four carriers, and 47% with three. The pilot now fills its places sooner behind a proxy.

Even a fetch that is served first takes about ten round trips when the windows are full. Each of its two replies waits for the slowest of its segments, behind others' holes.

### The design

| Question | Answer | Why |
|---|---|---|
| How much may a path hold? | 2.4 times the most that it has lately delivered in a round trip | The most is TCP's window. A mean falls with every hole, and starved a proxy with BBR |
| Which round trip? | That of packets with little before them | It has a neighbour's queue in it, and not the proxy's |
| What shares a packet? | Datagrams, signals, short flights and receipts | A kernel's window counts segments, however small |
| When do long flights go? | Only while no short one waits, and never on the newest path | They had one turn in twelve, which is 8% of the window |
| Are there copies? | If the paths carry five times the urgent load. Otherwise only a hedge, after 2.2 round trips | TCP's own resend is as quick as an earlier hedge |
| What if short flights are too many? | One that waits 300 ms steps aside, its stream's next flight follows it, and the call yields | The rest then have short waits. Those who stepped aside get what is left, oldest first |
| And P4? | Each waiting stream gets four bytes on every path, at once and then every 1.2 s | 100 bytes for each took up to a sixth of the window |
| What of the way up? | Requests have twice the room of datagrams, and a call yields while they are held up | Most breaches of P4 were requests that waited 3 to 6 s behind the call |

A client whose network refuses [skipping](skipping-holes.md) has the same problem in its own kernel, and now uses this sender too.

### What each choice gained

These are from the model, on the cohort's own draws from `people`, with one to four carriers. For tuning, the model's BBR was given Linux's rule for senders with little to say. That patch is not in the tree.
Each row changes one thing, in the design as it then stood. The first rows are of 73 far users behind CUBIC, and differences under two points are noise.

| Change | Fetches over 2 s; over 3 s; failed, % |
|---|---|
| The call does not yield | 61; 49; 23 became 67; 55; 29 |
| Stepping aside after 1 s, 500, 300 and 150 ms | 62; 46; 21, then 59; 42; 22, then 52; 38; 23, then 52; 45; 24 |
| A late stream's next flight is not late | 50; 38; 24 became 52; 40; 25 |
| Holding 0.8 or 1.1 round trips' worth in place of 1.5, each with two packets more | 61; 49; 23 became 74; 60; 32 and 68; 55; 28 |
| A hedge after 4 round trips | 61; 49; 23 became 63; 51; 23 |
| No loss on the way up, which no sender can arrange | 62; 47; 24 became 56; 39; 19 |

| On two carriers at 5% loss and 600 ms | Streams that waited 5 s, in a minute |
|---|---|
| At first | 53 |
| First bytes at once | 39 |
| That, and room for requests | 20 |
| That first change, and a call that yields to requests | 2.7 |
| All, and on every path | 0.3 |

### With real packets

Each row is ten users of `people` who have no UDP and a proxy, with the censor, on four cores. "Before" is ded8c3e9, and "after" also has the pilot's earlier spares. Both ran at once, and the cores were 87% and 95% busy in the worst 10 s, so neither run is valid by the lab's rule.

| Seed; length | Build | Fetch p50, s | Over 2 s, % | Over 5 s, % | Failed, % | Breaches of P4 |
|---|---|---|---|---|---|---|
| 21; 60 s | Before | 1.82 | 48 | 30 | 6.7 | 0 |
| | After, but for the last two changes | 0.96 | 30 | 18 | 2.3 | 0 |
| 31; 150 s | Before | 1.46 | 43 | 31 | 10.7 | 13 |
| | After | 1.02 | 25 | 14 | 1.6 | 0 |

Seed 7 has six users in twenty who are behind CUBIC and beside a BBR download. There the first commit of this design moved failures only from 16% to 13%, and breaches from 479 to 76. A later run of its first ten users had no breach, and 14% failed.

Long transfers pay for it. In seed 31, downloads behind BBR fell by 15 to 38%. One user at 6.6% loss failed all its pages, where it had failed 82%, and another behind CUBIC failed 13 of 18 in place of 5.

| Box, two runs of 35 s | Fetch p50; p99, ms | The fourth release |
|---|---|---|
| A strict check, 10% loss | 451; 1,459 | 574; 1,672 |
| A strict check, 30% | 3,434; 8,019, with stalls of 5.5 and 7.4 s | 4,697; 16,471, with stalls of 5.2 and 5.7 s |
| A reassembler, 3% | 444; 4,083 | 1,536; 6,690 |

By itself, the client's use of this sender behind the strict check took the median from 578 to 437 ms at 10% loss, from 3,993 to 1,392 at 20%, and from 4,893 to 3,980 at 30%.
Behind a reassembler it took it from 1,960 to 1,328 ms at 10%, and made p99 worse at 3%: 1,281 ms against 813. Each of those is one run.

Serving the late flights newest first is kept as the commit "Serve late short flights newest first behind a proxy". For nine far users behind CUBIC it cut the fetches over 5 s from 28% to 23%, but 12.7% failed in place of 4.3%.
The comparison is rough, since the users did not have as many carriers in both runs.

### What gained nothing

These were variants of a few lines, and were not kept as commits.

- Admitting new streams no faster than the paths can finish them moved no share by over a point. The wait is in the proxy and behind holes, and not in our line.
- Letting a stalled path take more, or a wide one, helped far users behind BBR by a point or two, and cost those behind CUBIC more.
- Keeping a path for the call alone left it as late as before.
- At the phone we tried quick acknowledgements, no tail probes and no governor. One run of each showed a tenth, and a second, on overloaded cores, showed nothing. That is unsettled, and they were left out.
- The same sender behind a CDN, at 3% loss, cut the median page from 2.2 to 1.5 s. Fetches were no quicker, and the call and the download a little worse (one run each), so a CDN keeps the governed sender.

### Wrong guesses

- We blamed pongs behind the proxy's buffer for the carriers that were abandoned and revived. With a round trip of 0.5 s, two of the proxy's timeouts in a row take 2.7 s whatever it holds. That remains.
- A path's window was renewed only when it was full. Long flights never filled it after the link had slowed, so it stayed high, and a megabyte went into the proxy at once.
- The client took the queue of its own download for a full uplink, and stopped copying its call.

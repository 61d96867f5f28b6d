# A carrier of ordinary requests

## The problem

Where only a CDN's addresses pass, a tls carrier works only if the CDN passes WebSockets. Many do not. They also hold a request's body until it is whole,
and end long responses and idle connections. `TestOrdinaryRequestsPassWhereAWebSocketDoesNot` shows a WebSocket refused by nginx and Caddy set up in that way.

## The choices

**A third value of `Kind`, or a form of the tls carrier.** A kind is what a client chooses between at one relay, and what the fleet keeps evidence on. Behind a CDN there is
nothing to choose, and every trait is the tls carrier's: TCP, ordered, three round trips. A carrier's number also holds its kind as a remainder, so a third would have
made every old exit misread every new relay. So the relay's record says which framing to use, and the queue, the pace and the dialer are shared. Events call it `tls`.

**A reliable stream, or lost messages.** Resuming a cut download at a byte offset would need a buffer of a round trip's data for each carrier at the relay, and receipts for it.
The session already resends what a carrier loses. So a cut loses what was under way, and the client avoids cuts: while messages flow, it asks for the next download
at half the age at which the last was cut, and the relay changes over between two messages. Neither alternative was built.

**How often to upload.** One request for each message would be 200 a second beside a download. Messages gather for 15 ms once a burst of 16 requests is spent, so a lone fetch waits for nothing.
nginx ends a connection after 1,000 requests by default. A call alone spends those in 20 s, and four such carriers would need twice the dials that a client has. Assuming that limit everywhere
would add up to 100 ms to every round trip behind a better CDN. So a client learns it from the first connection that is ended, and spreads its requests so that the next lasts 100 s.

**Upgrades.** A WebSocket stays in the old process, with its connection. These requests reach whichever process listens, so the carrier is handed over as a quic one is. Its whole state is a number and a nonce.

**The visitors' limits.** The web server allows 1,024 requests at once, and a download is a request that lasts. The relay therefore takes the connection from the web server, as it does for a WebSocket.

## What other proxies' settings showed

Somebody who had not written the carrier ran it behind nginx 1.22 and Caddy 2.6 in about twenty settings, on `clean,loss=1%`, with fetches, echoes and a call, and had the checker judge each history.
No byte was wrong. These went badly. Each figure is from one run, and those before the change are from a busier machine, where the same upload took 5 to 8 s with no limit.

| Setting | Before | Cause and change | After |
|---|---|---|---|
| Two nginx in a row, or one that buffers | No dial succeeded | The inner one removes `X-Accel-Buffering`, and the outer one then waits for a full buffer of a body that has no framing. It passes a chunk on at once, so downloads are now chunked. | Fetch p50 245 ms |
| 20 requests a second, and 429 beyond that | 0.16 MB of a 2 MB upload in 25 s; fetch p50 1.9 s | The client never read an upload's status, and each lost upload held up the next for 0.5 s. It now doubles its gap. | 5.1 s; 377 ms |
| Bodies of 8 KB at most | 24 s for 2 MB | The same. It now halves its bodies. | 5.1 s |
| 403 for every POST | Carriers were abandoned with no reason given | The carrier now ends with the status. | Still no way through |
| A reload, or the 1,000th request | The relay was recorded as unreachable. In a later outage, two dead relays were dialled for 34 s before it. | The pool took any end for the relay's fault while other carriers worked. A used-up connection is now excused if it lasted 12 s. | The relay is not blamed |
| A reload | Ten uploads a second for an hour, as read from the code | A reload looks like a limit on requests. The limit is now forgotten once a connection has taken more. | |

The first guess was that a body which is too large gets status 413. Heeding only that gained nothing behind Caddy (22.5 s), which answers 502. So any refusal of a body larger than all that have passed now shrinks them, for a minute.

Two settings still fail. A proxy that buffers and also asks by HTTP/1.0, as nginx does by default, cannot be sent chunks. Padding each write to its buffer would cost 4 KB for each packet of a call, and was not built.
With 100 requests on a connection, a call uses one up in 10 s, the dials run out, and fetch p95 was 21 s. In two runs after these changes, one with the rule of 12 s and one without, the wait passed the load's 30 s and a ninth of the fetches failed. Making it last would take a second between uploads, and every reload would teach that too.

Backing off has a cost, which a second tester found. With nginx answering a random 1% of requests with 503, each refusal doubled the gap, and a minute without one was rare. After 40 s of a call,
an upload of 2 MB took 9.4 and 20.3 s in two runs, where it takes 5 s with no refusals. With 502 for 3% of requests, which causes no backoff, it took 6.2 s. Ignoring 503 is no cure, since that is what nginx's limiter
answers by default. A limiter's refusals come close together, however, so 503 now counts only once 6 of the last 64 uploads have had it. Status 429 still counts at once.

These are the uploads that passed in a second, and the share that was refused, over an hour on the virtual clock. The client always had more to send, and answers came at once.

| The CDN answers 503 | Every one counts | 6 of 64 |
|---|---|---|
| to a random 1% | 2.6 | 66 |
| to a random 3% | 2.0 | 12 |
| to a random 5% | 1.9 | 3.0 |
| beyond 5 a second | 4.5, 0.4% | 4.5, 2.0% |
| beyond 20 a second | 17, 0.1% | 17, 0.6% |
| beyond 62 a second | 35, 0.04% | 62, 7% |

So a real limit costs more refusals before it is believed. No threshold suits both the third row and the last. To tell those apart, the client would have to notice whether slowing down lowers the share of refusals. That was not built.

## Against a WebSocket behind the same proxy

These are runs of `lab bench cdn`'s scenarios for 220 s, four at once on six cores, with 1,113 or 1,128 fetches each. Ordinary requests come first in each cell. The target is a ratio of 1.3.

| Proxy, loss | Fetch p50, ms | Fetch p99, ms | Ratio of the p99s | Download, Mbit/s | Call on time downwards, % |
|---|---|---|---|---|---|
| nginx, none | 640; 583 | 1,638; 1,373 | 1.19 | 13.5; 13.7 | 65; 76 |
| Caddy, none | 622; 598 | 1,390; 1,391 | 1.00 | 13.6; 13.8 | 64; 74 |
| nginx, 3% | 852; 793 | 1,760; 2,069 | 0.85 | 12.4; 12.8 | 47; 63 |
| The same with seed 2 | 728; 807 | 1,534; 1,905 | 0.81 | 12.7; 13.2 | 57; 64 |
| Caddy, 3% | 909; 687 | 1,703; 1,589 | 1.07 | 12.5; 12.7 | 41; 70 |
| The same with seed 2 | 807; 696 | 1,639; 1,679 | 0.98 | 12.9; 13.3 | 51; 67 |

Timers were 3 to 5 ms late at p99, which the bench calls too busy. A first set, before the changes above and with eight at once, had timers 75 ms late. Its ratios were 0.91 for nginx and 1.58 for Caddy,
and 1.44 and 1.86 at 3% loss. So this carrier seems to suffer more when CPU is short.

With no proxy, p99 is 0.3 to 0.5 s. Here the link's queue dropped 4 to 6% of the bytes even with no random loss, for both forms. The likely cause is that the proxy's TCP sets the pace: the relay's governor
cannot read that socket, so nothing keeps the link's queue short. A cure would have to pace by the session's receipts, and was not tried.

## On a phone

The clients above were root, and so sent by BBR. A phone sends by CUBIC. Through nginx on `clean,loss=1%`, its download then had 4.3 to 7.9 Mbit/s where a WebSocket's had 13, and it abandoned a healthy carrier every 4 to 10 s. Each came back within about 2 s, with no dial.
The same build as root had 11.9 and 12.8 Mbit/s in two runs, and abandoned none. The likely cause is that uploads, with their headers, fill CUBIC's window, so that receipts and pings wait. That was not traced, and is open (`TestADownloadThroughACDNSilencesNoCarrier`).

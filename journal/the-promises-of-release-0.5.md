# The promises of release 0.5

A tester who wrote none of the code, a language model, recorded what programs and destinations sent and got on real processes while nodes failed under load. It then checked each record against the promises.
**No byte was wrong, missing, repeated or another user's.** One stated count was wrong, and is fixed. One session expired early. Streams stalled in many runs, and the tester had overloaded the machine in all of those.

## What was checked

[The list of promises](promise-list.md) has ids up to release 0.4, and [Promises and limits](../docs/design/limits.md) has today's terms.

| Promise | The check |
|---|---|
| P1 | Each end read a prefix of what the other wrote. A clean end is whole, and a cut one has a reset with a cause and true offsets. |
| P2 | An outage of under 300 s keeps the session. A longer one ends in an explicit expiry. |
| P3 | A session outlives one exit, no confirmed byte is lost, and no request arrives twice. |
| P4 | No stream waits 5 s beside a sound carrier. A frozen carrier is abandoned within 3 s. |
| P5 | The router sees at most six new flows in any 60 s, at least 1 s apart. |
| Isolation | No stream or datagram has another's bytes, and no log names a destination. |
| New: a hop and a gateway | All of the above, for a hop's users and for two stock WireGuard devices on each gateway. |
| New: accounts | A confirmed extension counts once. A suspended or expired account is not served, and comes back unaided. |
| New: the upgrade | The changelog's steps lead from 66f486e9 to this release, by reloads that reset no stream. |

The checker can fail. It noticed all 38 kinds of damage that were done on purpose to the record of the second hop run, such as a changed byte, a seventh flow and a false offset.
The panel, the apps, `--tun`, cells, CDNs, advice by DNS, IPv6 and changes of the clock were not covered.

## The runs

The product's code was that of e8ad01b2 (A), or that with 006605a8 (B). The last runs also had a reworded status, 9fc28e80. Seeds were 95101 to 95133.
*Late* is the longest that the tester's own router held a packet for want of CPU. Up to eleven networks shared twelve cores, and the routers of nine shared one scheduling group. That was a mistake, so **only the rows with 0 are a fair test of timing**.

| Run | Build | Seconds | Streams | MB | Faults | Late, s | Flagged |
|---|---|---|---|---|---|---|---|
| Every kind of fault | A | 1,560 | 33,597 | 3,364 | 633 | 10.3 | The wrong count, the early expiry, timing |
| No UDP | A | 600 | 11,514 | 453 | 213 | 1.3 | Only the tester's errors |
| No UDP, the kernel's conntrack | A | 600 | 9,590 | 581 | 217 | 3.4 | Timing |
| 15 to 30% loss, most relays at once | B | 300 | 3,706 | 184 | 100 | 0 | Nothing |
| Exits crash while clients are away | B | 240 | 3,473 | 288 | 42 | 11.2 | Timing |
| Full disks | B | 240 | 4,628 | 225 | 97 | 3.2 | Timing |
| Outages of 295 to 310 s | A | 420 | 2,914 | 260 | 14 | 0.8 | Nothing |
| The same with no UDP | A | 420 | 3,239 | 182 | 27 | 2.2 | An expiry reported 53 s after the outage |
| The same at 5 to 30% loss | B | 420 | 2,338 | 175 | 14 | 0 | Nothing |
| A hop | A | 600 | 7,735 | 330 | 110 | 1.8 | Nothing |
| A hop | B | 420 | 2,933 | 168 | 71 | 0 | Nothing |
| Gateways | A | 600 | 7,281 | 540 | 164 | 1.8 | Timing, and five look-ups within 17 s of a gateway's restart |
| Gateways with no UDP | B | 300 | 4,427 | 235 | 65 | 1.3 | Stalls of up to 26 s, and a reset that never came |
| The same seed, on quieter cores | B | 260 | 4,314 | 256 | 57 | 0 | Nothing |
| Quotas, rates and revocations | B | 300 | 7,266 | 176 | 60 | 8.6 | Nothing |
| Accounts shut and opened in use | A | 600 | 8,351 | 580 | 94 | 4.9 | Timing |
| The upgrade alone | A | 220 | 4,290 | 552 | 17 | 1.3 | A 0.4 client's wrong count |
| The upgrade under faults | A | 260 | 5,057 | 206 | 109 | 1.4 | One stale status of a 0.4 client |
| The same with no UDP | A | 260 | 4,819 | 252 | 106 | 2.7 | A stall and a corrected reset at 0.4 clients, and a dead relay that was `ok` for 15 s |

That makes 131,472 streams, 9.0 GB, 746,840 datagrams and 2,210 faults. *Timing* means stalls of over 5 s, dials seen under a second apart, stale datagrams or statuses, and one abandonment after 4.1 s.
The router was running late during those that were examined, but not all were. No client passed six flows in a minute. All 26 absences of 295 to 299.1 s kept their sessions.

No request that began after any of 45 confirmed suspensions or expiries was served, and each client was back within 28 s of the renewal.
The accounts service also took 12,413 requests through 139 faults, on PostgreSQL and on one or two SQLite files, and lost or doubled no change.

The other middleboxes exist only in the lab, so `lab chaos` and the project's own checker judged them, with eight phones and no UDP. P1 and P5 held in every run.

| Profile | Build | Faults | Broken |
|---|---|---|---|
| `loss=3%,tcp-proxy=cubic` | A | 169 | Nothing |
| `loss=5%,tcp-proxy=bbr` | A | 149 | Nothing |
| `loss=10%,tcp-check=conntrack` | A | 144 | Nothing |
| `loss=10%,tcp-check=strict` | A | 165 | Nothing |
| `loss=3%,tcp-reassemble=true`, in the worst overload | B | 168 | P4, a promised dial, and a restart |
| The same seed, for 330 s in place of 450, on quieter cores | B | 119 | Nothing |
| `loss=1%,flow-police=2M`, in the worst overload | B | 92 | P4, a slow failover, a promised dial, and a restart |
| The same seed, for 300 s, on quieter cores | B | 108 | Nothing |

## What broke

**A count that was called exact was 189 bytes short.** A program read 7,429 bytes and reset its connection, and the event said 7,240. A reset acknowledges nothing, so the client looks before each write whether a program that has sent its FIN can still read.
It looked only once it had read that FIN, which here waited behind an upload. It now asks the kernel whether the FIN has arrived, at the cost of one call for each write. `TestCutCountsWhatAHalfClosedPeerReadThoughItsFINIsUnread` fails without that.

**A session expired after an outage of 258 s.** The client's address had changed, and UDP was blocked as the outage ended. It saved its dials for the deadline, and the only one over TCP went to a relay that was blocked too. The manual now lists this limit of P2.

**The changelog's second step was incomplete.** It gave the short addresses a host, and did not say to start the service with `--pages-listen`. The other steps worked as written, in five upgrades. Step 5 did not apply, and `setup --upgrade` was not run.

These were not traced to the end:

- In `lab chaos --clients 2 --hop-users 6 --relays 12` at 10% loss (seed 95130, 450 s), streams stalled for up to 22 s, and two of the hop's users fetched nothing in the 130 s after the last fault. A freeze had left the hop on tls carriers, and its users kept abandoning and reviving theirs.
  That resembles [an overloaded hop](../docs/known-issues.md#all-of-a-hops-users-share-one-session), but the hop's load was not measured. The same seed held for 240 s on quieter cores, which stops short of that freeze.
- One device of a gateway got a whole download and never the reset that the gateway logged after it. The devices' sockets drop WireGuard packets under load, and TCP does not repeat a reset, so it was probably lost.
- Twice a node that was killed soon after upgrades could not bind its port when it restarted. Both fell in the worst overload, and the lab waits only for a node's first process to die.

Some flags were the tester's errors. Its script failed to restart four relays whose newest process it had killed, took a draining session's failover for the current one's, and looked back only 45 s for a crash.

## After the last fixes

Four fixes followed those runs, so five short ones were made on quiet cores. The router was never late, and nothing was flagged. The outages of five minutes, the middleboxes and the upgrade were not repeated.
Three used a trial build with the fix for a young client whose relays are all blocked. **Only the last run had all four fixes.**

| Run | Build | Seconds | Streams | MB | Faults |
|---|---|---|---|---|---|
| Mostly resets and half-closed streams | 5553a84e | 100 | 2,513 | 298 | 45 |
| A hop | The trial | 130 | 901 | 68 | 19 |
| Six of eight relays blocked after 27 s | The trial | 130 | 1,325 | 139 | 54 |
| UDP lost, again and again | The trial | 130 | 1,320 | 147 | 30 |
| Seven outages of about 100 s, with blocks and crashes | c8f55a59 | 115 | 699 | 67 | 42 |

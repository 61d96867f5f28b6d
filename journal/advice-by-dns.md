# Advice by DNS

## The problem

With 10 of 12 relays blocked at once, the scorecard's fetch p90 was 90 s. With UDP blocked, the median stall was 35 s. A dead link, blocked relays and blocked UDP all look alike to the client, and six dials a minute do not cover all three.
A prototype gave the simulated client the fleet's knowledge for the price of one dial, and reached 37 s and 16 s. It assumed that the fleet knew at once.

## Who asks whom

| Question | Choice | Why not the other |
|---|---|---|
| Who answers? | A relay in the reserved pool `dns:zone`, which passes sealed questions to an exit | An exit would publish its own address. A new role would need its own file, unit, upgrade and status. |
| How does it reach the exit? | In batches, by the directory call that it already makes | Trunk notices have no type, no replies and no back-pressure. |
| How does the zone reach clients? | Signed in the log, and as a note of the session | In the invite it would change every link, and could not be withdrawn. So a newcomer cannot ask. |
| How is a query unlinkable? | HPKE to a key that all exits share | The mirror's key is symmetric, so the query would have to name its account. One-time tickets are used up by blackouts. The price is a name of about 170 characters, where some censors pass 101. |
| What limits answers? | An allowance for each source /24, and then TCP | My first plan was one for each account. A resolver could then replay one query until another was refused, and so link them. For the same reason an ended account gets an empty answer, and not a refusal. |

## The fleet does not know in time

I simulated 25 clients on one network with the real tallies, on `lossy`, and timed every client that lost all its carriers. Each row has 9 seeds, which is about 90 such clients for the block of 10 relays and 220 for that of UDP. Times are in seconds.

| Design | 10 blocked: p50, p90, mean | UDP blocked: p50, p90, mean |
|---|---|---|
| No zone | 4.3, 95, 33 | 36, 69, 34 |
| The advice alone, as the third dial | 27, 68, 30 | 10, 73, 32 |
| The advice alone, as the second dial and again at 31 s, with two places kept for that | 33, 92, 41 | 8.5, 67, 28 |
| The advice, and who was just heard, as the third dial | 6.2, 63, 16 | 10, 68, 24 |
| The same, as the second dial | 4.9, 31, 11 | 8.6, 68, 21 |
| **The same, made safe for blackouts** | **4.8, 35, 13** | **10, 70, 26** |
| That, with the zone blocked | 64, 150, 54 | 64, 72, 58 |

I had guessed that the existing advice would do. It does not. A relay believes a block only once its users on that network have been silent, and with a few users that takes 26 to 35 s. At 7 s it had flagged about one blocked relay in ten, and at 31 s about half.
Good news is immediate, though. So the exit adds two bits for each relay, which say whether it has heard a session from the asker's network through that relay in the last 1.5 s, over UDP and over TCP. That is nearly all of the gain for blocked relays.
Keeping places for a second query then gained nothing, and is gone.

The last row is the price of a dial that is wasted. It is why a query with no answer is repeated only after 150 s. Repeating it after 28 s gave means of 75 and 73.

## What it cost blackouts

These have one client with a zone and no neighbours, and 80 seeds.

| Design | `blackout-nat` p90 | `blips` p99 | `udp-blocked` p50 |
|---|---|---|---|
| No zone | 2.5 | 2.6 | 34 |
| The query comes on top of the quick dials, and an answer closes the parked flows | 32 | 5.1 | 17 |
| It is one of the quick dials, and parked flows stay | 2.8 | 2.5 | 42 |
| **It is one of them until it is answered. A parked flow then has one turn, and is closed at the next dial** | **2.8** | **2.5** | **20** |
| The same with no turn | not run | 2.7 | 33 |

An extra flow took the parked flow's place. And a query that was answered just as a short blackout ended closed the very flows that were about to revive. The plain `blackout` row had shown neither.
On `dead-uplink` the query took a dial that the other uplink needed, and the promise of a dial every 30 s broke in 2 or 3 runs of 80, against 1 with no zone. So a machine with several uplinks does not ask.

## The result

| Row | No zone | With a zone | Target |
|---|---|---|---|
| `blocked-10-dns`, fetch p90, 60 seeds | 90 | 25 (17 to 35) | 45 |
| `udp-blocked-dns`, stall p50, 60 seeds | 35 | 17.3 (11 to 31) | 17, missed |
| `blackout-dns`, recovery p50 and p90, 200 seeds | 1.22, 2.28 | 1.22, 1.84 | no slower |

On the build that was merged, which has other changes to dials, 60 seeds gave 25 s, 14.9 s (11 to 30), and 1.18 and 2.72 against 1.26 and 2.49. So the median for UDP is at its target, and not surely under it.

The first two rows have 24 neighbours, and their figures with no zone are those of the plain rows, with one client and 100 seeds. A client with no neighbours gains nothing on `blocked-10`: 99 s against 89, which is within the noise.
The median for UDP lies between two groups. A settled client is back in about 10 s, and one in its first minute has no dial to ask with for 30 s.

With no zone, the packet traces of 18 runs of `chaos`, `censor` and `outage` were the same as before. `chaos-dns` broke no promise in 100 seeds.
On real processes the query passed through Debian's unbound, with mixed case, strict minimisation and 512 bytes, and once through BIND with strict minimisation. Both had the name server as a stub zone, so no real delegation was tried.

The lab's `block-udp` now spares port 53. In rows with neighbours, a simulated carrier's id tells the exit its kind, as a real one does. In other rows its last bit is still arbitrary, which keeps their histories as they were.

## A test from the manual alone

A second tester ran real processes in network namespaces, with a capture of the clients' packets. NSD served a signed root, `org` and `example.org`, to which the printed records were added unchanged.
The resolvers validated DNSSEC and began at that root. These links had no loss or delay.

| What was tried | What happened |
|---|---|
| Unbound as it comes, strict unbound with 512 bytes, BIND, and dnsmasq before unbound | All gave answers, also for a zone of 56 characters, whose reply has 510 bytes. So did a resolver on IPv6, and the one behind systemd's stub address. |
| Capitals, a final dot, punycode | Accepted. A URL, a port, spaces, Cyrillic and 57 characters are refused at once. |
| No zone, no outage, a withdrawn zone, or both exits dead behind live relays | No query |
| `--no-dns-advice` alone, with `--tun` and on a gateway; the desktop app's switch, clicked in Chromium, and after a restart | No query in any outage |
| A resolver that is silent, closed, 5 s slow or lying (denial, junk, truncation, a changed byte, another's answer) | No answer was taken, and the next query came after 150 s. A true answer after false ones was taken, and so was one that was 1 s slow. |
| The name server killed or upgraded; one exit killed or paused; one of two name servers stopped; port 53 taken; `--port` behind a NAT | Answers were back within 0.3 s, or 6.4 s for a paused exit. `fleet status` named the taken port. |
| A revoked or suspended account, and a replaced link | An empty answer of the usual size |
| A network and state folders of 66f486e9, upgraded one exit at a time, with old relays and clients beside new | Service went on. Queries worked once the client's exit was upgraded. |
| The dial limit, by the capture, restarts in an outage included | At most 6 flows in any minute, and at least 1.06 s between two |
| The bytes of 70 queries from 14 clients | One size, and no run of four bytes twice. The only constant bit is the top one of the X25519 key. |

The Android app and Windows itself were not run.

Four faults were found and fixed:

- For `--name example.org` the command printed a delegation to `example-ns7.org`, which anybody can register. It now refuses a whole domain.
- A client that had seen the zone withdrawn, and went back to an earlier link, asked in it again, since each link has its own saved pass. It now drops a pass that another link has outdated.
- Retiring the last name server gave no warning.
- `node add` advised `--spare` for a name server, and would then have refused it.

Three are open, and are in the known issues:

- All relays were blocked for 20 s while the name server could be reached. Clients that had an answer resumed 40 s after the block ended, and one whose query failed after 0.7 s. The answer closes the parked flows, and the dial that is due at 30 s goes to a second query.
  `blackout-dns` cannot show that, since a blackout stops the query too.
- A refused account has no session, so it never learns that the zone is withdrawn. A client that was switched off asks too, until it is back.
- The last needs no zone. Ten relays were blocked and then freed, and 75 s later another ten were blocked. In 150 s none of 12 clients dialled the two that were left, which had been among the first ten.
  In the simulator such a client had no carrier after four hours, in 10 seeds of 10. The likely cause is that advice never ages, while a failed dial's demerit lapses in two minutes.
  That is mended: from an outage's seventh dial, every third goes to a relay that the fleet has found blocked. The test's three seeds are then served within three minutes. An earlier start would spend scarce dials on relays that really are blocked, and was not tried.

These are the waits from a block of 10 of 12 relays to the end of the next fetch, in seconds. Each row has 7 fresh fleets of 12 real clients on `lossy`, with the same seeds, on three shared cores. The zone was a stub zone of unbound.

| Network | Clients that lost every carrier | Median | p90 | Over 30 s | Worst |
|---|---|---|---|---|---|
| No zone | 27 of 84 | 1.5 | 11.3 | 7 | over 150 |
| With a zone | 17 of 84 | 1.0 | 5.3 | 0 | 9.9 |

By chance fewer clients lost every carrier in the second row, which flatters it. One fleet of each kind was then blocked again and again, 75 s apart. With a zone 1 of 48 waits was over 30 s, at 66 s, and with none 16 of 36 were.

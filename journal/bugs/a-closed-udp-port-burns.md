# A closed UDP port makes a relay spend its spare

**Found by** an independent tester of the servers, a model: `closed-udp-port-burns`.

**How it showed.** A provider closed one relay's UDP port, with no censor. The relay moved.

**Cause.** When only quic fails at one address, the relay advises that tls is blocked too, since censors' lists hold addresses. No client then tries it.

**Fix.** A relay that no client has joined over UDP leaves tls unrated. A client that has failed there over UDP, and has sound carriers elsewhere, then dials it once over TCP. One join shows that only the port is closed, and the relay remembers it.
With no join in 55 s it moves as before, so a blocked first address is still replaced. In the tester's case the relay stayed, and its row said `tls-only`.

**Tried.** A relay that had never heard a quic carrier left tls as unknown. The test below then passed, but the case did not: the eight clients had four carriers each and no reason to dial, so nobody tried TCP within the minute, and the relay moved.
`TestAnAddressThatNobodyEverReachesIsBurned` also failed, since it wants the warning for the very same complaints. Exits cannot test the port either, since they must not know the addresses that clients dial. What is left is a dial whose only purpose is that test.

**Tried again.** A relay that had never accepted a quic carrier took no complaint about quic for a burn, so that only complaints about tls could move it. The test below passed. In the tester's case the relay no longer moved, but `fleet status` still called it burned.
We then dropped both TCP and UDP at the same relay, as for a new server whose address is already blocked. With the attempt it had not moved after 90 s, and its row said `unreported`. Without the attempt it moved.
`TestAnAddressThatNobodyEverReachesIsBurned` and `TestARestartIsAnnouncedAndHidesNoBurn` failed too. A blocked first address is the commoner fault, and the relay sees the same in both until somebody dials tls. So it did not land.

## A port that is closed later

At first the trial was only for a port that had never been open, since it would delay every real move. It now serves both cases, and is as short as the evidence allows.

| What the relay sees after a network has lost UDP | Verdict |
|---|---|
| Any client, on any network, is heard over UDP | Burned, at once. The port is open. |
| That network complains of tls too | Burned, at once. This is so wherever busy users have tls carriers. |
| That network is heard over TCP | The port is closed, until somebody is heard over UDP again. |
| None of these | Burned after 2 s + 30 s / n, where n clients have complained and have carriers older than a minute. With none, after 75 s, which was 55 s at first. If that is more, n is the number who have complained, less 16 |

The times come from the simulator. These are the seconds from the advice to the client's join over TCP, in 24 seeds each:

| Client | `clean`: median, worst | `lossy`: median, worst |
|---|---|---|
| Downloading | 1.7, 4.1 | 4.0, 13.8 |
| Browsing | 2.4, 5.0 | 3.4, 8.8 |
| Started 15 s before | 38.5, 38.6 | 41.0, 45.6 |

The last row showed two wrong guesses. A client's start spends its dials for a minute, so the first trial's 40 s were too short, and a trial must not be shortened for such clients.
A client with only one other relay also never made the dial, which it now does.

With real processes, five relays and eight browsing clients that all used quic, these were the seconds from the firewall's rule to the move. Each figure is one run, and includes the wait for `fleet status`.

| Dropped | Before | After |
|---|---|---|
| UDP, 70 s after the clients' start | 6.9 | No move in 80 s; `tls-only` |
| UDP, 15 s after it | 6.9 | The same |
| UDP, with two relays and one client | 6.8 | The same |
| UDP and TCP, 70 s after the start | 6.6, 6.7, 6.8 | 12.9, 13.3, 13.8 |
| UDP and TCP, 15 s after it | 7.0 | 51.3 |

**Cost.** A real burn that none of the first three rules decides is mended later. In the model of the evidence that is 2.25 s for 600 busy users, 4.5 s for 12 and 32 s for one. Clients that have complained may each spend one dial on the burned address meanwhile.
A dial whose TCP handshake passes and whose TLS handshake stalls brings no complaint, so the trial then runs to its end. That is so in `TestABurnedRelayMovesByItself`, whose one client has just started and is on the new address after 62 s.
A censor that blocks only UDP at one address, for all its users, no longer makes the relay move. The relay cannot tell that from a closed port, and serves on over TCP.

That first design failed `TestSiege`, whose 40 clients are all new: the burned relay served nobody again within the run's 20 s. A crowd's wait costs more than a spare address, so the long trial is now only for up to 16 users.
That number is a judgement, and no measurement chose it.

## The trial raced the clients' minute

The tester's case later failed in 3 runs of 8. In each, two or more new clients had complained within their first 5 s, and the relay's 55 s ended before any of them had dialled TCP.
The 55 s had come from a client that was 15 s old, which was our wrong guess at the worst case. These are the seconds from a complaint during the start to the dial over TCP, in 200 seeds each on `clean` and `lossy`, of which 234 met the port:

| The relay is advised as | Seconds |
|---|---|
| Nothing more | 54 to 57, or under 4 if the start left a dial |
| Lately started, so that the client first tries UDP again | 56 to 63 |

A relay whose first word from any client is a complaint says that it has restarted, so the second row is the usual one for a port that was never open. On real processes a client may also dial a missing spare first, which we reckon at 8 s more.

| Option | Why it was taken or not |
|---|---|
| Let the client spend its last dial on the trial | Not tried. Every new client that meets a burned relay would then have no dial left for its own outage. |
| Try TCP first at a relay that has restarted | Not tried. A relay that had only crashed would be joined over TCP alone, and call its UDP port closed. |
| A trial of 75 s | Taken. Where the address really is blocked, the same dials fail and end the trial, so the 20 s are paid only where nobody tries. |
| No shorter trial for a crowd, at an address that nobody has ever joined | Taken too. That relay waits a minute before it moves in any case, and the short trial only stopped clients from trying TCP. |

The case then passed in 16 runs of 16. In three of them fewer than two clients met the port in time for a trial.

`TestAnAddressThatNobodyEverReachesIsBurned` wanted a move 60 s after complaints about quic alone, which is just what the failing runs showed their relays. It now wants one at 60 s if TCP has failed too, and a second test wants one at 75 s if nobody tries.
`TestASmallRelayKnowsThatItIsBurnedThoughNobodyHasTriedTCP` follows the same constant, so it too allows 75 s. A second reader accepted both, as a real delay that the fix forces.

**Later**, an exit came to ask [only a few](every-user-of-a-burned-relay-tried-tcp.md) of those who complain.

**What is left.** Over 16 clients that are all in their first minute can make the relay spend one spare, if its port is closed after they have joined. If no client dials in time, as those of the fourth release never do, the relay still spends one spare.

**Tests.** `port_test.go` in `internal/advice`, `TestAClosedUDPPortIsNoBurn` and `TestAClientWithOneOtherRelayTriesTCPToo`. Two older tests wanted a burn from complaints about quic alone, which is all that a closed port causes. Their clients now fail over TCP as well.

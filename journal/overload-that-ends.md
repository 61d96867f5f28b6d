# An overload must end with its cause

Release 0.5 had two overloads that kept themselves going. One exit's crash filled the other, which then refused everybody for good. After both exits had restarted, a limit on handshakes fed itself.
An independent tester, a model, found both ([the first](bugs/a-full-survivor-kept-everyone.md), [the second](bugs/hellos-that-fed-their-own-backlog.md)). They had the same two faults of design:

- **Some limits had a way in and no way out.** Only a shortage of CPU moved sessions. Memory, descriptors and ports only refused.
- **Some refusals cost as much as the work that they refused,** and asked for a retry.

So we went through every limit of an exit and a relay, and asked of each what ends its exhaustion, and whether a retry adds to it. The tables are a reading of the code, except where they name a test.

## An exit

| Limit | Size | When it is exhausted | What ends that | Retries |
|---|---|---|---|---|
| CPU | the cores | Bulk is rationed, new sessions go elsewhere, and 100 sessions a second are moved if most exits have room | The moves, and clients' backing off | Clients are told to wait. The exit stayed closed for 20 s after any strain, and now for as long as it was behind, up to that |
| Floors and descriptors | 76% of the budget; the limit of open files | Steps from 0.90 to 1.00, in [the manual](../docs/design/fleet.md#an-exits-load) | **Nothing did.** Sessions are now moved | A refused stream is not repeated |
| An account's sockets | under half of the floors | `busy` | **Only its own closes did,** and a crashed client's took five minutes. Its session is now moved first | The same. One move in 20 s at each exit, so that a hog is not passed round |
| Takeovers | up to a pressure of 0.92, and a 64th of the capacity beyond | `retry_after` | Those that passed through leave | **Each came back in 1 to 2 s on every carrier.** They are now paced as new sessions are, at 100 a second for each core, up to 10 s apart |
| New sessions | 0.90, or `max-sessions` | `elsewhere` | Departures, or another exit | Paced at 100 a second for each core, up to 30 s apart |
| Loans | 16% of the budget | Streams slow down | Borrowers give back down to their shares | None |
| Promised windows | an overdraft of 25% | Windows stay small, and then count as floors | Reading, closing, or a move | None |
| Unread Hellos | 4,096, by relay and origin | The largest holder loses its oldest | The workers, on half of the cores | A repeat of a waiting Hello costs a look-up. One that is no longer repeated is dropped unread |
| Deferred Hellos | 1,024 | **They were told to come back.** The oldest is now answered | The same | None now |
| Hellos with no join | 200 a second for each relay | They wait | Time | **Honest ones counted, and made the queue look busy.** Neither is so now, unless CPU is short |
| Hellos of one origin, and of one token | 20 a second through each relay | Dropped | Time | They cost the account's own rate only |
| Answers that wait | a 32nd of the budget | The largest holder loses its oldest | 5 s, or 30 s for an offer | A new Hello, which the rates above bound |
| An account's sessions and starts | 32; about one a second | Refused | Goodbyes, or 35 s of silence; time | The client waits eight times as long |
| An account's opens | 2,000 a second for each four cores | Its packets are dropped unread | Time | Resends are dropped for no work, and are not charged |
| Dials | 1,000 a second for each four cores | They wait, by account | Time | None |
| TCP ports | half of the range to one destination, or 7/8 with those in TIME-WAIT | `busy` | Closes, a minute, and now a move | None |
| UDP ports that are reserved | a block | Datagrams wait for up to 3 s | The next record | **Each try was charged to the account, which turned the wait into a refusal.** It no longer is |
| An account's new flows | 1,000 a second | **Refused.** They now wait | Time | Every 100 ms, for no system call |
| UDP ports that are free for a peer | the range | Refused, and the session is now moved | 35 s of quiet, or five minutes | At most every 100 ms, within the rate above |
| Flows of a session | 4,096, or 512 with no room | The stalest is closed | Closes | The next datagram opens it again, within the rate above |
| Look-ups and spare attempts | by account | They wait, or do without | Answers and timeouts | The resolver's own |
| Standby copies | 25% of the floors, by exit | The record is dropped | The primary turns to another standby | One for each session in 5 s. **The list of ended streams grew without bound meanwhile,** and is now cut at 32,768 by a fresh copy |
| Ended sessions | 10% of the floors | Forgotten early | The sweep | None |
| A link to another exit | 16 MiB of backlog | The link is closed | A new link, with one record for each session | None beyond that |
| Handshakes of trunks, exits and the directory | tables by source | The largest holder loses its oldest | One goroutine each | A trunk's repeat gets the stored answer |
| Trunk sockets, and a link between processes | the kernel's buffer; 4 MiB | Packets are dropped | Senders slow down | Sessions back off at an overloaded exit. Packets that have waited 3 s are dropped, now between processes too |

## A relay

A relay has no queue between a carrier and a trunk, and keeps nothing for a session. Every retry that reaches it is a dial, of which a client has six a minute, so none can grow with the overload.

| Limit | When it is exhausted | What ends that |
|---|---|---|
| `max-carriers` | The address with the most carriers makes way, or else the client gets the site | Closes and idle timeouts. Clients dial other relays |
| Packets for the QUIC stack, early packets, kept flights, packets to unproven addresses | The largest source loses | The stack's goroutine, and timeouts |
| The site's connections, handshakes and requests | The largest source loses | Timeouts |
| Send queues of tls carriers, and TCP in user space | Packets are dropped, or the kernel keeps the connection | The sessions' own congestion control |
| Pages of exits, 10 a second for each carrier; answers of the name server, by source | No answer | Time |
| Moves to new addresses | It stays | Time, with a doubling wait after a failure |

One run had 450 sessions and four relays of 75 carriers each. The 300 that got a place kept it, and once the limit was lifted all but four of the rest were back within 30 s, and all but one within 40 s.

## Who is served when memory runs out

Two exits of 128 MiB have 550 sessions each, at a pressure of 0.75. One dies.

| Option | Verdict |
|---|---|
| Check a takeover again when it is taken up, at 1.00 | Not enough. Sessions come with no streams, and open them afterwards, so the pressure still reaches 1.00 and everybody is refused. |
| Stop takeovers at 0.92, and no more | Only the standby knows a session's offsets, so the rest would wait beside an empty third exit for as long as the survivor's own streams last. |
| Reserve a stream for each session | It halves the idle sessions that an exit holds, and a session's held stream takes the reserve anyway. |
| End sessions to make room | It breaks P2 and P3. |
| **Stop at 0.92, let a few at a time pass through, and give a newcomer no first socket from 0.94** | Kept. The last 6% stay with the sessions that were there. |

Only the last was built. In the tester's run the survivor then stood at 0.92, and its user was served 2 s after the other exit was back.

With descriptors as the limit, 601 sessions and room for 105 sockets, the watched user was served again 5 to 10 s after the other exit's return. That run moved a sixteenth of the *remaining* sessions each second,
so only 506 had gone after 20 s. The pace is now set by the crowd's size at the start. While both exits were full of open streams, every new one was refused, and no rule can help that without ending some.

The price is that a session which is taken over between 0.94 and 1.00 is moved or waits, where it used to get a few sockets. A moved session has two exits for as long as its old streams last, and its new connections come from another address.

## Hellos

To answer `retry_after`, an exit does the whole key exchange. So putting a spare carrier off saved nearly nothing, and brought it back in 2 to 4 s.
Lifting the rate alone would have moved the same loop to the CPU: by arithmetic, 30,000 spares offer 10,000 Hellos a second, and four workers answer 8,000. So the refusal had to go too.

We weighed counting only replays, which needs a memory of every Hello, and a larger fixed rate, which only moves the size at which a crowd sticks. The rate for each token already bounds an account.
The cost is that a seized relay, which can replay many accounts' Hellos, can keep the handshake workers busy while the exit has CPU to spare. It gets only its turn among the relays, and its old rate once the exit is strained.

## Tests

`larchway lab swarm crash` kills every exit, and `larchway lab swarm overflow --exit-memory 134217728` has one fill the other. `TestACrowdIsServedAgainAfterEveryExitHasCrashed` runs the first at a small size.
The tests in `internal/pilot/overload_test.go` fill an exit to 1.5 times its memory, take the excess away, and require service within 15 s. The rest are named in each bug's file.

## What stays open

- **Few ports.** Where three exits share an address, an account gets four new flows a second to one server after its first 4,000. We scaled the ports that are kept back by the exit's share of the range.
  That gave 5,491 of the 5,850 flows that the test asks for, and halved the reserve wherever two exits share a server, so it was not kept.
- **The lock of a swamped exit.** A trace at 500 sessions and 105 Mbit/s had only 25 ms of waits for mutexes in 3 s, most of it between a session's turn and its input. It needs the full size.

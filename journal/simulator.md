# A simulator that runs the real exit, and what it found

## The problem

Failover and expiry go wrong in windows a round trip wide. A test with real processes
meets one such window in minutes, and cannot meet it twice. We wanted thousands of
runs, each repeatable, of the code that ships.

## What to run for real

| Option | For | Against |
|---|---|---|
| Whole programs under `testing/synctest` | nothing modelled | goroutine order is not seeded, so a failure does not repeat; QUIC and TLS handshakes would dominate the cost |
| A model exit, as the pilot's tests had | 280 lines, already written | it looks into its peers' memory, so it tests no admission, copying or draining |
| The real exit behind a seam | every decision is the shipped one | five small interfaces in the exit |

We took the third. The exit already ran each input to completion under one lock, so the
seam is its clock, its random numbers, gossip, the links between exits and its sockets. Three
things had to change for a run to repeat: two walks over maps got an order, and draining
became steps instead of a loop that sleeps. Handshake keys and padding stay random; the
simulated link counts every Hello and Welcome as 250 bytes.

Each run's history goes to the checker that judges real processes. The simulator adds what only
it can see: each confirm against the standby's copy as it arrives, memory once the clients have
gone, and whether everything finishes when the faults stop.

The pilot's tests kept their own world at first, and it drifted: its relays never said that an exit was out of reach, and
its exits never lost a standby. They now run on the simulator too. The simulator imports the pilot, so they stand in
an external test package, and `export_test.go` lists what they may touch. All passed unchanged. At 30 seeds each, the real
exit then showed a fault that the model had not: an idle client abandoned a healthy new carrier.

## Every interleaving

A pilot and a session core have too much state to enumerate, so the exhaustive search runs the
real standby ledgers with a few lines of client. Keeping every message in the network for good
covers loss, delay and repetition with no step of their own. States grow about fivefold with each
limit: 0.76 million for two crashes, one takeover, one change of standby and one byte. Two
takeovers together with a change of standby passed 25 million and 10 GB, and were not finished.

It found no fault. Each of five rules, when broken on purpose, is caught in 4 to 13 steps. The
longest is why records name the standby's run: it crashes, a late copy of its first record
arrives, and it accepts a takeover with an offset below a confirm.

## Can the seeds fail?

Ten faults were put into the product, one at a time, and 200 seeds run on each.

| Fault | Seeds that caught it |
|---|---|
| confirm before the copy | 90 |
| seven dials a minute | 74 |
| a ticket of an earlier process is honoured | 15 |
| confirm before the client's echo | 0 at first; 13 once the check asked for the standby *that the client knows* |
| every offset is called exact | 10 |
| takeover after any silence | 10 |
| expiry 7 s early; 10 s late | 6; 2 |
| the standby's "it is alive" is ignored | 0: the primary is then also cut off from relays, which excuses a takeover |
| a stream's memory is not freed with its session | 40 |

## The instructive bugs

No seed lost, repeated or misstated a byte. The bugs were all about time.

**A client could be locked out for good.** In an hour of `hostile` with blackouts, 3 of 6
clients ended with every relay they knew burned. A blackout let the censor burn the relays that
do not freeze. The client then got through on freezing ones, five times in one run, and each
could have brought the new addresses. But the client speaks first on a new path, and its waiting
upload spent the whole allowance within 10 ms, before the exit had heard a packet. Now a client's only way
back carries three packets until the first receipt. The same six runs then all survived; 2 of 8 later ones did not.

The first guess was that dials were being wasted, and that was true too: a relay is blamed only
while another link works, and no link lived long enough to testify. One that ignores a dial again
after being excused is now blamed. With 75% of relays freezing, that alone took lock-outs from
15 of 24 to 13, and with a first form of the other fix to 9. So it is rarer, not gone: a censor that
burns all twelve before one list gets through has won, and the user needs a new invite.

**Resumed, then expired.** A Hello changes nothing at the exit, so a session could be
accepted at 301.8 s and be gone when its first packet came. An accepted Hello now holds the
session for a second, counted from its own deadline so that replays gain nothing.

**A carrier frozen only upward.** The first 1,600 seeds had 41 late abandonments, nearly all for
one reason: something still arrived, and was taken as proof of life. It was a late receipt of an
old packet, data for a join that had been dropped, a relay's notice of draining. Or the core that was
timing the silence went away in a takeover or a drain. An idle client's bare receipts also
asked for no answer. One fix was taken back: refusing to revive a path on old receipts saved 27 ms
in one seed, and would have abandoned a path with a round trip of seconds for ever. The receipt's
own delay field tells the two apart.

**Idle too soon.** The exit gave an idle session's extra 27 s to one that had been quiet for
8 s, since it cannot know that the client is idle until it hears it so. The client now probes for
12 s, and the exit draws the line at 10.

**A wrong alarm.** The first hour-long runs locked out 3 clients in 4 with no blackout at all.
Revived relays drew their freezing afresh, and the censor burns those that do not freeze, so soon
all froze. That was the simulator's fault, but it is how we came to look at the lock-out.

## A seam that hid a bug

The pilot had two ways in for a packet. The simulator used the plain one. The real driver decrypts outside the lock, and
its way never marked the carrier as heard, so only pongs did. For a long time that hardly mattered. Then abandonment and
dialling came to depend on it, thousands of seeds passed, and real clients gave up healthy carriers 0.4 s after an exit
died. We saw it only by reading a real failover's events beside a simulated one's. There is now one way in, and with the
fault put back 13 tests fail.

# An exit that is starved of CPU

An exit with too little CPU lost most of its sessions, and sometimes stayed down after the CPU returned.
[the figures of d55d350](figures-of-d55d350.md#starved-exits) has the method and the figures before and after.

## What fed the overload

We read the exit's counters and socket queues every few seconds, profiled it with `perf`, and then counted the clients'
packets by kind in the simulator, where an exit can be given a fixed time for each packet.

| Seen | Cause | Remedy |
|---|---|---|
| 8 MB in the socket, read at 300 packets a second | A buffer sized for a gigabit held over 20 s. | It is sized by the rate of reading. |
| 46 packets read and 459 sent, each second | Timers crowded out the receipts that would have cancelled them. | Timers, readers and Hellos take short turns. A late session takes all its input before it answers. |
| No rest for bulk, and no session sent away | Strain needed 64 alarms in 50 ms, which a starved exit never rings. | One alarm that is 50 ms late counts. |
| Links between exits dropped, and every session was told twice | Each end counted silence while the heartbeats lay unread. | Only a reader that waits for the peer counts. |
| 0.6 packets a second from each client became 12, over half of them Hellos | Each silence woke an idle session, and began questions to three exits on four carriers. | A primary that relays still reach is slow, and is asked less. |
| Sessions lost | With no answer from any exit the client left its primary, and then gave the standby 4 s. | It leaves only when relays reach neither, and waits for a standby that they do reach. |

The fifth is why the overload outlasted its cause. In the simulator, exits that were given back 1.5 times what their
clients needed still had 54 to 87 of 100 in trouble a minute later. They now have 0 to 2 a minute and a half later, over 12 seeds.
It also explains why [dropping stale Hellos](fleet-bottlenecks.md#16-an-exit-that-is-short-of-cores-can-stay-down) did
not help: the queue of Hellos was an effect.

## Who should notice

We first let the client infer a slow exit, from relays that answer and do not say NoExit. That ended the Hellos, but a
partly starved exit answers on some carriers, which looks like loss, and the client's dense retries went on. So the exit
now says that it is swamped, in a byte after an answer's padding. A note would have needed receipts, which are what the exit drops.

| 800 sessions, exits stopped for nearly all of each 100 ms; one run each | Fetch p50, p99 | Dropped at one exit's socket, a second |
|---|---|---|
| The exit's changes alone | 5.3 s, 14 s | not counted |
| and the client's inference; the link between the exits also dropped twice | 10.4 s, 26 s | 600 to 4,300 |
| and the exit's word, with the links fixed | 1.5 s, 5.4 s | 0 to 330 |

## Turns

With 60 busy loops on the exits' core, one run each, a reader that gave way after every 32 datagrams carried 4 to 47 kB/s of
payload. After every 128 it carried 21 to 52, and never giving way 26 to 88. We took 128, since a reader with
no limit leaves nothing for answers once its input alone fills the core. The runs are too few to rank the last two.

Packing several sessions' answers into one send was not built, for [the same reason as before](exit-capacity.md#one-timer-for-each-session).

## Wrong guesses

- **That busy sessions' retries were the load.** Counting every session as crowded changed nothing: a fetch p50 of 12.5 s either way.
- **That no session should be given up while no exit answers** (9e9ae09). Applications then waited six minutes for
  exits that were dead. Relays can tell dead from starved, so their word decides.
- **That any answer shows the standby to be better.** Half of the seeds had takeovers between equally starved exits. It now
  takes ten answers, each followed by a probe of the primary.
- **That any open exit can take sessions.** With all exits nearly full, sessions were passed round, and 2 of 12 seeds did
  not recover. Most of the others must now be open.
- **That relays always notice a partition.** One that stops only their packets to the exit looks like starvation, and a user waited 15 s after it
  healed. A waiting user now keeps the probes at one a second, unless the exit said that it is swamped.

## Congestion is still diagnosed twice

The pilot measures a queue by pongs, and the session by receipts. We looked at merging them and did not. The exit has no
pongs, and the pilot needs its figure just when no receipt comes. The difference between the two also tells a slow exit
from a slow link. Each now hears the other's verdict, through `Crowded` and `Ease`.

## What is left

Probes for P4 cost a starved exit more than its payload does, so its goodput falls faster than its CPU. Relays'
pongs could vouch for spare carriers while the exit is swamped. None of this has run at the fleet's full size.

## A long queue kept itself full

Found by an audit of the tests, a model ([verdicts that nobody read](bugs/verdicts-that-nobody-read.md)), and traced by printing each client's packets.
Where a socket holds 20 s, exits that had 1.5 times their planned CPU again were still offered nearly four times what they could read.

**Cause.** Only probes backed off. A late answer revives a path but measures nothing, so a request was still presumed lost after 0.2 s, as was each copy of it, and reinjected every 0.3 s.
Each pair of the exit's packets also drew a receipt, and a confirm in a packet of its own.

**Fix.** While a session backs off, it waits for the latest round trip, or at least the probes' gap and at most 8 s, before it presumes a loss by time or probes again, and half that between reinjections.
Beyond a round trip of 1 s, a client's receipts and confirms gather for a quarter of it, up to 0.9 s.

| Four seeds, 100 clients; the exits can read 0.9 packets a second from each | Offered, in the 30 s from a minute after | Fetches done in those 90 s | Clients in trouble |
|---|---|---|---|
| Before | 3.0 to 3.5 | 30 to 40 | 16 to 29 |
| Waiting for the round trip | 1.2 to 1.3 | 70 to 85 | 1 to 9 |
| and gathering (kept) | 0.8 to 1.0 | 75 to 94 | 1 to 6 |
| and waiting half as long again, up to 16 s | 0.7 to 0.9 | 93 to 108 | 1 to 4 |

The last lost since one seed then flared up again, and a session would be slower to find that its exit has caught up.

**Cost.** At an overloaded exit, a flight's last packets that the link loses are resent after a second or more. Reinjection covers their first bytes.

**Test.** `TestStarvedExitsLoseNoSession` now bounds what the crowd sends a minute later, and fails without the fix.

**What is left.** The queue now drains, but the fetches that piled up take two to three minutes to serve, and each waits its turn in it. So `TestStallsEndWithAShortageOfCPU` is still expected to fail.
With the 0.4 s socket that an exit keeps on Linux, no stall of over 5 s outlasted the shortage by 30 s in four seeds, before or after.

**Two more attempts.** The test now fails only in its run with a socket of 20 s, where a stream stands for 22.6 s. With a wait of two round trips, up to 30 s, one still stood for 8.3 s.
When the simulated exit dropped what would wait for over a second, the test passed. A real exit on Linux does that already, by the size of its socket, so there was nothing to add to it.

# Upgrading a node with no reset

## The problem

An upgrade was a restart. A relay's cost each of its clients a dial, of which they have six a minute. An exit's reset
every stream that outlasted the drain, and moved every UDP flow to another address. The goal: no reset, no new port, no
dial, and no stall of over a second, with a login that lasts days and upgrades that come twice in a row.

## Options

Only the last was built. The others were weighed on paper, and have no figures.

| Design | Why not |
|---|---|
| Drain with no deadline, then restart | One login holds the upgrade up for days, and the exit serves no newcomer meanwhile. |
| Hand over everything | A session is stream buffers, repair blocks, receipts, a rate controller and sockets. All of that would be a format that every later release must read, and up to 16% of the memory budget would be copied during the stall. The TLS library cannot export a connection, so tls carriers behind a proxy could not move at all. |
| Two equal processes on `SO_REUSEPORT` | The kernel steers by address, and one trunk carries the sessions of both. A relay has one current channel at an exit, and an exit one link to each peer, so the two would take them from each other. |
| A second exit id for the new process | It needs the authority, which is offline, and other ports. |
| **Hand over what is small, and finish the rest behind the new process** | Chosen. Its price is that old code goes on serving some streams, and their packets cross a Unix socket. |

The line falls where the state is a few numbers, or has a wire format already:

| State | In an upgrade |
|---|---|
| listening sockets | inherited, so packets wait in the kernel during the change |
| trunks, quic carriers | moved: keys and next numbers. The old process stops sealing first. The new one refuses every earlier number. |
| standby copies, tombstones | moved, as the standby protocol's own records |
| links between exits | made anew, ahead of time (below) |
| live sessions, their sockets, offers not yet taken up | stay |
| tls carriers, in the kernel or on the helper; handshakes under way | stay. The helper is not involved. |
| the records log, `usage.json`, `udp-ports` | the old process stops writing before the new one reads, and passes on what it learns or counts |
| memory | each process counts the others' floors and loans against the one budget |

**One owner for each session.** The newest process, the head, opens every Hello, and passes it on if an older one claims
that session. Claims only shrink. Without that, two copies of one Start could open an epoch in both processes and repeat a
request. Each process has its own run id, so to the standby protocol the head is a restarted exit that happens to have its copies.

**No peer may see the exit as lost**, or standbys would warn all its clients. A peer replaces a link when it reads the
greeting. So the successor completes TLS with every peer, and sends its greetings only as it takes over. The wire did not change.

**Older processes join each new head directly.** A chain would need no second introduction, but one long login would keep
every process after it alive.

**The first process stays**, if only to wait. So the node keeps its process id, and systemd, runit and a container need
no `MAINPID`. A lifeline ends the others if it is killed, and it fails if the head does. A supervisor from the start would
do the same, but cost every node a second process even if it is never upgraded.

**Clients move by themselves.** The old process names its own exit in a drain note, at a quiet moment. New streams then go to
a new session in the head. In an ordinary drain UDP flows move too, which would change their ports, so after this note the
client keeps them where they are.

**No library.** Among cloudflare/tableflip's stated goals is that no old code keeps running after an upgrade, and a login of days needs the opposite.
With a fixed process id there is nothing to tell systemd. What is left is `os/exec`'s `ExtraFiles`.

## Measured

Each run upgrades every node twice in 32 s. One exit has all 5,000 sessions, at 1.0 to 1.2 Gbit/s on `clean`, with a standby
and 12 relays, on eight virtual machines of 8 cores joined by `lab bundle`. Their speed varied from run to run.

    larchway lab swarm plan P upgrade --seed N --sessions 5000 --relays 12 --exits 2 --spares 1 --traffic 1.15 \
        --fetch-gap 10s --ramp 15s --settle 15s --quiet 24s --watch 48s --workers 2 --exit-hosts ...

| Seed | Streams reset, of | Carriers abandoned | Fetch p99, before and during | Stalls of 1 s | The exit's two pauses | Video segments too late, in 24 s before and 48 s during |
|---|---|---|---|---|---|---|
| 1, one goroutine reads the link | 0 of 29,904 | 0 | 334, 5,749 ms | 1,474 | 64, 443 ms | 32, 192 |
| 1 | 0 of 29,904 | 0 | 492, 690 ms | 3, up to 2.0 s | 212, 123 ms | 30, 72 |
| 2 | 0 of 30,534 | 0 | 437, 517 ms | 0 | 54, 117 ms | 4, 1 |
| 3 | 0 of 32,034 | 0 | 437, 441 ms | 0 | 40, 37 ms | 8, 15 |

No fetch failed, and the checker passed the last three. The last column is the swarm's count of failed requests. Those of one
worker were looked into: all were video segments that the user gave up on, in sessions that ran at under 2 Mbit/s. Why they
did is not known, and it happens before any upgrade too. Some 8 clients a run dialled a minute or more after they began, with no
carrier lost; no run without upgrades was made at this size, so that cause is open as well.

While an older process had most of the sessions, it took 2.4 cores and the head 1.1 (one reading). A relay with 1,700 carriers
pauses for 55 to 80 ms. `BenchmarkHandOver` in `internal/carrier/quic` gives 0.21 s for 10,000.

What each part costs, with 500 sessions on one machine, as fetch p99 (one run each, or seeds 1 and 2):

| | `clean` | `lossy` |
|---|---|---|
| no upgrade | 231 ms | 245, 245 ms |
| upgrades, and no client is asked to move | 324 ms | 327 ms |
| upgrades | 291 ms | 544, 657 ms |

So on a lossy link the move costs more than the handover, most likely because a new session has yet to measure the loss. It
is paid once by each user, and without it new streams would never reach the new code. On `lossy` with moves, 3 and 4 idle clients
gave up a healthy carrier for a moment, seconds after the notes that announce a new standby. No such alarm came in the other runs.

Under systemd 252, with the shipped units, each node was reloaded twice under a download. A broken binary, the death of the
head and a stop behaved as described.

## Wrong guesses

- **Moving clients at a drain's pace**, 500 a second. Nearly every session holds some idle stream, so none could end, and each
  client kept two alive. That overloaded the test's one machine: with 800 sessions on `lossy`, fetch p99 was 11.8 s and 36
  requests failed. Now 20 move a second, and only those that hold nothing or have opened a stream since: 0.8 s and none.
- **One goroutine for a link.** It opened every packet for the older process, and fell 1.2 s behind (the first row above).
  Small runs showed nothing. The packets now go to the loop's workers, as those from sockets do.
- **A new session begins idle**, so after a move nothing watched the carriers of a user who had just been active. The checker
  found that in a chaos run. The old session now stays until it is idle too.
- In a second upgrade the old head forgot its older processes' claims while Hellos were still in its queue. A Resume would
  have been told "not here", which a client rightly takes as final. This was found by rereading, and no test has met it.

## Never denying what another process holds

A client takes "not here" as final. Records go to the head and Hellos to whoever claims the session, so there were three ways to say it wrongly.

| Hole | Seen | Remedy |
|---|---|---|
| An older process claims a session of which the head has the copy. It serves an epoch whose Fence was lost, or more often holds an unused offer: a Start goes out on four carriers, and an exit may accept one while it sends the client elsewhere on another. | Chaos seed 97002 lost one session and, run again, three. Each of the three had been told to go to one exit, started at another, and ten seconds later had the first upgraded as its standby. | The head leaves a Hello unanswered if it has the copy and not the claim. Its Fence ends offers as well as epochs, so the claim goes within 0.5 s. |
| A ticket died with the process that issued it. A client whose first packet was lost to an outage came back to a head that knew nothing of it. | Seed 97003: a blackout began between a Welcome and its first packet, and lasted 97 s. | The head honours its forebears' tickets. That is safe only while it has all their ledgers, so tombstones now move before it serves, and it stops if an older process dies with claims. |
| An older process that was starved or stopped turned to the new head after that had begun to serve. | By reading. | The old head names those sessions, and the new one leaves them alone for a minute. |

The first attempt was the Fence alone (d3e3ed7). It left 0.5 s of denial, and did nothing about offers. Letting the head answer from its own copy would save that half
second, but two processes could then own one session, and a later upgrade would have to route by epoch.

In an upgrade the old session takes new streams until the next has started, but `exit_draining` was logged at the note. Such a stream could later be reset as `drained`
with no drain in its life, which is what the checker saw once in seed 97002. We had no record of that run, so this is the likely cause and not a proven one. The event now comes when it is true.

## What stalled

The upgrade on `lossy`, with 1,200 sessions on one exit and everything on one machine of 8 cores. One run a row, but two of the first.

| | Fetch p99 | Sessions stalled for 1 s | Carriers abandoned | Redials |
|---|---|---|---|---|
| Before | 2.23, 1.16 s | 70, 25 | 148, 63 | 23, 22 |
| A generation outlives its link | 0.46 s | 8 | 0 | 15 |
| The same with 1,000 sessions, so that the machine kept up | 0.29 s | 1 | 0 | 4 |

We first suspected the Unix socket between the processes. It was the standby protocol. A new link meant a new generation, so each upgrade of either exit sent every
client a note and waited for its echo, idle ones too, and held every next request for the release of its pledge. The woken clients then judged their carriers on one lossy round.

Now the primary repeats its last Delta on the new link, or sends an empty one. A successor has the copy and goes on; a restarted exit asks for a Refill, as it always did.
So the primary need not know which it is talking to. A Full is never repeated, since that could give a restarted exit a copy that looks current, and a sealed copy is bequeathed
with a sequence number that no Delta follows. `lab explore` now upgrades standbys too:

| Crashes or upgrades | Standby changes | Bytes | Pledges | States |
|---|---|---|---|---|
| 2 | 1 | 1 | 0 | 1,237,880 |
| 1 | 1 | 0 | 1 | 1,144,146 |
| 1 | 2 | 0 | 1 | 22,818,046 |

**The redials** were the "8 clients a run" above, and needed no upgrade. An exit gives none of a video to a carrier that was late once, or whose relay is a little
further away, and the client took nine seconds of that for a throttle. With one relay 80 ms further, it replaced that carrier in 20 seeds of 20. It now loads the carrier first, and does in none.

At full size, on 32 cores at 144928e and its parent:

    larchway lab swarm upgrade --sessions 4500 --relays 12 --exits 2 --spares 1 --exit-cores 6 --traffic 1.15 \
        --fetch-gap 5s --ramp 15s --settle 22s --quiet 14s --watch 36s --profile clean

| | `clean`, seeds 1, 3, 5 | `lossy`, seeds 4, 6, 2 |
|---|---|---|
| Streams reset, of about 29,000 | none | none |
| Requests that failed; in 14 s before | none | 0, 1, 11 video segments; 0, 0, 2 |
| Sessions stalled for 1 s; in 14 s before | none | 6, 12, 26; 3, 3, 3 |
| Redials | none | 0, 4, 7 |
| Fetch p99, times that before | 1.18, 1.15, 1.14 | 1.09, 1.17, 1.83 |
| The exit's pauses | 67 to 88 ms | 66 to 191 ms |

In seed 2 the host withheld a seventh of the cores, and `carriers.kept` broke; the checker passed the other five. The stalls on `lossy` that we read were of 1.0 to 1.5 s, nearly all in the middle of a transfer.
They come at about the same rate with no upgrade, and are probably one hole that is lost again and again. The redials that we traced in a smaller run were not the upgrade's: one was a newcomer trading tls
for quic, which the count now leaves out.

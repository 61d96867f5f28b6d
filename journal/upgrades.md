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

## A claim that hid a copy

Records go to the head, and Hellos to whoever claims the session. So an older process that never heard that its client had
left went on claiming an epoch that was over. If the new primary then chose this exit as its standby, the head held a good copy,
and the older process told the takeover "not here". In a single process the copy itself ends the earlier epoch. Now the head
sends the claimant a Fence with its copy's epoch, whichever of copy and claim comes first. That can only end an epoch, never open one.

This was found by reading, after a chaos run (seed 97002) lost one session in 634 failovers. Its standby had been paused for 31 s and
told to upgrade meanwhile, which fits, but the run's records do not prove that this was the cause. Two gaps remain. The claim is released up
to 500 ms after the Fence. And an unused offer keeps a claim for some 30 s, with a copy that a later generation at the head does not refresh.

# A burned relay signs its own move, within what the authority allowed

**The problem.** A burned address stayed burned until an operator took five steps, so under a censor that burns the
busiest relay every 40 s the fleet only shrank. The authority must stay offline, and a seized relay must gain nothing
over any other.

## Who signs

| Option | For | Against |
|---|---|---|
| The authority signs a dormant record for each spare | No new signature; 133 bytes | A hook's address is not known in advance |
| An online key at the exits | Any address | One seized exit could move every relay |
| The relay's record lists its key and all its spares | One signed thing | Every user, so the censor, learns the spares before they are used |
| **One delegation for each spare or range, and the move carries the one that it uses** | Spares stay secret; hooks work | 242 bytes |

Only the last was built. Three choices keep it small:

- **A move is a record.** Its revision is the delegation's plus a 16-bit count, and the authority's revisions are at least
  65,536 apart. Ledgers, rosters and clients needed no change, and the operator's next word voids every delegation. The
  price is that any `node set` needs the new file on the relay before it can move again.
- **The disguise follows from the secret.** Name, site and key derive from the relay's seed and its present secret, and its
  address says which spares are left. The record is thus the whole state: a restart, a lost disk, a move and
  `node set --new-secret` take one path.
- **A move is a restart inside the process.** Serving the old address beside the new would spare the users on networks that
  do not block it one dial. It would need two listeners behind one forwarder, and a hook usually takes the old address away.

Invites had kept one revision for all their relays. That would have hidden the moves of every relay but the last signed,
so each entry now has its own. A link of twelve relays has grown from 1,508 characters to 1,737, the account's key included.

## What a seized relay can do

| Attempt | What stops it |
|---|---|
| Move another relay, change pool, or come back after retirement | The delegation names id and pool; retirement is final |
| Aim its users' dials at a victim or at their own network | Only its spares, or its range of a /8 at most, on one port |
| Take another relay's address, and so spoil its name with clients | Exits refuse an address that is in use |
| Flood exits and users with moves | Exits take one each 15 s, and count the rest against it |
| Sign two moves of one number, so that ledgers never agree | The greater bytes hold |
| Move onto an address that makes the folder refuse `node retire` | A retirement is not checked for clashes |

## When to move

The relay's own evidence decides that it is burned: complaints that came through other relays by the same kind of carrier,
from a network that it no longer hears. An outage raises none. What remains is a machine that is cut off from the country at
every address, which would spend a spare a minute. So an address that no client reached is left after 30 minutes, then
2 hours, then 8: four moves in a day of that. A relay that is burned wherever it goes makes 48 a day, and 12 at once.

Five faults kept a relay from moving, or moved it for nothing. Each showed only with real clients, and none in a model of the evidence:

| Seen | Cause |
|---|---|
| A lone client's burn was missed in 4 runs of 6 | Its complaint came 2.3 s after the burn, and was refuted by its own last packet |
| 2 moves of 8 took 29 s, the others 3.5 s | The relay also waited for the other kind of carrier to fall silent, which takes an idle one 35 s |
| No move at all, once carriers were validated by filler | The relay counted a pong as long as its ping, so it saw no carrier outlive an allowance |
| After my fix for that, 13 of 50 freezing relays moved in a surge | Filler still on its way counted as delivered. It now counts once the carrier is heard after it |
| A relay that had just moved called its new address blocked, got no clients, and moved again | Exits that had not heard of the move passed on complaints of the old address. A vote now names its address |

My first siege burned the relays with most carriers. Those were often the ones that freeze, whose dead carriers linger, and
they rightly did not move. It now goes by traffic.

## What it gains

    larchway lab swarm siege --sessions 600 --relays 50 --exits 2 --exit-cores 2 --traffic 0.1 --fetch-gap 5s \
        --ramp 20s --settle 60s --quiet 20s --profile hostile,burn-every=0,penalty=2m --seed 21

Thirty minutes, one run each, on virtual machines of 4 cores. Visitors come and go, and all have links from before the siege.

| | Fetches failed, of 33,135 | p99 by thirds, ms | Sessions expired | Streams broken |
|---|---|---|---|---|
| No spares (`--addresses 0`) | 16,440 | 266, failed, failed | 113 | 58 |
| Moving | 51 | 305, 395, 365 | 0 | 0 |
| Moving, and `--mirror` | 32 | 253, 266, 253 | 1 | 1 |

The largest run had 3,000 sessions and 100 relays at `--traffic 0.2`, with a mirror, on four machines of 8 cores:

| Goal | Measured |
|---|---|
| A burned relay serves again within 30 s | 86 of 90 had a client by then, the median after 9.3 s |
| No session lost | 1 of 6,068 expired, and reset its one stream |
| The last third's p99 within 1.2 times the first's | 376 ms against 362 |
| (none set) | 140 of 159,791 fetches failed, all after the first third |

In the three runs with spares all 180 burned relays moved, and no other did. Within a run the slowest move took at most 2.2 s longer than the
quickest; in shorter runs that timed them, moves took 3.5 to 5.5 s. The rest of the wait is for a client that wants a carrier and picks an untried
address. Among 600 sessions the median was 24 s in one run and 64 s in the other.

The checker failed these runs. Each expiry that it could judge came too early (see the last paragraph). In the largest, 47 clients were
counted seven connections in a minute, in the example that it printed during the opening surge, with the middlebox's timers up to 308 ms late.
Lateness may explain that, but it was not shown.

## Informers

600 sessions, 300 relays with 8 spares each and a mirror, for 12 minutes; one run each. Informers are never cut off, and at each
round the censor burns every address that they know.

| Informers | Addresses burned | Moves | Fetches failed | p99 by thirds, ms | Sessions expired |
|---|---|---|---|---|---|
| 10 | 470 | 371 | 17 of 13,212 | 282, 288, 384 | 3 |
| 100 | 414 | 114 | 12,850 of 13,212 | all failed | 498 |

**A hundred informers end the service.** They know nearly every relay, so the first round burns the fleet. A relay learns that it is burned
only through other relays, and to the few that are left this looks like an outage. The 114 moves were burned again at the next round, and
after four minutes no fetch succeeded. Moving faster would only spend the spares sooner. What helps is to keep informers from most
relays, by pools for accounts that have earned trust, and nothing here does that by itself.

Ten informers know a third of the relays, and the rest carry the service. Seventeen relays had lost their last address by the end.
The sessions that expired showed a fault of the client's: left idle with one carrier and few dials, it fell silent for minutes.
One cause has been fixed since. In 400 s with 100 informers, 3 sessions still expired too early, where 13 had in the longer run.

# A mirror holds one sealed file for each account, and learns nothing from its changes

**The problem.** Moves reach a client through the tunnel. One that was away while its relays moved, or whose link is old,
has no tunnel. It needs its list from a place that the censor will not block and that nobody need trust, for one dial and
under 16 KB.

| Option | Against |
|---|---|
| One file with every relay, each under its own key | 100 KB for 400 relays |
| A file for each relay | The mirror sees which relays a client has; a revoked account follows them for ever |
| A file for each account, written by the operator's computer | The authority would be online |
| The same, written by exits for the accounts that they have met | Misses the newcomer with an old link, who needs it most |
| **The same, with accounts enrolled by signed records** | 12 bytes an account at every exit, only in a network with a mirror |

**Rewriting everything.** If only changed files were written, the mirror would see which pseudonyms share a relay, and which
stop changing. Every round writes all files with new nonces, and a revoked account gets an empty list of the same size.

| `BenchmarkRound`, 400 relays, one core, three runs | Files a second |
|---|---|
| Write and rename | 3,500 to 3,760 |
| Overwrite in place | 19,900 to 20,400 |

At that rate 1.5 million accounts take 75 s and 6 GB a round, and the writer then rests five minutes; that size was not run. Copying
6 GB to the mirror is the real limit, and `mirror-every` is for that. A list a few minutes old still holds most relays.

**Forging and rolling back.** Records carry the authority's signature or a delegation, so not even the writing exit can forge
one. Revisions stop an old entry from replacing a new one, but an old file could still bring back a retired relay that the
client had forgotten. So a file is dated by the authority's latest revision, and the client keeps the highest that it has seen.

**No look-up.** A name costs a second dial and tells the censor's resolver, so the invite has the server's address.

**Keys.** Deriving file keys from the roster's key would have let any exit, even a retired one, follow every relay for ever. Only
an exit with `mirror-dir` gets the mirrors' key. If that one is seized the same is true of it, and the key cannot be changed.

**When to ask.** After three dials that bring no carrier, and then once a minute. At first an answered TCP handshake set that count
back, and a censor that lets TCP connect put the fetch off to 75 s after the burn; it is now 10 s. A client that has spent its other dials may still wait for the gate before it can use the list. The fetch took 7.3 KB on the
wire, with a certificate of about 1 KB, so a public chain fits too.

## What it gains

A newcomer whose only relay is gone is online after 16 s, and without a mirror never. In a 30-minute siege of 600 sessions whose links were
all older than the siege ([the command](relays-that-move.md#what-it-gains); one run each):

| | Fetches failed, of 33,135 | Longest stall |
|---|---|---|
| Moving alone | 51 | 207 s |
| With a mirror | 32 | 65 s |

That is less than I expected. Relays that freeze are never burned, and one of them can carry a list before it does. The mirror
matters where a link has no relay left at all. Against informers who burn every new address it cannot help, since it only says where those are.

**Modes** (`mirror-unreadable-under-unit`, by an independent tester of the operator's tools, a model). The unit's umask made the files private, so a copy that kept
their modes got 403 from nginx. The writer now sets the modes itself, for one more system call a file. A `mirror-dir` that exists keeps its own. Test: `TestTheFilesArePublicUnderTheUnitsUmask`.

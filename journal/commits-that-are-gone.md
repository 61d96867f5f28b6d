# Commits that are gone

The work between releases 0.3 (f667ee8) and 0.4 (66f486e9) begins with one commit, 8c0759b0, which holds what had been many. Those earlier commits are not in this repository, under their hashes or their subjects.
Entries that were written then still name 43 of them by hash, and one by its subject.

We checked every hash in the journal, the manual and the source's comments against main's history. All the others that are ours are ancestors of main.

## Designs whose code is lost

Their entries have the descriptions and the figures. None was rebuilt, since new code would not be what was measured.

| Design | Entry | It was |
|---|---|---|
| One of the four carriers is always tls | [A fallback over TCP](a-fallback-over-tcp.md) | ad39a5a7 |
| A rate controller that forecasts the queue | [A forecast of the queue](a-forecast-of-the-queue.md) | 6d561faa |
| The first form of a signature for takeovers. Mandates later did that job | [A proof for takeovers](a-proof-for-takeovers.md) | 34f6c820, 3e2d828e |
| Watching what follows a ping on an idle tls carrier | [A second reading of changed tests](a-second-reading-of-changed-tests.md) | Named by its subject |
| A batching loop for the sockets of the lab's proxy | [A valid run](bugs/a-valid-run.md) | d286e56c |
| Five other policies for cells | [Cells](cells.md) | 78630b5e |
| Variants of the allowance for jitter | [Crowds, jitter and wandering routes](crowds-jitter-and-wandering-routes.md) | c05d4234, 440e0742 |
| A dial that withdraws its verdict of loss | [Handshakes under loss](handshakes-under-loss.md) | c40fade8 |
| Two variants of the search for a name | [Searching for a name](searching-for-a-name.md) | 92c79ded, 784c178a |
| tls paths treated as unordered | [tls beside a neighbour](tls-beside-a-neighbour.md) | 68c10b6f |
| The governor's switches for tuning, and steering by loss | [tls on varying links](tls-on-varying-links.md) | 4e2a67cc, a2b176c8 |
| Candidates for saving a server's CPU | [What a server can still save](what-a-server-can-still-save.md) | 726a918a |

## Builds that were measured

These name a build on which a run was made, or a fix. Each lies between f667ee8 and 8c0759b0, which has all the fixes. Their runs can no longer be repeated on the same code.

12d578e0, 1eb65980, 271f231e, 2fff3204, 334d24c3, 36876089, 494841d1, 4a4cec3d, 502a6694, 598e7825, 6718817b, 7a3e2e5f, 7ed14b14, 82ebc578, 87133920, aaaa25d8, b3366850, c36cea82, c5cd124f, d198bd41, d4fa5d0f, dbacc68f, df2a866c, e18111ff, e6cead3f, ec3e8728, efb94e4c, f2bb1e83.

# When a relay skips holes, and when it gives up

[Skipping](skipping-holes.md) began at a phone's first loss, and ended only if its test failed. So a censor could see it at 0.5% loss, and [three kinds of path](bugs/skipping-took-a-working-link-away.md) lost a working link to it.

## When it is on

The relay decides, since it sees the holes, and clients of 0.5 are then spared too. It counts holes and not lost segments, because a kernel cuts its window once for each. So a fade counts once.

The rule is a sequential test between 0.5% and 3%. A hole adds 70 to the evidence and a segment takes 1 away. Skipping, and the test before it, begin at 350 and end at 0.
By that arithmetic it begins after about 300 segments at 3% loss, 60 at 10% and 25 at 30%. In 200,000 random segments it was never on at 0.5%, and on for over 98% of them at 3%.
Until then the relay only has the kernel undo its cuts, which acknowledges nothing unseen.

That rule alone lost at 30%, where I had expected 25 segments to take a moment. The kernel's window has collapsed by then, and skipping began 2 to 8 s after the request.
So it is also enough if a tenth of the recent segments were lost in either direction, with at least two holes or three resends. A young carrier at 0.5% loss meets that by chance about once in 200, and then skips for a few hundred segments.

These are runs of 15 to 20 s from a phone's start, on a busy machine. Uploads are single runs.

| | 30% loss: fetch p99 in s, for each run | Upload at 10%, Mbit/s | At 3% | At 0.5% | 0.5%: stretches with a hole acknowledged |
|---|---|---|---|---|---|
| Before | 0.6, 0.7, 0.8, 1.2, 1.3, 1.4, 1.5, 1.5, 1.8, 2.6 | 3.77 | 3.99 | 4.28 | 7 of 11 |
| The sequential test alone | 1.0, 1.3, 1.5, 3.1, 3.3, 3.9, 5.5 | 3.49 | 3.96 | 4.01 | 0 of 14 |
| With the rule for heavy loss | 0.6, 0.9, 0.9, 1.1, 1.2, 1.7, 2.2, 2.5, 2.6 | | | | No test or skipping began in three runs |

A carrier whose sibling already skips starts with 350, but only once. Otherwise two carriers would keep vouching for each other after the loss had ended.

## When it gives up

| Option | Verdict |
|---|---|
| Every death of a skipping carrier is a strike | Not built. One outage, or a NAT's restart, kills all four carriers, and would slow a phone on just the links that need skipping. Nor is a carrier that we close ourselves a strike |
| Deaths within a few seconds count as one | Not built. A box cuts a busy phone's carriers within seconds too, and they come back only six a minute |
| Three young deaths, of which one had asked after another had died | Chosen. One outage never meets it, and a box meets it at the first replacement |
| Every going back is a strike | Chosen, with four needed in about a minute, since lost acknowledgements cause some too |
| Going back counts more if the peer has echoed no timestamp since the first skipped hole | Chosen: two in a row refuse the path. Loss alone rarely strikes the very first hole twice |

Carriers that were dialled under suspicion never ask. So when it lapses only new carriers try again, and the old ones go on carrying.

## What is left

A box that passes the test holds a thin flow up for one of the kernel's timeouts at each hole, if no second hole follows in that time. The relay cannot tell that from a lost acknowledgement.

# Fetches beside their floors

## The problem

On `field` every user has another link, and the slowest fetches are on the slowest links. A p99 alone does not say how much of the wait we could remove.
A swarm also has only a few hundred users who browse, so its p99 depends on which links they drew: samples of 300 users gave 1.2 to 2.5 s.

## Choices

| Question | Choice | What else was considered |
|---|---|---|
| One world, or one for each user? | One each, so a seed repeats one user with a trace. 3,000 take seven minutes of one core | A shared world has the fleet's advice, but runs on one core, and one user cannot be replayed |
| Do relays freeze? | Not by default, since a lone client gets no advice | With freezing, p99 is 2.5 s and not 1.7, and 3.5 s for newcomers. `--profile` still gives that |
| What is the floor? | Package `floor`, as for `people` | A prototype summed four flights by a formula, over a sampled queue. It gave 1,008 ms at p99 and 2,165 at p99.9, against 1,031 and 2,222 here |
| When are requests drawn? | Before the client starts, from a source of their own | Drawn from the world's, they would differ between builds |
| A fetch that beats its floor? | Counts as zero over it | The floor draws its own losses, and its neighbour has another history. In 100 users, 2.1% of fetches beat it, and 0.6% by over 50 ms |

The first figures are in [the manual](figures-of-earlier-builds.md#fetches-beside-their-floors). The prototype, with the fourth release and other seeds, had a p99 of 1,826 ms where this has 1,727.

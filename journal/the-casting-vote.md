# Which half of the exits may give out names

**The problem.** The accounts service goes on with exactly half of the exits, since most networks have two. Two databases can then each have a half. Extensions were made to merge, but a name, a fold of additions and a list of keys do not.
A tester showed all three on real processes; see [the bug](bugs/half-passed-for-a-quorum.md).

| Option | Verdict |
|---|---|
| Every change needs more than half | Not built. A network of two exits could renew nothing while one is down. |
| A half may give out names if it has the first exit | Not built. It is ten lines, but every network of two exits would sell nothing while its first is down, though few have a second database. It also fails the keys: a batch that both exits have leased may be stored at the second alone. |
| A half may if it has seen no rival lately | Not built. A long cut looks the same as no rival. |
| **One database has a casting vote, which is a cell in the log** | Built. |

## The rule

`service/quorum.go` has it as pure functions of how many exits have answered. Its tests go through every pair of subsets of up to five exits.

- A change that commutes needs half.
- A fold needs a lease from more than half, for this very batch. Each of those exits has been read by then. So does a purge of expired accounts, which would revoke for good one that the other half has renewed.
- With an odd number of exits, half is more than half, and nothing else is needed.
- With an even number, only the database with the vote gives out names. It takes the vote under a lease from more than half, and has it once more than half have stored its claim. Every half then holds the claim, so the last holder learns of it with its next lease.
  The new holder has read an exit of every half, so it has all that the last one confirmed.

An instance takes the vote when it has caught up, which needs more than half anyway, and again with any change that finds it elsewhere.
The first version asked for the claim on more than half of the disks. A service that started while one of two exits had a full disk then sold nothing. An exit that obeys the claim now counts, since it catches up after a restart as one with an old disk does.

Our first thought was that more than half may always sell, with the vote only for ties. That is wrong. The batch may then be stored at one half alone and get 503, the holder sells the name at the other half, and the repeat finds its own account and gets 200.
For the same reason a repeat of a sale needs the vote too.

The holder is also the one writer of an account's lists of keys. Any other database puts each key in one of 256 fields, by the key's hash. Two databases that both lack the vote therefore lose a key only if they change one account in one cut and the slots collide.
A field for every key was the other choice. No cell can be deleted, so that would grow every row for good.

## A second disk

A lease and a store now wait for more than half, unless the rest have been failing. Before, the first of two exits was enough if no rival had been seen for 30 s, and that shortcut is gone.
A change that is made while half of the exits are down is still on that half and the database alone. Nothing else is there to hold it.

## Costs

- With two databases and just half of the exits, the one without the vote sells nothing. If the holder is dead too, nobody does until an exit returns or is retired.
- Nobody has the vote while the number of exits is odd. If an exit is added or retired so that just half answer, even a lone database sells nothing until more do. A vote from before would not be safe, since with an odd number any database may sell, at exits that the holder's half then lacks.
- A purge waits while half of the exits are down, even with one database, since a command can renew an account at a single exit.
- With two exits, a change waits for the slower. On a busy machine, with one exit near and one 100 ms away, the median change took 216 and 221 ms in two runs, where it had taken 136 and 109. With both near it took 4 to 7 ms, and had taken 6 to 12.
- When one goes silent, the first change waits up to 3 s for it, as it did before only for the first exit.
- Two databases that change accounts in turn pass the vote each time, which is one more commit and one more call to the exits.
- An instance of release 0.5 knows of no vote. The rule holds once all are upgraded.

# What the cells missed

**The problem.** [Cells](cells.md) had met only their designer's censors, and the service's handling of faults had run only on a virtual clock. I tested both afresh.

## Faults on real processes

The fleet had three exits, four relays with four addresses each for cells, a mirror and 14 clients, behind the lab's middlebox. The service ran on the folder, on a delegated key, and on that with PostgreSQL. Each fault ran once before its fix.
Killing an exit, pausing the service for a minute, and giving it an old or an empty folder cost no address and no fetch. A blackout of 160 s cost two addresses. One relay dead for 140 s, and two wiped, cost eight. A client of the third release went on working.

| Fault | What happened | Fix |
|---|---|---|
| A relay is upgraded | Every carrier at its cells' addresses was closed | Each address hands its carriers over as the relay's own does. Its frames are wrapped in a kind that older releases skip |
| Every open flow is frozen once | Five of 16 addresses were judged burned. A client calls an address unreachable when a proven carrier falls silent, with no new dial | Members alone convict only once others have had 75 s to try, or they have been told to dial again, or burns are going on. A second run, with no blackout before it, lost none |
| Every address is burned while the service is stopped, paused or cut off | On the virtual clock, nobody was served again in any of six variants. After a restart nobody counted as missing, and after a pause the missing were too old to be sent to a scout | The service stores who is online. After any gap in its sight of an exit, those who do not turn up count as missing |
| Every address is burned, and no relay has room | No scout could be opened | The smallest cell gives its address up |
| Three of four relays are dead, or set to `cell-addresses 0` | The service took itself for cut off, and called all accounts served | It believes the loss if most exits answer. I also had such a relay say that it had stopped, and took that back: the setting withdraws the key that seals its word |

I weighed counting every account that is no longer seen as missing, which needs no notion of a gap. An office whose users all quit at five would then pay for scouts each night.

## Sessions that expire

In a siege of 240 sessions and 12 informers, two sessions expired. After a burn of every address, 6 of 14 did, and 4 of 14 across a restart of the service. I traced one from the siege and one from the burn, and both had one cause.
From about its 220th second a client saves its dials for [the last call](bugs/the-last-call.md), which never went to a mirror. So one list was 150 s old when it was renewed, and the other 165 s, and the last call went to blocked addresses.
Each client then asked the mirror, got an address that worked, and was told that its session had expired.

A client whose mirror has answered in this outage now asks it again five seconds before the last call. That takes one of the call's six places, but only where the link is known to have been up.
I did not drop the saving altogether, since relays that are merely down can return in the last second.

| Sessions that expired, in one run each | Before | With that, and the fix for cut flows | And scouts do not end the search |
|---|---|---|---|
| The siege, of 240 | 2 | 0 | |
| Every address is burned, of 14 | 6 | 0 | |
| The same across a restart of the service and the exits | 4 | 6 | 0 |

Both sieges were short of CPU, so the lab calls them not valid, and the second also had a new rate controller. In the last row the few who reached a scout were over a tenth of all users, which ended the search.
They then had to check the addresses one by one. Now they are not counted, and the silent addresses are given up together. The last clients still came back only in their last call.

`P2.restarts` wants a new session soon after an expiry, and cannot know that every address of the client is still blocked. So it breaks whenever a client stays cut off. It held in my sieges, and so did `carriers.kept`, whose earlier failure I could not reproduce.
One possible cause is still there: a relay that moves its own address drops its cells' carriers.

## Censors

The simulation was kind in two ways. Its runs ended before any new account could become a senior, and informers were never asked to try an address. They now are, with one honest account in five online. That took `patient` from 99.5% to 99.2%, and `hoard` from 96.8% to 96.5%.
It still knows of every burn by the next round, even in a cell whose members are all offline. One round a day is not kind: with twelve, 98% and not 86% are served on day 7, at an eighth of the size.

Of my four censors, three did little harm; [the manual](figures-of-earlier-builds.md#cells) has their figures. The fourth, `veteran`, enrols 100 accounts a day and lets each sleep for 130 days. These are the shares served in days 161 to 240, at an eighth of the size.

| Design | `veteran`: all; older | `sleep`, enrolling: all; older |
|---|---|---|
| A junior becomes a senior after 120 probations | 75.1; 75.4 | 82.9; 98.2 |
| **It rises by one class then, and whenever its age doubles, and is never a senior** | 93.7; 99.0 | 82.3; 99.5 |

A censor must now sleep for about half its victims' age. The "older" of the simulation were all there from the start, so accounts that came shortly before an attack would fare as newcomers do.

The bound for 99% is 6.6 tests for each informer. A hundred new ones a day so need 660 addresses a day, and 400 cannot do. With three times the addresses, held and daily, 99.0% are served against `veteran`, 97.5% against a censor that enrols and blocks at once,
and 94.9% against one that enrols and sleeps. Six times give 99.8%, 98.8% and 98.0%. The last two leave most of that budget unspent, and I did not find out why.

# Streams waited 17 s because both ways round a partition froze

**Found by** a developer, a model, in sweeps of new seeds: `lab sim failover --seed 730000213`, and 910069, where they waited 22 s.

**How it showed.** A client's primary was cut off from most relays. The client spent its last two dials on relays that still reached it, and the censor froze both. It then waited nine seconds more before it failed over.

**Cause.** Each detour brought a few packets from the primary, which ended the silence. The next silence gave the partition its whole 8 s again. The client also counted on a detour that it had seen freeze, or had no dial for.

**Fix.** The client remembers for how long each carrier's relay has been cut off, across silences. Once all have been for 8 s, and no lasting detour can be dialled in time, it fails over after 3.5 s of silence.

**What failed.** We first did so only if there was no detour at all. A frozen carrier's relay counts as one again as soon as that carrier is judged, so nothing changed.

**Cost.** In such a partition, a pause of the last detour resets streams after 3.5 s, and no longer after 8 s.

**Test.** `TestStreamsSoonMoveThoughEveryDetourFreezes`. Both of its seeds were seen to fail without the fix.

# Relays were stranded when their only exit was replaced quickly

**Found by** an independent tester of the operator's tools, a model: `replacing-exits-strands-relays`.

A script added an exit, waited until it was `ok`, retired the old one and stopped it. Five relays of six were left knowing only the old one.

A relay calls every 2 s, and a retired exit stays for 4 s so that all of them hear of the others. SIGTERM cut that short, and `node retire` had already reported success.

The command now waits those 4 s too, as `node set` does after it moves an exit. It does not wait if the exit is down or seized, or if no relay runs.

**Cost.** Retiring a running exit takes 4 s and one survey longer.

**Test.** `TestAnExitCanBeStoppedAsSoonAsItIsRetired`, which fails without the fix.

# A retired server that came back served revoked accounts

**Found by** an independent tester of the operator's tools, a model: `retired-server-returns-serves-revoked`.

A server with two exits and a relay was down while its nodes were retired and an account was revoked. When it booted again, it served that account with no end, and `fleet status` showed nothing.

A node hears of its retirement when it calls an exit's control port, and the exits' firewall had shut retired nodes out of that port. The two old exits then vouched for each other.

The control port now stays open to a retired exit's addresses. It tells such a caller only that it is retired, as it always did without the firewall.

| Option | Outcome |
|---|---|
| The exits call retired nodes | That would show every later exit's address to whoever has the old machine. |
| Admit retired relays too | A relay can serve nobody without an exit, and retired relays would in time fill the filter. |
| **Admit retired exits, unless they were seized** | Chosen. A seized one would not obey. |

**Cost.** Whoever later has a retired exit's address can see the control ports, until `node retire --seized`. A retired relay that was down keeps running, and serves nobody.

**Test.** `TestARetiredExitCanStillCallToHearOfIt`, which fails without the fix.

# A dead relay hid the others at its CDN address

**Found by** an independent tester of the record of requests, a model: `shared-cdn-address-one-relay` and `cells-two-carriers-one-relay`.

A client knew a relay only by its address. Of three relays behind one CDN address it asked for the first alone, and its session expired when that died.
With cells the same mistake went the other way, and it held two carriers through one relay while another was unused.

Carriers, demerits and the record now go by a `ways.Place`, which is an address and a CDN host. A silence or a freeze still counts against the whole address, since a censor does not see the host.
The fleet's advice is by address, so a usable relay now speaks for the address that it shares. A further address of a relay in use ranks behind the unused relays.

**What is left.** With under four usable relays, a client still holds carriers to two addresses of one. We weighed closing one of them, and did not try it. If the cell's goes, nobody shows that it works.
If the relay's own goes, all the users of a small network leave that address together, and nobody can report its burn. `TestNoTwoCarriersShareARelay` is expected to fail.

**Cost.** The client's record gains an optional `host`. Entries without it hold for the whole address, as before.

**Tests.** `TestRelaysThatShareAnAddressEachGetACarrier`, `TestADeadRelayDoesNotHideTheOthersAtItsAddress`, `TestAnUnusedRelayComesBeforeACellOfOneInUse`.

A tester of the fix, a model, found that new clients then sent three dials in a row to a CDN whose hellos were dropped (`cut-cdn-uses-up-dials`). An address now gets no second dial while one is unfinished (`TestAnAddressGetsNoSecondDialWhileOneIsUnfinished`).

A developer, a model, saw in reading that this rule also held back a session's last dials, which overlap by design, if all its relays were behind one address.
The rule now spares those, and the dials that an outage is promised (`TestTheLastCallDoesNotWaitForADialToTheSameAddress`).

## An attempt at one carrier for each relay

We had the client dial no spare to a relay that it already uses. `TestNoTwoCarriersShareARelay` then passed, but `TestAnIdleClientReportsABlockedCell` failed in 20 runs of 20:
a client that holds a relay's own address never tries its cell there, so nobody reports that cell's burn. It was not kept.

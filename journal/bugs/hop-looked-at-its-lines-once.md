# A hop looked at its lines only when it started

**Found by** an independent tester, a model (`hop-deaf-after-line-redials`). The second row was a limit in the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the users' line had redialled, the hop refused every connection, and its status said `connected` | The kernel binds a listener to an interface's index, and the new interface had another | The hop looks twice a second, and opens its ports again. The status warns while it cannot | `TestAHopFollowsItsUsersLineToANewInterface` |
| A route that came later, as a redial's default route does, had the kernel answer gates by the domestic line | The routes were checked only at the start | They are checked at each dial, which is refused while they are wrong. The status and the log say so | `TestAHopDialsNoGateWhileALaterRouteWouldGiveItAway`, `TestEachDialChecksTheRoutes` |

The first test later failed once in CI. Its line went away after the hop had opened one port and before it had opened the other, and the hop ended with "no such device".
A hop now takes that for any other redial, and opens its ports when the line is back (`TestALineThatGoesAwayAtTheStartEndsNoHop`).

Binding the same listener to the new interface needs `CAP_NET_RAW`, so the ports are opened again instead.

The hop does not stop when the routes go wrong, since it is for closed sockets that the kernel answers, and stopping would close them all. A carrier that ends while the routes are wrong can still be answered for.
Only a firewall rule or a route of the hop's own could prevent that, and the hop runs without the right to make either.

**Cost.** While its routes are wrong, a hop cannot replace a carrier.

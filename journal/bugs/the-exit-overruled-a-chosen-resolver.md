# The exit overruled the resolver that the user had chosen

**Found by** an independent tester, a model (`tun-chosen-resolver-overruled`). Release 0.5 does not have it.

**How it showed.** Under `--tun --dns IP`, that resolver gave a web site two addresses. A program that connected to one of them reached another server, or none. The exit's resolver was told the name.

**Cause.** The fix for [a site's second address](../a-sites-second-address.md) dialled by name whichever resolver had given the addresses. The exit's may know other addresses, or none.

**Fix.** Every address is dialled as it is, after the empty connection that other ports already got. At first the exit's own answers were still dialled by name, but then a request to a site's second address reached its first (`tun-pinned-address-moves`).

**Cost.** The first web connection to such an address waits one more round trip.

**Tests.** `TestASiteIsReachedAtTheAddressesThatAnotherResolverGave` and `TestAWebRequestReachesTheAddressThatItsProgramChose`.

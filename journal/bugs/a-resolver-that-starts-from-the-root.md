# Under `--tun`, a recursive resolver finds nothing

**Found by** an independent tester of the clients, a model: `tun-recursive-resolver-finds-nothing`. **It is open.**

**How it showed.** Once unbound had started under `--tun`, every look-up failed.

**Cause.** It first asks for the root's servers, and the client refuses that question.

**An attempt, undone.** The client named one, and the tester's case passed. But that server's address was then a stand-in. After the client had stopped, unbound went on sending its queries to it in the clear for about 15 s,
which marks a user (`tun-stop-leaves-resolver-a-stand-in-root`, by a tester of the fix, a model). To give that name its real address was not built. It would not help a resolver that validates DNSSEC, as unbound usually does.

**A leak that the attempt showed, and which is fixed.** It needs only a forwarder that knows its upstream by name. The upstream then has a stand-in, and the client sent its own query for a direct name to that address outside the tunnel.
It now refuses to. Such names are still not found.

**Tests.** `TestAnUpstreamThatIsAStandInIsNotAskedOutside` was seen to fail without that fix. `TestARecursiveResolverIsToldOfARootServer` and `TestADirectNameIsFoundThoughTheUpstreamIsKnownByName` are expected to fail.

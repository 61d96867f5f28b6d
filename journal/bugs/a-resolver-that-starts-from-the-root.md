# Under `--tun`, a recursive resolver found nothing

**Found by** an independent tester of the clients, a model: `tun-recursive-resolver-finds-nothing`.

**How it showed.** Once unbound had started under `--tun`, every look-up failed.

**Cause.** It first asks for the root's servers, and the client refused that question.

**Fix.** The client names one. It answers the queries for that server as it does all others.

Trying that with a direct name showed a leak, which needs only a forwarder that knows its upstream by name. The upstream then has a stand-in, and the client sent its own query to that address outside the tunnel, which marks a user. It now refuses to.

**Still open.** Behind such a resolver no direct name is found, since there is no upstream to ask (`TestADirectNameIsFoundThoughTheUpstreamIsKnownByName`). One that validates DNSSEC refuses all stand-ins.

**Tests.** `TestARecursiveResolverIsToldOfARootServer` and `TestAnUpstreamThatIsAStandInIsNotAskedOutside` were seen to fail without their fixes.

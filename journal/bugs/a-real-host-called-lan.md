# A real host such as `nas.lan.corp.example` was not found

**Found by** an independent tester of the clients, a model: `tun-local-label-host-not-found`. **It is open.**

**How it showed.** With `--tun` and the search domain `corp.example`, that name got NXDOMAIN, although the proxy port reached it.

**Cause.** It was always taken for a search for `nas.lan`, which is denied.

**An attempt that failed.** We asked the exit whether the name exists. That told its resolver of every local name that was searched for, so `tun-search-domain` failed, and it did not help beside a wildcard.

**A second attempt, undone.** A resolver that tries a name alone first asks for `nas.lan` before it searches, so we took the machine's own tunnelled query as it stood if nobody had.
A tester of that fix, a model, showed that a dnsmasq with `local=/lan/` answers the first try itself. A program that wanted `nas.lan` then reached a wildcard's host (`tun-local-name-searched-behind-forwarder`), which is worse than no answer.

Behind such a forwarder, the search and the real host are the same query. A rule such as `--tunnel lan.corp.example` tells them apart.

**Tests.** `TestARealHostThatBeginsWithALocalNameExists` is expected to fail. `TestASearchForALocalNameIsDeniedThoughItsFirstTryWasNotSeen` failed with the second attempt.

# A real host such as `nas.lan.corp.example` was not found

**Found by** an independent tester of the clients, a model: `tun-local-label-host-not-found`. **It is fixed in part.**

**How it showed.** With `--tun` and the search domain `corp.example`, that name got NXDOMAIN, although the proxy port reached it.

**Cause.** It was always taken for a search for `nas.lan`, which is denied.

**An attempt that failed.** We asked the exit whether the name exists. That told its resolver of every local name that was searched for, so `tun-search-domain` failed, and it did not help beside a wildcard.

**Fix.** A resolver that tries a name alone first has asked for `nas.lan` before it searches. If nobody has, and the name is tunnelled, the machine's own query is taken as it stands.

**Cost.** A guest with `ndots:5` that asks through a forwarder on the machine looks like the machine. Its search for a local name now reaches the exit's resolver, through the tunnel, and would find a wildcard.

**Still open.** A guest may search first, and a direct look-up would show the provider any name that a page makes up. Both are still denied, unless a rule names `lan.corp.example`
(`TestARealHostThatBeginsWithALocalNameExistsForGuestsAndDirectly`).

**Test.** `TestARealHostThatBeginsWithALocalNameExists` failed without the fix.

# A name under a second search domain is not found

**Found by** an independent tester of `--tun`, a model. **It is open.**

**How it shows.** With `search a.example b.example` and no `--dns`, `wiki` gets the stand-in of `wiki.a.example`. If only `wiki.b.example` exists, the connection is reset
as `no_such_host`.

**Cause.** A resolver moves down its list when it hears "no such name". The client gives every name a stand-in at once, and the exit looks it up only at the connection.

| Option | Why not |
|---|---|
| Ask the exit whether the name exists | Right, but the wire has no look-up. A stream opened only to find out would reach the destination twice. |
| Ask the network's resolver | The name would leave in the clear. |
| After `no_such_host`, try the next domain | `wiki.a.example`, asked for in full, would then reach another host. |

`--dns` gives real answers, and with them the whole list works.

**Test.** `TestANameIsFoundUnderItsSecondSearchDomain`. Its case with stand-ins is expected to fail.

# A tunnelled name left in the clear under a search domain

**Found by** an independent tester of the clients, a model: `tun-outage-leaks-name-by-search-domain`, `tun-guest-ndots-escapes-tunnel-rule`.

**How it showed.** With `search lan` and `--direct lan`, a look-up of `secret.example` timed out in an outage. glibc went on to `secret.example.lan`, which is direct, so the
router was asked for it. A container with `ndots:5` did the same with no outage, under `--tunnel-only`.

**Cause.** The longer name was denied only after a denial of the shorter, or if the machine's own `ndots` put the list first.

**Fix.** A name that would go direct does not exist if it can be read as a domain after a name of two labels or more that must not. The order of tries plays no part.

| The domain | The name before it |
|---|---|
| is on the machine's search list | has a tunnel or block rule, or ends in a top-level domain, or was asked for in the last five minutes |
| is any other, but not a public suffix | has such a rule of two labels or more, or was asked for in the last five minutes |

**Cost.** With `search corp.example` and `--direct corp.example`, a real `api.dev.corp.example` is not found, since `api.dev` could be a site. A rule that names more than the search
domain, such as `--direct dev.corp.example`, brings it back. The program now holds the list of public suffixes.

**Open.** A guest may have a search domain that the machine lacks, and try it first. If a direct rule covers it, a name with no rule still leaves. Its query for `secret.live.guest.ir`
is the same as one for a real `api.live.bank.ir`, and nothing comes before either.

| Lost | Why |
|---|---|
| Remember only the names that were passed to a resolver | It misses `ndots`, a cache's denial, and a first try that met a restart. |
| Tell guests from the machine by their hop limit | A forwarder on the machine asks for them, and any program can set `RES_OPTIONS`. |
| Deny every direct name with a top-level domain inside it | `live`, `cloud`, `app` and `music` are such domains, so many real direct sites would fail. |

**Tests.** `TestAnUnansweredNameDoesNotGoDirectUnderASearchDomain`, `TestATunnelledNameDoesNotGoDirectWhenTheListIsSearchedFirst`.
`TestAGuestsOwnSearchDomainRevealsNoName` is expected to fail.

# A name under a second search domain is not found

[One resolver](../one-resolver.md) replaces part of this entry, and ends most of what it leaves open.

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

**Fix.** A name that would go direct does not exist if it reads as a domain after a name of two labels or more that must not. A name is *unanswered* for five minutes
after it was passed to a resolver, or until that says whether it has an address.

| The domain | The name before it |
|---|---|
| is on the machine's search list | is unanswered, has a tunnel or block rule, or ends in `com`, `org`, `example` or a public suffix such as `co.za` |
| is private, such as `lan` | is unanswered, or has such a rule of two labels or more |
| is any other, but not a top-level domain alone | is unanswered |

What a resolver tries next, the denied name with a search domain after it, is denied too.

**The first fix was too wide.** It counted every top-level domain, every name lately asked for, and a rule before any domain. Another tester of `--tun`, a model, found that it lost
`db.prod.corp.example`, `db.staging` and `shop.com.np`, and that glibc's next try could reach a wildcard's host (`tun-search-domain-hosts-lost-or-wrong`,
`tun-direct-name-denied-after-its-prefix`).

**Cost.** With `search corp.example` and `--direct corp.example`, a real `www.org.corp.example` is not found. A rule that names more than the search
domain, such as `--direct org.corp.example`, brings it back. The program now holds the list of public suffixes.

**Open.** A guest that tries its search domain first can still reveal a name. Its query for `secret.live.corp.example` has the form of one for a real `db.prod.corp.example`, and
`secret.com.guest.net`, under a direct domain that the machine lacks, that of a real `shop.com.cdn.net`. Nothing comes before either.

| Lost | Why |
|---|---|
| Go by unanswered names alone | It misses `ndots`, and a first try that met a restart. |
| Tell guests from the machine by their hop limit | A forwarder on the machine asks for them, and any program can set `RES_OPTIONS`. |
| Deny every direct name with a top-level domain inside it | `live`, `cloud`, `app` and `music` are such domains, so many real direct sites would fail. |

**Tests.** `TestAnUnansweredNameDoesNotGoDirectUnderASearchDomain`, `TestATunnelledNameDoesNotGoDirectWhenTheListIsSearchedFirst`,
`TestHostsTwoLabelsUnderTheSearchDomainExist`, `TestADeniedNameLeadsToNoOtherHost`, `TestADirectNameMayBeginWithATunnelledOne`.
`TestAGuestsOwnSearchDomainRevealsNoName` is expected to fail.

## A denial led a guest to its next search domain

**Found by** a reviewer, a model (`tun-denial-leads-guest-to-a-direct-domain`). A guest with `ndots:5` went on from a denied spelling to its next search domain. If that was public, direct and not
on the machine's list, the name left, where a stand-in would have ended the search. A resolver's "no such name" led there too.

**Fix.** For 2 s after a name is denied, or a resolver gives it no address, its beginnings are remembered. Any domain that follows one of them then counts as on the machine's list, unless it is a
public top-level domain alone. A name that is itself such a beginning is what the resolver was searching for, and exists.

With `--tunnel-only`, no guess is needed. A name with no rule that begins with a tunnelled one, as `secret.com.guest.net` does, goes through the tunnel. That hides a search and still reaches a real host.

**Cost.** A real, direct `shop.com.cdn.ir` is not found within 2 s of a failure of `shop.com`, or 5 s if it is asked for all the while. With `--tun --tunnel-only --tunnel shop.com`, `shop.com.cdn.net` is tunnelled unless a rule names it.

**Tests.** `TestADenialLeadsToNoDirectDomain`, `TestAResolversFailureLeadsToNoDirectDomain`, `TestASearchEndsAtTheNameItself`, `TestATunnelRuleHoldsUnderAnySearchDomain`.

A reviewer, a model, found that each such denial renewed its own cause, so a program that retried every second was denied for good (`tun-retries-keep-direct-name-denied`). Such denials now end
5 s after the last failure that had another cause. Test: `TestRetriesKeepNoDirectNameDenied`.

**What is left cannot be closed.** With `--direct corp.example`, a guest's first query for `secret.live.corp.example` is, byte for byte and with nothing before it, a query for a real host that the user
told the client to reach directly. To deny it or to tunnel it breaks that rule. The same holds for a later try of a name such as `secret.live`, whose form is that of the short name `db.prod`.

**Tried later: refusing in doubt.** A developer, a model, built two one-line changes. One took every query on a machine with guests for a guest's, which covers a forwarder. The other refused a doubtful name in an outage.
The package's ordinary tests passed with each, but neither was kept, since each moves real hosts into the limit that `TestADirectHostThatLooksLikeASearchNeedsNoExit` shows. With the first, a laptop with an idle container bridge
no longer finds its office's `git.dev.corp.example`. With the second, a guest loses a domestic `api.app.bank.ir` in just the outage that the direct rule is for.

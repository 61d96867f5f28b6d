# The panel is a client of the API, and searches an index in memory

**The problem.** An operator had commands and an API, where every peer has a web panel. It had to work with no build step and no outside host, pay once
for a double click, and search 1.5 million accounts within 200 ms. `html/template` is forbidden, since it makes the linker keep every method.

## Where the pages are made

| Option | Against |
|---|---|
| Pages from the server, with a cookie and a token in each form. Not built | The panel is usually reached at `127.0.0.1` through ssh, and a cookie for that host goes to every other port there. It needs sessions that all instances share, and a second path for each change. |
| **Static files whose scripts call the API with an admin's token** | It needs JavaScript, and so `tsc` and a linter in CI. Each new tab logs in again. A script that got into the page could read the token. |

With no cookie there is nothing for a forged request to ride on. Against the last danger, the page's policy demands Trusted Types and allows no policy for them, so no script can write markup at all.

There is no lock-out after wrong tokens. Behind ssh or a proxy all callers have one address, so it would let anybody shut the operator out, and 130 random bits need none.

The log-in does not use Marzban's call for it. That first asks the exits about revocations, so it fails when they are down, which is when the fleet's view is wanted.

## Paying once

An extension goes through the API to `Apply(change, key)`, so the only question is when the browser draws a new key.

| Option | Against |
|---|---|
| For each click | A repeat after a lost answer pays again. |
| For each showing of the form | So does a reload. |
| Derive it from the request | A second real payment of the same size does nothing. |
| **Keep the whole change in the tab until a clear answer, and lock the form meanwhile** | The operator must press once more before making another extension of that account. |

Suspend and Resume are two buttons, since a double click undoes a toggle. The first layout had the last contact above the buttons. It arrives later, and moved the button from under the browser test's click, so it now comes below them.

## The search

Shops name accounts like `tg_5123456789` and put the customer in the note, so a search must find any part of either.

| Option | With 1.5 million accounts |
|---|---|
| The API's `search`, which opens every row | 5.3 s on SQLite, and 7.8 s on PostgreSQL |
| A range of the table of names. Not built | It finds only beginnings, and no notes. |
| `LIKE`, FTS5 or `pg_trgm`. Not built | Notes are sealed in the database, and would have to be stored in the clear. It takes two mechanisms, and an extension that a shop's role may not be allowed to install. |
| **Every name and note in memory, scanned whole** | See below. The service's live heap was 120 MB. |

The index follows the log, and not the API's calls, so it sees commands and other instances too. Entries have rising numbers within one life of the database, and each changed row is in a later one. A new life reads everything again.
It is built at the start, and not at the first search, so that an operator seldom meets it unfinished.

Each run made 300 searches of six kinds through `/api/users/find`, with the use of 30 accounts from the exits. The first total of each kind was checked against the list of names. Names averaged 17 characters, and there were no notes.
Three exits, two relays, Prometheus, the database and the service shared two cores of a busy machine.

| Database | Median, p99 and worst, ms | The index was whole after, s | Searches before then, ms |
|---|---|---|---|
| SQLite | 58, 89, 181 | 7 | 102 to 218 |
| PostgreSQL 15 | 78, 140, 149 | 9 | 102 to 233, and 2,834 for the first, which came while the service was still filling its database |

In the SQLite run, a search waited 80 ms for the index even while that was being read whole. It no longer does. The scan uses one core, and grows with the notes' length, so long notes on millions of accounts would miss 200 ms.

## One survey for the panel and Prometheus

| Option | Against |
|---|---|
| Scrape each node | Their ports are on loopback, and a relay must not be called from the operator's address. |
| `/metrics` beside the API, with a token | Prometheus would hold a secret that can revoke every account. |
| An exporter of its own, on a monitor's file | One more process to install and admit. |
| **A port of the service with no password, as nodes have** | It is off until the operator gives `--metrics`, and the alerts depend on the service. One rule fires when that is gone. |

The figures are those of `fleet status`, so nodes needed no change. A node's finer metrics, such as unprotected sessions, are not among them.

A real Prometheus 2.42 scraped the service beside those 1.5 million accounts. It ran all 16 of the dashboard's queries, and alerted when the service was stopped, and when a relay was. Grafana was not run.

A delegated key could not read the nodes' names, so every node would have been `exit:4021`. A node's row now repeats its name under the key of details, and a new delegated key has a list for older nodes.

## Tried from the manual

Somebody who had not written it used the panel in Chromium at a width of 320 pixels, on two exits, two relays and a service with a delegated key. Each is one run, and each change was compared with `user show` or `user list`.

| Trial | Outcome |
|---|---|
| Names in Persian, Chinese and Greek, 64 wide letters, and markup in a note | They stayed text, and no view grew wider. |
| 23 searches | **Five that should have found an account did not.** They had Latin digits for Persian ones, Arabic's yeh and kaf, no joiner, a final sigma, and plain letters for full-width ones. Both sides are now folded. `STRASSE` still misses `Straße`. |
| Two tabs submit twice each at once; Enter twice; an extension in a stale tab after a suspension | Each counted once, and the suspension held. |
| Data is added to an account from `user add --quota` | **The panel said "Added 1 GB", and every later month had it too.** It now says so, before and after. |
| An extension while the service is dead; while both exits are paused, and the service then loses its database | The repeat made each once. |
| An extension while both exits are dead | It was not made, and the form kept it. A repeat 4 s after their start was still told to wait. |
| A suspension that gets no clear answer | **Nothing said that it might hold.** It now does. |
| An account on hold is suspended and resumed | It was still on hold. The panel cannot add days to it. |
| The QR code, read from a screenshot by another program | It had the link. |
| Another origin posts, frames the panel, and opens it to read the token; 200 wrong tokens at once | All failed. The 200 took 1.2 s together, so the delay slows no guesser, and only the token's length counts. |
| Four clients behind the middlebox, which burns one relay and freezes UDP to another | After 50 s the panel, `fleet status` and the metrics all had `burned` with its network, and `tls-only`. One survey showed the relay at its spare address and still `burned`, and 3 s later it was `ok`. |
| Prometheus with the shipped files; a key of 10 days, a dead relay, and then no exit | `LarchwayKeyExpires`, `LarchwayNodeDown` and `LarchwayNoExitAnswers` fired. |
| A name is revoked and given out again while its page is open | The extension went to the new account, since the API goes by names. |

[The way through ssh](a-new-home-address.md) has the rest.

# Fair shares

## The problem

One account, limited to one session, kept every exit's table of pending joins full by replaying Hellos. Nobody could connect, health said
ok, and no drop was counted. Most other tables had the same shape: one limit for everybody, and the newcomer loses.

## Three tools

| | For | Rule |
|---|---|---|
| `share.Table` | what can be taken back | The largest holder loses its oldest. |
| `share.Quota` | what cannot | A holder grows only while it has less than is left free. |
| `share.Nested` | holders that a third party vouches for | Groups get equal shares, then the holders in each. |

A fixed limit for each holder was the alternative. It is either too low for a provider's NAT with thousands behind one address, or too high
to matter once a few holders use it. Rules that bite only when the table is full need no such number.

The report names the largest holder only from an eighth of the limit, since on a quiet relay that would be some subscriber's address.

## Who holds a Hello

An exit cannot know the account before it has done a third of the work, and must not learn the address.

| Holder | Fails because |
|---|---|
| the carrier | An account opens thousands. |
| the relay | An account's flood then shuts out that relay's other users, and it has twelve relays. |
| the account last seen on the carrier | A relay replays the Hellos of thousands of accounts, or frames one. |
| **the relay, then that account** | A relay can spoil only its own share. |

A carrier with no Hello read yet counts against its network, as the relay labels it. Known accounts also have a rate at each relay, because a fair
queue alone would let one of them keep the handshake workers busy. New carriers have none: in a failover all of them are new to the standby.

## Accounts

- The limit on sessions was checked only for starts, so takeovers went round it.
- Sockets were shared by session, so 24 sessions of one account had 24 shares. They now count by account, and so do dials.
- Loans, turns and the rate limit still go by session. An account with no limit of its own therefore gets 32 sessions an exit. That is in the exit and not in
  `user add`, so that it covers accounts that exist already.
- Ended sessions are remembered for five minutes and cannot be evicted, since that memory is what keeps an epoch from opening twice. So starts have a rate.

## Other exits

Nothing checks an exit's word that it is empty. It drew seven of eight new sessions from each exit that asked it. It now draws one even share at most, so
a liar doubles its part, and an honest new exit fills at twice the usual rate. Its zone is taken from the authority's record, since a made-up one drew every copy.

## Source ports

With narrow streams, `lab swarm hogs` had its exits spend 12 to 14 cores in the kernel, half of a profile in `__inet_hash_connect`. Linux tries every even port
before an odd one, so a connect takes 20 µs until 14,116 are open to one address and port, and then 3 ms. At 28,232 that site is closed to everybody.

| Option | Verdict |
|---|---|
| `IP_LOCAL_PORT_RANGE`, which ends the preference for even ports | No better with 26,000 open, and it does nothing about running out. |
| Count by the name that the client gave | Any number of names can lead to one address. |
| **Count by account and address. Beyond 32, take from one quota of a quarter of the range** | Kept, as "TCP ports". One account can have about 3,500 to one site. |

    larchway lab swarm hogs --sessions 900 --workers 3 --relays 10 --spares 1 --fetch-gap 1s --ramp 5s --settle 5s --quiet 10s --watch 20s

| One run each, on 16 cores; 1,900 fetches of others | p50, ms | p99, ms | Failed |
|---|---|---|---|
| Before | 1,124 | failed | 488 |
| With the quota, and an address for each of the lab's exits | 222 | 903 | 0 |
| The first release, whose exits shared an address | 216 | 851 | 0 |

The two changes were not measured apart with two exits. With three that shared an address the quota alone was not enough: each has its own, so two that are full
pass the half together. Many accounts with 32 each can too. Widen the range for that.

## The first seconds of `abuse`

The others' fetch p99 should stay within 1.2 times its baseline, and did not. The slow fetches were those of the first three seconds; after that the median is
up by about 5 ms. These are 1,500 sessions on 16 cores that other work also used, one run each:

| | Cores an exit | p99 against the baseline | Failed requests |
|---|---|---|---|
| Before the quota of ports | 2 | 1.55 | 6 |
| With it, and the lab mended | 2 | 1.55 | 0 |
| Handshakes always yield, and sockets' timers are looked at less often | 2 | 2.42 | 0 |
| The same, with only the Hellos and the stranger, for 8 s | 2 | 0.99 | 0 |
| The same, with only the hoarded streams, for 8 s | 2 | 1.60 | 0 |
| All of it, with the abuser moved to other, busy cores | 3 | 1.27 | 0 |
| The abuser back, and a fifth of the shared rate of dials (not kept) | 3 | 2.31 | 0 |

So the cause is the start of the hoarding, though a profile blames handshakes, which take 42% of the exit's time then. The third row's changes remove work that
the profile showed, but gained nothing that these runs could measure. We suspected the abuser's own use of the cores.

A control settled that, and an execution trace showed what the profile could not. These are 1,000 sessions on 12 cores, two an exit, one run for each figure:

| | The abuser on other cores | On the same |
|---|---|---|
| No abuse at all | | 0.99 |
| All but the hoarding | 1.04 | |
| All of it | 2.28, 1.32 | 2.70 |
| Opens policed, and the table of descriptors grown at the start | 1.22, 1.20 | 1.35 |
| And handshake workers that sleep, with a rate for Hellos that lead to no join | 1.21, 1.15 | 1.16 |

So it was the exit's doing, in four ways. The two changes in each row were not measured apart.

- **Opens cost even when refused.** An account's sessions asked for 49,000 streams in a second. Their memory, goroutines and resets, with four collections, filled both cores. The
  limit on dials came too late for that. An account over twice the rate of dials now has its packets dropped unread, as any policer would, and sends them again.
- **Linux doubles a process's table of descriptors** under an RCU grace period. Each of four doublings held every thread that opened a socket for 20 ms, and Go's cores with them.
- **`runtime.Gosched` gave nothing away.** The handshake worker was the only goroutine in the global queue, so it got its core back at once. Go polls sockets and steals work only when it finds
  none, so the loop's second worker, and dials, waited 15 to 25 ms beside it. It now sleeps after each millisecond, or after ten in a real storm of joins.
- **New carriers had no account's rate.** A relay could replay one account's Hello 2,048 times at full cost. The rate now applies once a Hello is opened, and is refunded by a join.

    larchway lab swarm abuse --seed 41 --sessions 1500 --workers 3 --relays 20 --exits 3 --exit-cores 2 --traffic 1.15 \
        --fetch-gap 2s --ramp 8s --settle 12s --quiet 10s --watch 16s --profile hostile,burn-every=0,penalty=2m

| 32 idle cores; seeds 41, 42, 43 | p99 against the baseline | p99, ms | Failed requests | An exit's peak, of 2,048 MiB |
|---|---|---|---|---|
| 9fcb6a9 | 1.93, 1.80, 1.56 | 483, 437, 407 | 0, 1, 0 | 760 |
| bec2d26 | 1.03, 1.08, 1.03 | 263, 263, 268 | 0, 0, 0 | 762 |

## An exit that is seized and not yet retired

It can still end a session whose id it knows, by claiming a later epoch. This is not mended (`TestAnExitThatTheClientNeverChoseCannotEndItsSession`). Three cures were weighed:

| | Verdict |
|---|---|
| A primary obeys only exits that it has made its standby | The liar tells the standby, which passes it on. |
| The client reveals a hash's preimage when it leaves an epoch | An exit that has never seen the session cannot check it, so copies can be planted wherever the next standby may be. |
| Each Hello has the account's signature on the session, the epoch and the exit; records and fences carry it | Sound, but for invites of format 1. It changes the Hello and the messages between exits, and was not built. |

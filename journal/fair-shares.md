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

# Relays list endpoints

## The problem

A relay was one address that took every kind of carrier, or only tls if it was `TLSOnly`. A carrier's kind was the remainder of its id by the number of kinds.
A review added a third row to the table of kinds as a trial, and nine tests failed. With a fourth, package `advice` did not compile. A new kind would also have
changed the meaning of every id between relays and exits, and every client would have dialled it at every relay.

The aim was to change the data and the formats, and no behaviour.

## A relay's endpoints

| Option | Why not, or why |
|---|---|
| Write a list in every entry | Not built. It adds 7 bytes to each relay of a link, and released clients cannot read it. |
| A slice in `fleet.Relay` | Not built. Entries are compared with `==` and shared between goroutines as values, and a decoded slice would drop an unknown kind's fields. Client and exit would then disagree on a list's digest for ever. |
| The encoded list in a string, with today's two lists written as before | Chosen. |

`Relay.Addr` stays as the address by which the fleet knows the relay. An endpoint with no address is there, so it follows a move. Every endpoint has its address
in the same place, whatever its kind, so that any reader can hold a move or a cell to its delegation. Otherwise a seized relay could aim its users anywhere.

The client reads a relay's address in about 70 places, for routes, evidence and demerits. Cells had already taught it that one relay can have several entries. So `fleet.ByAddress`
gives it an entry for each address, and none of those places changed. `TLSOnly` had meant two things, that quic is absent and that a proxy hides the client's address. The second is now a mark on the endpoint.

A link with any other list has format 4, so that an older client asks for a newer release and does not call the link damaged. Entries that were stored as JSON are converted in `fleet/migrate.go`.
The first draft forgot that the accounts service stores entries with gob, which refuses a type with no exported field. Its restart tests caught that.

## Carriers' ids

| Option | Why not, or why |
|---|---|
| The kind in the low four bits | Not built. An exit would misread a released relay's ids, and so would a relay that inherits carriers in an upgrade. |
| The kind in the trunk's label | Not built. Relays would need a table beside each id, in the path of every packet. |
| The last bit as before, and ids from `0xff000000` for later kinds | Chosen. No upgrade step is needed. |

Relays of 66f486e9 number through the whole range. Once a third kind exists, one start in 4,096 of such a relay falls among that kind's ids. So the release that adds it should have relays run this one first, or restart them.

## The dialer

It considered every row of the table. Now a later kind is in play only if one of the account's relays offers it.
Quic and tls always are, even if all relays are behind a CDN, since the hand-timed last dials count on both.

## What was measured

- `lab sim --for 40s` printed the same digests before and after for 320 runs: 40 seeds each of five scenarios, and of three with `lossy,block-udp=true`.
- With a third and a fourth row and no other edit, a simulated client whose other ways are all blocked gets through by each. `TestANewKindIsOneRow` compiles and runs that.
- On real processes, two exits and three relays of 66f486e9 were upgraded one by one under eight checked streams. The clients were of both releases, with and without UDP.
  In that one run no stream broke, and the longest echo of 50 KB took 0.09 s. Both releases printed the same link of 834 characters, with a relay behind a proxy in it.
  The older client used the newer release's link and learned its records, and the newer client opened the older one's state.

## What a real third kind still needs

- No command sets a list, and a relay listens only at its own address. `carrier/endpoint` and `carrier/outgoing` need the kind's server and dialer.
- A kind's row has no packet size, patience, polling or rank as a last resort. The last dials are still timed by hand, for UDP and TCP.
- Advice is keyed by a relay's own address, so an endpoint elsewhere gets none. Its byte has room for three kinds, and a fourth is not rated.
- Released clients and exits cannot read a record that has a list. They must be upgraded before a relay is given one.
- The simulator's relays number carriers with no regard to kind, and the lab's checker knows the transports of only quic and tls.

# One short address is the page, the invite and the mirror

**The problem.** A link has 532 to 1,750 characters, and a Telegram caption takes 1,024. Two sales bots put the panel's address before
`subscription_url`, which made a dead page of it. When a network's only relay was replaced, every user needed a new link, since mirrors
took a web server and a copying job that `setup` did not make.

## How a client trusts the answer

`setup` has no domain to get a certificate for, so the address had to work with a self-signed one.

| Option | Against |
|---|---|
| Fetch the page, and verify the certificate | No network without a domain has addresses. A CDN reads every link |
| Put a pin in the address | 26 more characters, and it breaks when a CDN is put in front |
| **Ask for a file that is named after the secret, and sealed under it** | The client accepts any certificate, which a censor who intercepts can notice |

The third needs no certificate, and keeps links from a CDN unless a browser opens the page. The answer is padded to the size of a mirror's file, and has the same kind of name.

## How the service finds the account

A mirror's file is named by a hash, so a service would need an index of every account, kept in step with each new link. Instead the address has a
*locator*: the account's id, masked, with a tag of 24 bits. The link names `BASE/LOCATOR/` as an ordinary mirror. So the pilot did not change, and clients of the
fourth release use the new mirror as they are. The tag turns a made-up address away before the database is read, so a prober can neither load it nor time it.

The ticket has 26 bytes, which leaves 57 characters for the base. That is what the longest IPv6 address with a port needs. The secret got what was left, 104 bits.

Reads for customers take no lease. Through the API's queue, one customer who reloads a page could have filled it, and two services with their own databases would have
fought for the lease while neither wrote. The price is that a command's change shows a quarter of a second later.

## Accounts that the root key issued

A delegated key could not make their links, since their tokens have the root's signature, and `setup`'s first account is one of them.

| Option | Against |
|---|---|
| Have commands issue logged links, as the service does | Such a link works only once the exits have heard of it, and existing accounts would have to change theirs |
| **Log the signed token, sealed** | About 140 bytes more for each such account, in networks that have pages |

## Where `setup` serves them

| Option | Against |
|---|---|
| Through the relay's port 443 | A browser sends no name to an IP address, and a relay that hides from scans refuses that |
| A port of its own, with the relay's kind of made-up chain | A full scan would list the relay's machine again |
| **A port of its own, with the certificate of `openssl req -x509`** | One more open port. Browsers warn until there is a name |

A server with two addresses serves them at the exits', which outlasts a block of the relay's.

## The look-up

The server's IP address could have been in the ticket, which would save a dial and pass a poisoned resolver. But the address would then die with the IP address, and a name is
what lets an operator move. So a new client looks the name up, one question at a time and each counted as a dial. The link that it gets has the IP address, as for any mirror.

## What was measured

All are single runs on one machine, on a clean link.

| Case | Back after the new relay or service had started |
|---|---|
| The only relay is blocked for 20 s and then replaced. A client that began with the address | 38 s |
| The same, a client that began with a link, and had just asked its mirror in vain | 63 s |
| The only server is gone with its exits. `setup` makes another, and gives the service on a second host a new key | 78 s |

The wait is the pilot's: a cut-off client asked its mirror 74 s after the time before. An address at `setup`'s default host has 66 characters with the test's IP address.

The first of these tests counted seven flows in a minute. One was the operator's own check of the address, which came from the first client's loopback address.

Not run: a real CDN, Let's Encrypt, real systemd, a real phone or Windows, and a service with many accounts.

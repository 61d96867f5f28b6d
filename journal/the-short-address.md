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
| A random port, with the certificate of `openssl req -x509` | It was built first, and it marked the machine: see below |
| **Port 8443, as a Caddy server with its own authority** | One more open port. Browsers warn until there is a name |

A server with two addresses serves them at the exits', which outlasts a block of the relay's.

### What a scan saw

The first version undid [hiding from scans](hiding-from-scans.md). One visit with no name found, on a port from 30010 to 32709, Go's TLS stack with HTTP/3, an empty 200 with no `Server` header,
and OpenSSL's default names on a P-256 certificate that lacked the authority key identifier which OpenSSL adds. Ports 80 and 443 of the same address claimed to be Caddy.

| Option | Against |
|---|---|
| Refuse a hello with no name, as the relay does | No browser could open a default address |
| Plain HTTP on the relay's port 80 | No new port, but anybody on the path reads the link on the page |
| Pose as Traefik, whose default certificate is the same for every name | Two rival servers on one machine are a rare pair |
| Pose as a Caddy site for the IP address alone | That Caddy redirects port 80 to port 8443, and the relay does not |
| **Pose as Caddy with `:8443 { tls internal { on_demand } }`** | The site must issue a certificate for any name, and must announce Go's default HTTP/2 limits, so it holds 256 connections and not 2,048 |

The same probes were then sent to the service and to Caddy 2.11.2: the chains with and without a name, five HTTP requests, eight odd hellos, and HTTP/2's settings.
Two hellos told them apart: one with only P-384, and one that offers only `acme-tls/1`. Both also told a hidden *relay* from Caddy, since the alert depends on them, so both sites now negotiate as Caddy does.
The settings differed by one entry, `NO_RFC7540_PRIORITIES`, since Caddy uses `golang.org/x/net/http2` in place of the standard library's. This site now does too. The port has no QUIC, whose parameters would differ.

Caddy makes a new key with each certificate, every 8 hours. Links pinned the leaf's key, which therefore stayed, so two visits told the sites apart. Only Caddy's root stays, and Caddy does not send it.

| Option | Against |
|---|---|
| Accept any certificate, since a mirror's file is sealed | Whoever intercepts a cut-off client learns its file's name, and that it goes on where a browser would stop |
| Put a tag under the pin in the leaf's serial number | Every user has the pin, and could forge it |
| Put the root's whole key in links | 17 more bytes, and a new format |
| **Pin the root, and recover its key from its signature on the intermediate** | It needs arithmetic on points, which Go deprecates. Clients of the fourth release cannot use a self-signed site as a mirror |

The root has the key that the leaf had, so no link changed. The flag that named the one leaf with that key is gone.

What is left:

- How many real servers have this configuration was not measured. It must be far fewer than those that only refuse a hello.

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

With `setup` on servers in namespaces, two clients were back 31 s after the only relay was replaced, and neither opened more than five flows in a minute.
With 200,000 accounts, two pages took 34 and 64 ms, `user show` took 0.2 s, and the service held 265 MB.

Not run: a real CDN, Let's Encrypt, real systemd, and a real phone or Windows.

Somebody else killed the service, deleted its database, and replaced the only relay. The port's key changed, and clients that began with a link and with the address came back by it in 22 and 56 s.
A client of 66f486e9 had not after 56 s, as expected, since it cannot check a pinned root. Renewal after eight hours was not run.

## A second reading of the changed tests

| Change | Judgement |
|---|---|
| Tests of the API take a link from `links`, and not from `subscription_url` | As strict. The field has the same value that the other had, and the address has tests of its own. |
| The restore test's mirrors are on loopback | As strict, since no assertion concerns where they are. |
| The stand-in for systemd reads credentials and the environment from the unit | Stricter, since a wrong line in a unit now fails. |
| The bounds on a row's size went from 400 and 1,000 bytes to 330 and 870 | Stricter. |
| An exit's control port is sought only below 30010 | As strict. It has since been undone, because the pages' port has four digits. |
| The test of a replaced relay runs `pages set` with `--offline` | Sound. The seventh flow was the operator's, and the bound of six stands for every client. A capture with each client at an address of its own agreed. |
| The test of a lost server drops packets, and no longer removes the route | Sound. A lost server is silent, and does not take away its clients' routes. The limit of two minutes stands. |

The earlier forms of those last two tests were never committed, so they were judged as they now stand.

That reading missed one test. `TestAClientWithNoRelayLeftComesBackByTheMirror` counted the request with which `mirror add` tries a mirror as the client's second.
It now adds the mirror with `--offline`, and still allows one request and six flows.

# Hiding relays from scans

**The problem.** One visit with no server name identified a default relay. It showed a page from a family that anybody could read in our source, and a chain that ended in a root which had signed itself.
It called itself Caddy, yet took any name and had no port 80. So one scan of port 443 could list a fleet, and censors are known to scan.

**What every relay now does.**

- The made-up page is deleted. With no site of its own, a relay answers every request with an empty 200, as Caddy does for a site with no routes.
- The chain ends in a root that an older one has signed, as public chains do. Dropping the root would have made the handshake a third shorter than an ordinary one, which anybody on the path sees.
- A relay that answers to every name no longer says that it is Caddy.

That removes the strings that a scan could search for. **It does not hide such a relay:** a Go server with a private chain and an empty site is still rare.

**What hides it** is to give a scan just what a large population gives. With `hide-from-scans`, a hello with no name or an unknown one gets the alert that any Caddy sends, and port 80 has Caddy's redirect.
The relay must then know every name that a client may use.

| Name | Why it is accepted |
|---|---|
| Its own, and those in its certificate | |
| Its former names under the same secret | Old invites have them. |
| Not those from before a move, and none of its own at a cell's address | The first version kept them. A scan with a burned name would then have found the new address. |
| Those that the operator lists, or has listed | A client remembers a name for a day. The exits send the signed list when its digest differs, and the relay keeps the last 4,000 names. |

A proof of the secret inside the hello would need no lists, but released clients send none.

**Where it is on.** `setup` and `node bulk` turn it on for the relays that they add. `node add` leaves it off and warns, and stored node files stay as they are.
It takes port 80, which certbot's standalone mode needs. It refuses a monitor, a mirror's reader or a CDN that asks by address. And a relay that was renamed before this release does not know its former name.
Several of the testers' scripts also visit a relay that `node add` made, with no name or a made-up one: `closed-udp-port-burns`, `cut-udp-never-tries-tls`, `listen-ignores-move`, `acme-killed-renewal`, `split-hello-dropped` and those that show a site. They would have to change before the default could.

**Measured.** The four probes of the study of our disguise all separated a default relay from nginx and Caddy before, and none does now. That script adds its relays by hand, so it does not show the setting.
`TestAHiddenRelayAnswersOnlyToNamesThatClientsUse` does, on real processes. Five rules on packets still separate carriers from a browser's connections.

**What is left.** A censor who reads a relay's name from a client's hello can still visit it, and finds a private authority. Only a real domain cures that.

## The exits' ports

**The problem.** A socket's filter can only drop. So on a server with no other firewall, a scan of all ports found two or four silent ones, in pairs, among 65,000 that refuse. Such a server usually has a relay too.

| Option | Against |
|---|---|
| Have `setup` drop at every closed port | It would change how the operator's other programs behave, and `node bulk` would still leak |
| Always refuse strangers, by nftables | Behind a firewall that drops the rest and admits these ports, as the manual advises, they would be the only ones that refuse. That moves the leak |
| A setting, which `setup` chooses by probing a closed port | It is wrong as soon as somebody turns a provider's firewall on or off |
| **Refuse only while the machine's closed ports do** | The ports refuse for ten minutes after a start even behind such a firewall |

The kernel notes each reset with which a closed port from 10,000 up answers a SYN, in a set whose element lasts ten minutes. A full scan therefore turns the refusals on with its first probes.
Only the last option was built.

The table belongs to a socket of the exit, so a crash leaves no rule behind, which is what went wrong with [the earlier nftables rules](signed-settings.md#the-firewall). An old process drops its table when it hands over.
A node never meets a refusal, since exits and relays take a closed port for a sign of death. An operator at a new address does, so `fleet status` no longer takes a refusal for proof that an exit is down.

**What is left.** A firewall that rejects with ICMP, or that drops UDP and not TCP, still differs from these answers.

**A check by somebody else**, on real processes in namespaces, beside a stream that echoed all the while and never stood for over 60 ms.

| Tried | Outcome |
|---|---|
| Both exits upgraded; `nft flush ruleset`; a third exit at the address of another; IPv6 | Strangers were refused, and each exit had one table. |
| A relay moved by `node set`, and a relay and an exit added | All were `ok` within a few seconds. |
| An exit killed; `firewall` turned off | Its table went. |
| An ordinary user, with and without `CAP_NET_ADMIN` | With it the ports refused. Without it they were open, and `fleet status` said why. |
| The operator at a new address | The exits were `unknown`, with the cause. The commands worked through the tunnel. |
| The output of `nft list ruleset`, loaded again | It loads on a new machine, and leaves no table. While the same exit runs, the whole load fails. The manual now says so. |

A kernel without nftables was not tried.

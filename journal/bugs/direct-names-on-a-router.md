# Direct names on a router

**Found by** independent testers of the clients and of the fixes of leaks, both models.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `one-silent-aaaa-voids-ipv6-ranges` | A site in a tunnelled IPv6 range went direct | One name with no AAAA answer shortened the wait for all others | Silence is no longer remembered |
| `tun-forwarder-cache-sends-site-direct` | A listed site that was tried before the start went direct | dnsmasq had its real address | A start sends SIGHUP to each dnsmasq of its own network namespace |
| `tun-connections-fill-forwarder`, `tun-one-dead-name-fills-forwarder` | dnsmasq filled up, and tunnelled names failed too | Each connection sent its own probe | Those for one name share a search |
| `tun-guest-passes-firewall-by-name` | A guest reached a private host that the firewall forbids | Only the machine's own subnets had to be reached by address | So must any private address that goes direct |
| `tun-guest-refused-machines-name` | A guest was refused the machine's own direct name | That name got a stand-in | It gets its address, unless that is loopback |
| `tun-busy-router-refuses-lan-name` | During one page's look-ups, a local host got a stand-in | Only eight names were looked up at once | 24 are, and eight more that have been local before. A place is held until its look-up ends |

**Cost.** With a tunnelled IPv6 range and a resolver that ignores AAAA, every direct connection waits 1.1 s, where later ones waited 0.3 s.

**Still open.** A host that is first looked up during a larger burst gets a stand-in until its guest asks again (`TestANewLocalHostGetsItsAddressInAnyBurst`). Under systemd the client has no right to signal, so its unit signals `dnsmasq.service` and no other; that line was not run under systemd. Nothing can empty a guest's own cache.

**Tests.** `TestOneNameWithNoAnswerForIPv6ShortensNoOthersWait`, `TestAStartEmptiesOnlyThisNetworksForwarder`, `TestConnectionsToOneNameShareASearch`, `TestAPrivateHostHasItsAddressIfThatGoesDirectToo`,
`TestTheMachinesOwnNameHasItsAddressButNotLoopback`, `TestALocalHostGetsItsAddressDuringABurst`, `TestAKnownLocalHostGetsItsAddressInAnyBurst`.

# Runs of setup that ended well and left a broken server

**Found by** independent testers, models. [The server's record](../a-record-for-each-server.md) explains the common cause.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `new-address-ends-accounts-service` | A server that had the service never got new flags. | The plan follows the server to its new address. | `TestTheServiceFollowsItsServerToANewAddress` |
| `setup-forgets-service-behind-cdn` | The service's server was known only by the address in links. | The record has the service. | `TestACDNKeepsEarlierAddressesAndOutlastsALostDisk` |
| `cdn-ends-earlier-addresses` | A CDN moved the pages to the server's first address. | The port stays, and is bound on all addresses. | The same |
| `interrupted-setup-never-moves-addresses` | A file on the server passed for a finished run. | The record has the move until links name the host. | `TestAnInterruptedMoveToASecondServerIsFinished` |
| `relay-only-ignored-on-accounts-server` | The guess overruled the flags. | A flag is obeyed or refused. | The same |
| `upgrade-revives-retired-relay` | A server with no relay passed for an unfinished one. | The record has retired nodes too, and `--no-accounts`, which an upgrade also forgot. | `TestAnUpgradeAddsNothingThatWasRetiredOrDeclined` |
| `upgrade-takes-the-shops-port` | Ports of any process named `larchway` counted as free. | Only the service's own port does. | `TestANewNetworkGetsADatabaseAndAPortOfItsOwn` |
| `new-network-meets-old-database` | Nothing looked at the database. | One that lacks the network's key is moved aside. | The same |
| `setup-spoils-older-relays-file` | An old program was given a file with a new key. | The installed program reads a copy first, and a node keeps its file if that fails. | `TestNoNodeGetsAFileThatItsProgramCannotRead` |
| `ipv6-only-accounts-server-takes-addresses`, `ipv6-only-server-cuts-ipv4-sites`, `second-server-by-ipv6-ends-service` | Nothing compared families, and links named a service as soon as its unit had started. | Such a server is refused, and a run fails unless the service is healthy. | `TestAServerThatCouldNotCallTheExitsIsRefused`, `TestAServiceThatCannotServeFailsTheRun` |
| `inner-relay-behind-nat-is-deaf` | Only nodes that setup had added listened on all addresses. | Every node behind a NAT does. | `TestARelayThatWasAddedByHandIsHeardBehindANAT` |
| `hop-accepts-former-server`, `second-hop-replaces-first` | `setup hop` looked neither at state folders nor at the hop that ran. | It refuses both. | `TestSetupInstallsAHopThatLearnsOnlyItsGates` |

Reading for the same mistakes found three more. A server behind a NAT still seemed to own its lost address, which setup had put on loopback (`TestTheServiceFollowsANATToANewAddress`).
A name for self-signed pages on port 443 replaced the certificate that earlier links pin, so visitors who give no name are now still shown that (`TestANameForThePagesKeepsTheirEarlierAddress`). And `setup hop` ended well though its hop had not started.

The fix had a bug of its own. Since the service was healthy before links named it, setup could end before the service had heard of that, and it then gave out links with the earlier host as their mirror.
`TestWithASecondHostUsersOutliveTheOnlyServer` failed in most runs. Setup now restarts the service after a move, and `TestLinksNameANewHostOnceSetupHasEnded` checks the link.

**Cost.** A run whose service cannot serve takes 45 s to fail, where it used to warn. Behind a CDN, a server with two addresses shows the pages on both, so a scan can tell that they are one machine's.

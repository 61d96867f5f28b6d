# A short address's fetch had too few ways, and one too many flows

**Found by** an independent tester, a model.

| Case | Cause | Fix |
|---|---|---|
| `android-named-address-never-fetched` | Only the tunnel's service told the core of the network's resolvers, and it cannot start before there is a link. | The app's screen tells of them too, while it is shown. |
| `android-second-resolver-never-asked` | The fetch saw one server, loopback, which the phone turned into its first. | The phone gives the client its list. The next server is also asked if the first one's addresses give no reply that opens. |
| `address-never-tries-second-uplink` | The fetch took only the default route. | It tries each address by each uplink, as it does a resolver on the Internet. It obeys `--vpn`. |
| `resolved-fetch-breaks-dial-limit` | The client counted one flow for a query to systemd-resolved, which opened 12 in a minute to servers that were silent. | It asks the servers behind that, as advice by DNS does. It asks systemd-resolved last, and only if one of those has answered, since a user who encrypts look-ups may get a true answer only there. |
| `windows-quit-waits-for-fetch` | The fetch held the app's lock for up to 29 s. | A quit, a disconnect or another link ends it. |

**Cost.** At first this passed over an encrypted resolver too; see [a fetch and a chosen resolver](a-fetch-and-a-chosen-resolver.md).
The client cannot count the flows of another forwarder, such as dnsmasq.

**Tests.** `TestAnotherNameServerIsAskedIfTheFirstLies`, `TestTheClientsOwnLookUpsPassOverSystemdResolved`, `TestAnAddressIsFetchedByTheSecondUplink`, `TestNeitherAQuitNorADisconnectWaitsForAFetch`. No test runs the app's Java.

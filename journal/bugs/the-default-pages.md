# The default pages could be read on the path, and not through the tunnel

**Found by** a model that read the manual, and by an independent tester, a model: `own-page-refused-in-tunnel`.

After a plain `setup`, users were given short addresses with a self-signed certificate. A browser sends the address's secret to whoever poses as the server, who then has the account. The one safe way to open such a page is through the tunnel, and exits refused that, since it is on their own machine.

**Options for the certificate.** These were weighed by reading.

| Option | Outcome |
|---|---|
| Get a certificate for the IP address | The issuer checks port 443 or 80, which the relay has. It would also put every default server in public logs, and accept terms for the operator. |
| Put the secret after a `#` | Whoever poses as the server can send a script that reads it. |
| Leave the link off the page | The secret in the request gives the link all the same. |
| **Give users the long link until the operator chooses a host** | Chosen. Clients still use the pages as a mirror, which is safe with any certificate. |

**Fix.** A host that `setup` chose by itself is marked as withheld. `setup` then prints no address, and the API, the panel and `--json` give the link as `subscription_url`. `--pages-url` and `pages set --url` end that. Networks that already have a host are left as they are, since their users hold the addresses.
The log also tells exits the one port of the pages on a node's machine, and they let users reach it.

**Cost.** A new network's customers have no page until the operator chooses a host.

**Tests.** `TestTheFirstServerServesAddressesOnADelegatedKey` and `TestAConnectedUserReachesThePagesAndNoOtherPortOfTheExits`.

# systemd-resolved answered past the device, and direct names went to the wrong server

**Found by** an independent tester, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `resolved-local-resolver-leaks-tunnelled-site`, `resolved-chosen-resolver-passes-block` | With `Domains=~.`, 16 to 18 of 40 connections to a tunnelled site left in the clear, and every blocked site was reached. | systemd-resolved asks all who claim every name, and takes the first address. The device did not see its queries on loopback, at other ports or by TLS. | While the client runs, that user's plain queries to such a server are turned to the device, and those by TLS are refused. |
| `resolved-direct-name-told-to-provider` | The provider's resolver was asked for direct names, though the user had shut it out. | Servers on the machine itself were dropped from the scopes. | They are kept, and probed like any forwarder. |
| `resolved-other-port-loses-direct-names` | With only `DNS=IP:5353`, no direct name was found. | systemd-resolved's file leaves such servers out. | They are taken from `resolvectl`. |
| `resolved-own-resolver-asked-outside` | Direct names went to 10.76.87.53 on the real network, which marks a user. | `/etc/resolv.conf` was systemd-resolved's list, which has the device's resolver. | Such a list stands for systemd-resolved's scopes. The firewall also drops the client's own packets to that address. |
| `resolved-llmnr-leaks-short-names` | A name of one word was multicast on the provider's link. | Multicast is a local range. | The kill switch drops LLMNR's queries, except on the links of guests. |

| Other option | Against |
|---|---|
| Take `~.` from the rival | The global setting cannot be changed while systemd-resolved runs, and a link's would have to be put back after a crash. |
| Claim every top-level domain for the device | A link can have too few domains for that. |
| Turn every program's queries to that server | A program that asks an encrypting resolver itself means to get its answers. |

**Cost.** While the client runs, a resolver that has `Domains=~.` answers only direct names, and hosts on the uplink are not found by LLMNR. The client runs `resolvectl` twice every 30 s.

**Tests.** `TestAResolverThatClaimsAllNamesDoesNotAnswerPastTheDevice`, `TestAResolverOnTheMachineOrAtAnotherPortIsKnown`, `TestNoNameIsAskedOfTheUplinksHostsByLLMNR`.

# What the fixes of LANs and look-ups broke

**Found by** an independent tester of those fixes, a model.

| How it showed | Fix | Test |
|---|---|---|
| A VLAN on the uplink's bridge let a bridged guest reach that VLAN's subnet by the gateway, in the clear | A bridge that carries an uplink has no LAN | `TestAVLANOnTheUplinksBridgeOpensItToNoGuest` |
| Where all packets are marked, as by mwan3, those for the exit's private network left in the clear | Sparing marks was undone. A mark does not say whether it was meant for that address | `TestAPrivateSubnetThatIsRoutedByMarkIsReached` is expected to fail |
| A modem's one packet made an announced IPv6 subnet on its link a LAN | A subnet with a lifetime needs a packet from one of its own hosts | `TestASubnetWithALifetimeTakesItsOwnHostsOrAnAdvertisement` |
| A delegated prefix then stayed unreachable if its hosts sent no IPv6 | The machine's own router advertisements vouch for it | The same |
| A provider that announced a subnet saw the pings, which mark a user | Only a link with a fixed subnet and no advertisements is pinged | The same |
| An option or a note after `PROXY` hid that policy | The policy is the first field after the pattern | `TestAClashRuleWithAnotherPolicyIsAnException` |
| With `arp_filter` and a rule for its public address, the machine did not answer its gateway | Only rules for private sources or for an interface are overtaken | `TestARuleThatLeadsToAnotherDefaultRouteCutsNobodyOff` |
| A connection that began after a resolver's outage shared an earlier one's failure, at the exit and at the client | Whoever joined asks once more | `TestWhoAsksAfterAnOutageDoesNotShareItsFailure`, `TestWhoJoinsASearchThatFailsSearchesAgain` |
| A quiet server that started late was never reached | The pings go on | `TestAQuietLANIsCalledAgainButNoFormerUplink` |
| The packaged unit could send no ping | It has `CAP_NET_RAW` | None |
| Stand-ins stayed out of a subnet that had gone | They return | `TestASubnetThatHasGoneIsNoLongerWithheld` |
| A site's stray private record hid its public one | Such a name keeps its stand-in | `TestAStrayPrivateRecordHidesNoPublicOne` |

**Still open.** A rule that leads guests to another default route cuts them off if it comes before all of ours, or if a later rule refuses the same packets (`TestARuleAheadOfAllOursCutsNobodyOff`).
A guest passes the firewall by a name whose rule is direct, if its private address is not. Its real address would be tunnelled, and to refuse it would keep containers from an office that the user has named.
A prefix with a lifetime that the machine does not advertise gets only replies until its own hosts send through the machine, since its link looks like the modem's above.
The kernel counts advertisements for an interface's whole life, so they still vouch for a port that has since been given to a provider (`TestAFormerLANsAdvertisementVouchesForNoLaterSubnet`).

# Other programs' rules and subnets beside the device

**Found by** an independent tester of the clients, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `tun-source-rule-cuts-guests` | A LAN that a rule sends to a table of its own reached no site | That rule came before ours, and the firewall dropped what it routed | Such packets are led to our early rules, if that table has a default route |
| `tun-bypass-rule-breaks-direct-site` | A direct site that another rule routes timed out | Any route outside the device made a host near, so it got its real address | A public address is near only if it is a guest's |
| `tun-marked-private-route-dropped` | A private subnet that is routed by mark was dropped | Only rules by address were spared | None. Sparing those by mark [leaked](what-the-fixes-of-lans-broke.md) |
| `tun-public-containers-lose-lan` | Containers with public addresses got no reply from the LAN | All that came to them by an uplink was dropped | Replies pass |
| `tun-ttl-rule-refuses-local-names` | The machine was refused its own LAN's names | A firewall set the hop limit by which the device tells it from a guest | A last chain restores it |
| `tun-new-bridge-takes-stand-ins` | No name worked once a bridge had the stand-ins' range | Subnets were withheld only at the start | They are withheld as they come |
| `tun-open-socket-loses-stand-in` | A silent UDP socket went dead after 8,300 other names | Its name was the oldest | A name that had a datagram in the last two minutes is passed over |

**Cost.** Connections to stand-ins in a new subnet break.

**Tests.** `TestARuleThatLeadsToAnotherDefaultRouteCutsNobodyOff`, `TestASiteThatAnotherRuleRoutesIsNotNear`, `TestAGuestWithAPublicAddressIsAnsweredByTheLocalNetwork`,
`TestAFirewallThatSetsHopLimitsMakesTheMachineNoGuest`, `TestNoStandInIsInASubnetThatComesLater`, `TestAnOpenSocketKeepsItsStandInThroughAFloodOfNames`.

# A range in two columns, and a guest on a second provider's bridge

**Found by** an independent tester of the clients, a model, by reading the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `192.0.2.0 24` in a tunnel list left the rest of that range direct | The number was taken for a count, as tables of addresses have | The line is refused if it reads as a range of 256 addresses or more | `TestARangeInTwoColumnsIsNotTakenForOneAddress` |
| A container that was bridged to a second provider reached sites in that subnet in the clear | Any bridge that was no uplink counted as a LAN | Containers and virtual machines reach its public addresses only once its hosts use the machine as their router | `TestAContainerOnASecondProvidersBridgeReachesNoSiteThere` |

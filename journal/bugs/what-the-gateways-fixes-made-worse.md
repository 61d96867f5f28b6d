# Two things that the gateway's fence and socket made worse

**Open.** Release 0.5 has neither. We kept both fixes, since the faults that they mend are worse.

**Found by** an independent tester, a model.

| How it showed | Cause | Test |
|---|---|---|
| Of 12 UDP peers that a rule sent direct and that drop TCP, 9 or 10 waited 2.5 s and then took the tunnel. | The only proof that such a peer is outside is the router's ICMP, which Linux limits to six and then one a second. Trusting silence would open the router's own UDP ports again. | `TestManyPeersThatIgnoreTCPAreAllOutside` |
| A device whose MTU was raised to 9,000 lost datagrams of 4,000 bytes. | `udpio` reads at most 2,048 bytes. | `TestAJumboPacketOfADeviceArrivesWhole` |

No fix has been tried for either.

# A fourth reading of changed tests

Each test that was changed with the control port, the cells' newcomers, the relays' disguise and the ceilings was read again, by somebody who had not written the change.

| Change | As strict? |
|---|---|
| `TestAServerThatWasDownShowsAStrangerNoCertificate` | No. It passed if the stranger never met the open port, and if the port never closed. It now requires that the port opens, shows nothing while it is open, and closes within 20 s. |
| `TestTheNextOwnerOfARetiredExitsAddressIsShownNoCertificate` | No. Nothing showed that the port can be closed at all. It now ends with `node retire --seized`, which must close it. |
| `TestANewcomerWaitsForAnAddressThatNoRevokedAccountKnows` | Yes. The old one asserted the leak, and the new one also requires that the newcomer is served once there is a spare. |
| `TestAnAddressThatNobodyEverReachesIsBurned` | Yes for the burn, which comes at the same time. The warning about tls now needs two failures over tls, which is the change itself. |
| The tests of the made-up page | Yes. They went with the page, and a new one requires an empty answer. The comparisons with curl and nginx keep their checks on a folder. |
| The stall meter | Stricter. A slow stream was always excused, and now is only if the machine lost a fifth of its time. |
| Ceilings in the session and the simulator | Stricter. Two accept one more clause, but only in seeds that never ran before, and within a count. Some ceilings are loose: 14 slow sessions on a far link, and a wait of 65 s under a throttle of 60 s. |

The first two still ask less than the expected failures that they replaced, which wanted a closed port. That port shows only that some TLS server is there, and the manual says when it is open.

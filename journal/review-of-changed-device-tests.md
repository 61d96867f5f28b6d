# A review of the changed tests of `--tun` and of cut streams

Named LANs, real addresses for guests and bounds on a download's offset each changed tests. A reader who wrote none of them compared each with its form in 66f486e9.

| Tests | Verdict |
|---|---|
| Of counters, advertisements and pppd's files | They went with their mechanisms. The table of link kinds and the tests of named and unnamed LANs cover the outcomes. |
| That now name a LAN or an office | As strict. The field case `tun-router-cuts-own-lan` likewise now needs `--lan br-lan`. |
| Of a provider that poses as a guest | Stricter, since its packet must not enter the tunnel. Its namespace needs the second link, or it is a container. |
| Of the earliest kill switch's status | Deleted with the code that knew it, and not replaced. The third release's switch is still tested. |
| Of old flows, dropped marks and exact patterns | As strict or stricter. |
| `TestAGuestReachesAPrivateHostThatARuleNames` | It needs a second rule. That is the upgrade step, and its sibling shows what it buys. |
| `TestAGuestsFirstGuessesFindNoSite` | Weaker: it would have passed if no name had been answered. It now checks each answer. |
| `TestAPPPLinkIsALineUnlessItIsNamedAsAVPN` | Weaker: nothing checked any more that an unnamed VPN is respected. [Mended](bugs/carriers-pass-a-ppp-vpn.md). |
| The three `Test(A)CutBounds...` | Fair. No packet has the count, and they assert the exact upper bound. |
| Ceilings of closed uploads, CDN limits, the reset and jitter | The limits are unchanged, and a worse result now fails. |
| The checker's `P1.down` | Weaker for a program of the client's own machine behind `--tun`, whose source is not on loopback, so that bounds would pass for an exact count. The checker now holds the device's addresses to an exact count. It cannot know the machine's other addresses. |

The new ceiling of `TestARestoredStateFolderRepeatsNoStandIn`, 2,600, was wrong in another way: one run in 30 gave 2,666, with no change to the code that it tests.
Addresses repeat in whole blocks, so a single restore varies by about 500. The same ceiling now holds for the mean of twelve, which was 1,735 to 1,925 in three runs.

# A guest on a macvlan passed the kill switch, which said `on`

**Found by** an independent tester, a model.

**How it showed.** A container on a macvlan of the uplink connected and looked names up in the clear (`macvlan-container-passes-kill-switch`).

**Cause.** Its frames go straight to the link below, past every route and every hook of the `inet` and `bridge` families. We had taken that for a limit of Linux, but since 5.16 there is a hook where frames leave a link.

**Fix.** A table of the `netdev` family has that hook on each Ethernet link that is neither a bridge's port nor a guest's or a LAN's. It passes the client's marked frames and those from the machine's own addresses, and keeps the rest to the local network, as it does a bridged guest.
If a link has no such hook, because the kernel is older or the link came while no client ran, `kill-switch` looks for guests on it. It prints `off` if it finds one, and a running client logs that.

| Option | Why it lost |
|---|---|
| Only warn | The guest's traffic still leaves. |
| Hook a link only once a guest is seen on it | The guest's first packets leave, and all of them do after a crash. |
| Tell the machine's frames by their hardware address | A guest on an ipvlan, or on a macvlan in `passthru` mode, has the same one. |
| Tell them by the mark alone | Another firewall may rewrite the mark after ours has seen it. |

**Cost.** Such a guest is offline under `--tun`, and must be put behind NAT. Each of the client's packets meets two more rules, which was not timed. The test machine's kernel has neither ipvlans nor VLANs, so that kind of guest and the rule that spares tagged frames are untested.

**Tests.** `TestAGuestOnAMacvlanIsKeptIn`, `TestAGuestThatIsGivenTheWholeUplinkWithNoClientIsKeptIn`.

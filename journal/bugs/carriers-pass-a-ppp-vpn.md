# Carriers went round a PPP VPN

**Problem.** To leave a dead DSL line, the client took every PPP link for a line unless `--vpn` named it. With an L2TP or SSTP VPN, the link under it then counted as a second uplink.
No payload leaked. But the provider saw the relays, and the relays saw the user's address, which the VPN was there to prevent. The manual promised otherwise, and the only warning came at the start, often before the VPN.

**How we knew.** Real processes ran in namespaces, with a TUN device of PPP's link type as the preferred route and a route to one host by Ethernet. Then the PPP link stopped passing packets.
A socket to that host stood for the VPN's program. The figures are the packets that were sent by Ethernet.

| Rule | L2TP | SSTP | A line |
|---|---|---|---|
| A route to a single host makes it a VPN, unless pppd's files say otherwise (66f486e9) | 0 | 0 | 0, so the stream hangs |
| It is a line unless it is named | 15 | 14 | 14, back in 1.7 s |
| It is a VPN if that host also has a connection, or the machine runs L2TP | 0 | 0 | 15, back in 1.7 s |

**Choice.** The third. A monitor's pings hold no connection, and those to name servers are left out. It is still a guess, so `--vpn` and the warning stay.
It errs towards staying on a dead line if the user keeps a connection to a host that is routed by the second uplink. It misses a VPN whose server is on the uplink's own subnet or has IPv6, as the first rule did,
and one other than L2TP whose socket is not connected. No real pppd was run.

`--vpn` also took `ppp*` and `ppp0, ppp1` silently, and matched no link or only the first. It now reads names as `--lan` does.

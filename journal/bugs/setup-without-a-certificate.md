# `setup --domain` did not say why it had no certificate

**Found by** an independent tester, a model, with real processes in namespaces and Pebble as the issuer. No public issuer was tried.

| What the operator did | What happened | Now |
|---|---|---|
| Named an issuer that was down | After 69 s, it said only that the relay was `behind` | It quotes the relay's reason within seconds, and says how to do without |
| Opened a closed port, and ran it again | By certmagic's schedule, the relay next asks after a minute and later after hours | It restarts a relay that failed before this run, which serves nobody anyway |
| Corrected `--acme-server`, and ran it again | The flag was ignored | It names the command that changes the issuer |
| Gave a name that leads to a private address, or to 0.0.0.0 | It passed the check, as if it were in the hosts file | Only loopback and the server's own private addresses pass so |
| Gave a name that also leads elsewhere, as a parked AAAA record does | It passed in silence | It warns. A refusal would stop those who spread one name over several relays |
| Gave the server's IP address | It was refused as no host name, though `node add` takes one | The relay gets a certificate for it |
| Pasted `https://NAME/`, a name with a space or a direction mark around it, or one in Cyrillic | It logged in, made the network's folder, and then refused the name | It takes them, and refuses a malformed name before it logs in |
| Gave an empty name, as an unset variable does | The relay made up a name | It is refused |

A relay's fault is cut to 256 bytes on its way to the operator, and the issuer's own words came last, after the name had been repeated three times. The fault now starts with those words.

**Renewal** had no fault. Two servers behind NAT had certificates of 13 minutes, one for a name and one for its address. Each relay renewed at its check after 10 minutes, and a client's fetches every 30 s went on past the first certificate's end.

**Tests.** `domain_linux_test.go` and `domain_test.go` in `internal/fleet/setup`.

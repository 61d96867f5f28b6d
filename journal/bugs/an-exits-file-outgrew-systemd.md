# An exit's file was too large for systemd

**Found by** an independent tester of the operator's tools, a model: `exit-file-outgrows-systemd`.

**How it showed.** With 400 relays of ten spares for cells, an exit's file had 1.6 MB. systemd passes a service 1 MiB at most. The tester showed that with `systemd-creds`, and ran no unit.

**Cause.** An exit with a firewall got every node's signed settings in its file, and those include a relay's delegations.

**Fix.** The file has the exits' settings, and as many of the newest relays' as fit. The exit gets the others from the log.

**Cost.** At the first deployment of such a fleet, the relays that were left out may be kept out until the operator has told an exit.

**Test.** `TestAnExitsFileFitsACredentialOfSystemd`.

# A guest passed the firewall by a name with a direct rule

**Found by** an independent tester of the fixes of LANs, a model. **It is fixed in part.**

**How it showed.** A router forbade its guests a private host beyond its uplink, such as the modem. With `--direct ir`, a guest reached it by any name under `.ir` that had that address.
Writing the test showed the same for a link-local address under `--tunnel-only`, with no rule at all.

**Cause.** The guest sends to a stand-in, and the client dials the real address from the machine itself. The real address cannot be given out, since it leads to the exit's private network.

**Fix.** For a guest, the client dials an address that is not public only if the name is not a public one, or its rule names more than a public suffix. A guest can then no longer choose the host by a name of its own.

| Other option, not built | Against |
|---|---|
| Refuse every private host | Containers would lose an office that the user has named with `--direct corp.example` |
| Give out the real address, and send it direct from then on | Traffic for the exit's host of that address would leave in the clear |
| Translate the stand-in in the kernel, so that the firewall sees the real address | The address is learned after the first packet has passed, in a burst or after a restart. The firewall would also still see the device, and not the uplink |

**Cost.** Guests lose a private host whose name is covered only by a public suffix, a keyword or a regular expression. A rule for its site or its address brings it back.

**Still open.** The firewall does not see a private host under a site that a rule names. If that site lets anybody choose addresses, as nip.io does, that is any host (`TestARuleForASiteLeadsNoGuestPastTheFirewall`).
[An attempt at that](a-guests-firewall-sees-the-host.md) was undone.

**Tests.** `TestANameThatAnybodyCanHaveLeadsNoGuestPastTheFirewall` failed without the fix. `TestAGuestReachesAPrivateHostThatARuleNames` and `TestOnlyAChosenNameLeadsAGuestToAPrivateHost` hold what must still work.

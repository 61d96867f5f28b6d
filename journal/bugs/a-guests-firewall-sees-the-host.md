# A guest passed the firewall by a site's direct rule

**Found by** an independent tester of the fixes of LANs, a model. It is what [an earlier fix](a-guests-own-direct-name.md) left open. **It is open: this attempt was undone.**

**How it showed.** A router forbade its guests a private host beyond its uplink. With `--direct office.ir`, a guest reached it by `wiki.office.ir`.

**Cause.** The firewall saw only the stand-in, and the client dialled the host from the machine itself.

**The attempt.** The firewall is shown the real address. One chain at the start of the forward hook writes it into the guest's packet, and one at the end puts the stand-in back.
The packet's route is chosen before that hook, so it can go nowhere but to the device, and the device sees what it always did. The address is put in place when the name is looked up.

The client dials a private address for a guest only if that was being shown when the packet came. A packet that came earlier, as for a stand-in from before a restart, is dropped, and its repeat is judged.

| Other option, not built | Against |
|---|---|
| Translate the stand-in with the kernel's NAT | The device would have to ask the kernel what each packet had meant, and a wrong answer leads to the exit's host of that address. |
| Send the firewall a trial packet | It would come by the device and not by the guest's link, which is what rules match. |
| Refuse guests every such host | Containers would lose an office that the user has named. |

**What it cost.**
- The first look-up of such a name takes 100 ms longer. If the stand-in is older, a guest's first connection takes a second longer, and its first datagrams are lost.
- A guest reaches only one IPv4 address of such a name, and no private one if the name also has a public IPv4 address. It reaches no private IPv6 address.
- A firewall's `reject` names the real address, which the guest does not recognise, so it waits as for a `drop`.
- Before Linux 5.12 the client has no table that goes with it, and nothing is shown. The firewall is passed there as before.

**Why it was undone.** With it, the test below passed, and so did one of a guest's first datagram to a forbidden port. An independent tester of the fix, a model, then found two faults that are commoner than the bug.

- Once the table existed, nft 1.0.6 aborted on listing the ruleset, and so on inserting a rule of the owner's (`tun-shown-table-crashes-nft`). The likely cause is the rule that loads a flow's destination by a key with no size.
- A guest never reached a name that gives one of two addresses in turn: 0 of 6 connections opened in 10 s (`tun-guest-never-reaches-balanced-host`). Each SYN's look-up replaced the address that the SYN had been shown with.

Both look mendable, by a key with a size and by dialling the address that was shown. Neither repair was built.

**Test.** `TestARuleForASiteLeadsNoGuestPastTheFirewall` is expected to fail.

# `kill-switch off` left guests' connections waiting for ever

**Found by** an independent tester, a model.

**How it showed.** After a crash the user lifted the switch and started the client again. A container's reader was never reset (`kill-switch-off-strands-guests`).

**Cause.** A new client finds such connections in the kernel's connection tracking, which `kill-switch off` must clear.

**Fix.** The command first resets them itself. It makes the device for a second, has each guest acknowledge, and answers with a reset. A raw socket would need another capability, and the guest's answer would have left in the clear.

The first version also reset the machine's own connections from before the switch, which an independent tester found (`kill-switch-off-resets-own`). Those from its own addresses are now left alone.

**Cost.** If there are such connections, the command takes a second longer.

**Tests.** `TestLiftingTheSwitchResetsWhatACrashLeftWaitingInAGuest` and `TestTurningTheSwitchOnAndOffLeavesTheMachinesOwnConnection`.

# An exit kept quiet about what it could not do

## Calls that a full exit dropped

**How it showed.** At exits with 128 MiB, the new calls of the users with the most sockets were silent for up to 40 s, and nothing said why.

**Cause.** An exit that had no memory, port or look-up for a flow dropped its datagrams. Only a flow that it had opened and then closed was reported.

**Fix.** The note that reports a closed flow now reports a refused one too, so earlier clients understand it. The client also logs `flow_refused`, since many programs ignore the end of a SOCKS control connection.
A first attempt covered only the flows that were refused memory, and logged nothing.

**Result.** In one run of 390 s with 20 clients, 96 of 558 calls had no reply in their first 5 s. For 53 the client logged a refusal within 5 s, and 37 began during or just after a fault of their link or of an exit.
The other six were silent for 5 to 9 s. Three crowded cores may explain those, but we did not trace them.

**Cost.** A program that heeds the notice gives up its flow, where a moment's shortage of ports used to cost it only a few datagrams.

**Tests.** `TestAFullExitTellsTheClientOfAFlowThatItRefuses`, `TestTheClientIsToldOfAFlowThatGetsNoPortOrLookUp`, `TestARefusedCallIsLoggedAtOnceAndThenSeldom`.

## Bytes that only the kernel had

**Cause.** Off Linux and under gVisor we cannot ask how much a destination has acknowledged, so the exit confirmed whatever its kernel had taken.

| Option | Outcome |
|---|---|
| Confirm nothing there | Not built. The end of an upload could never be confirmed either, so no stream would finish. |
| Refuse to start, and give the demo a hidden flag | Written, and dropped. The exit can tell by itself whether it is part of a real network. |
| Refuse to start unless the exit's address is on loopback | Chosen. |

**What remained.** An exit on loopback, such as the demo's, still counted what its kernel took on those systems. It now [confirms only what it can prove](what-a-kernel-without-counts-shows.md).

**Test.** `TestUnderGVisorAnExitStartsOnlyOnLoopback`.

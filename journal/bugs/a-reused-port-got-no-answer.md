# A dial from a reused port got no answer

Found by an independent tester of the carriers, a model (`reused-port-gets-no-answer`).

**How it showed.** A NAT restarted, and gave a new dial the port of an idle carrier that the relay had taken from its kernel. The dial was lost, and a request waited 6.5 s in place of 3.1.

**Cause.** The kernel's socket is deaf, and our own TCP dropped every SYN.

**Fix.** A SYN draws a challenge acknowledgement, as in RFC 5961. The dialler answers that with a reset, which ends the old connection, and its next SYN reaches the kernel. The request took 3.1 s again.
Challenges are limited to ten a second, as before, and a SYN alone ends nothing.

**Test.** `TestASynOnOurPortsDrawsTheAcknowledgementThatClearsThem` in internal/sys/usertcp.

# A port that was used again straight after a reset was refused

**Found by** an independent tester of `--tun`, a model: `tun-same-port-after-abort-refused`.

**How it showed.** A program aborted a connection and at once connected from the same port. Of 100 such connections, 63 were refused.

**Cause.** The stack queues segments for a connection and acts on them later. A SYN that is queued behind the reset finds no listener when the connection ends, and is answered with a reset.

**Fix.** The link holds a SYN until 50 ms after a reset between the same ports, unless the old connection is already gone.

**Cost.** Such a connection opens up to 50 ms later. A stack that is starved for longer than that could still refuse it.

| Lost | Why |
|---|---|
| Drop the SYN | The program would wait a second to send it again. |
| Wait for the stack in the device's reader | Every other connection would wait too. |

**Test.** `TestAPortCanBeUsedAgainStraightAfterAReset`.

## And after an abandoned connect

**Found by** a reviewer of `--tun`, a model. A program closed a socket that was still connecting, and connected from the same port. With under 0.3 ms between the first connect and its close, 496 of 3,000 were refused.

**Cause.** Such a close sends nothing. The stack was still in the first handshake, and answers a SYN with another number by a reset that refuses the new connection.

**Fix.** That reset does not leave. The old handshake still ends, and the program's kernel repeats its SYN. Of 3,000, none was refused and none took 0.5 s.

**Cost.** A kernel that has not seen the stale SYN-ACK waits for its usual timer, about a second.

**Test.** `TestAPortCanBeUsedAgainAfterAnAbandonedConnect`.

**Still open.** After one to three abandoned connects in a row, a reviewer, a model, saw 6 of 1,706 refused or reset, against 121 of 1,668 before the fix. Another run gave 1 of 1,500.
One way is known, though not shown to be the one in those runs: if the SYN comes again while the reset still waits to be written, the new connection's meter judges that reset, and lets it leave.
No fix has been tried. `TestAPortCanBeUsedAgainWhileTheDeviceIsSlow` is expected to fail.

# What a kernel without counts still shows

**The problem.** Off Linux and under gVisor, an exit on loopback confirmed every byte that its own kernel had taken. With a destination that had stopped reading, the confirmed offset was above what had arrived,
and an upload to a destination that had gone could be called whole. We had [thought that these kernels tell nothing](what-an-exit-cannot-serve.md#bytes-that-only-the-kernel-had). They give no count, but a confirm needs only a lower bound.

| Option | Outcome |
|---|---|
| Refuse to start on loopback too | Not built. The demo would not run on macOS or Windows. |
| Confirm only when the FIN is acknowledged | Not built. The client keeps what is unconfirmed, so an upload would stop after one window. |
| Have the demo's origin report what it read | Not built. It would serve no other destination. |
| Take a lower bound from what each kernel shows | Chosen, as `tcpsock.Stream.Proven`. |

| System | Bytes | The FIN |
|---|---|---|
| gVisor | A socket is writable only if its send buffer has room, and bytes leave that buffer when they are acknowledged. We shrink it for a moment, and poll. Its least size is 4 KiB, so that much stays unconfirmed until the FIN. | The state in `TCP_INFO` |
| macOS | `TCP_CONNECTION_INFO` says how much the send buffer holds. | The same call |
| Windows | With a send buffer of zero, a write finishes only when it is acknowledged. | `SIO_TCP_INFO` |

**Two traps.** A reset empties the buffer too, so the state is read after the buffer. And a connection is closed both after a reset and after the last FIN, so only its pending error tells which.
That error is reported once. It is taken only after the peer's FIN has been read, or the reader would mistake a reset for a clean end.

**What was run.** The tests in `internal/exit/egress/proven_linux_test.go` run under runsc. The code for macOS and Windows was compiled, but run on neither, and rests on our knowledge of those interfaces.
For that reason, and since no offset there is exact, an exit with a public address still refuses to start on all three.

# TCP in user space sent IP fragments once the path had narrowed

**How it showed.** A path narrowed to 1,400 bytes under a download, and a router said so. The relay went on with full segments, and its raw socket cut each in two: over 1,500 fragments in 15 s.
The kernel's TCP sends none, so they mark the relay, and a NAT that drops fragments cost two or three carriers.

**The fix has two parts.** The kernel may no longer fragment our packets, so a segment that is too large is simply lost. The sender then learns the size from its losses, as in RFC 4821.
When no segment of over 1,208 bytes has arrived for a second, or for three timeouts if that is longer, it sends no more than 1,208. After four more seconds of the same it sends 524.
An outage looks just like that, so it tries one larger segment at once, and again at gaps that double up to a minute.

| Option | Outcome |
|---|---|
| Losses alone | Built first. The pause of over a second cost a carrier, where ICMP spares the kernel's TCP both. It stays for paths that narrow in silence. |
| Also heed the kernel's refusal | Kept. ICMP leaves the size in the kernel's routes, and a larger packet then fails with `EMSGSIZE`. The helper passes that on, and the sender shrinks at once. |
| The same over IPv6 | A wrong guess: 277 messages came and the kernel noted none. It does so only for a raw socket with `IPV6_RECVERR`. A second socket, which is never read, now has that option. |
| `IP_PMTUDISC_DO` over IPv4 | Not used. By our reading of Linux, an unconnected socket then gives every packet the identification 0, which would be a new mark. |
| Our own IPv4 header | Kept. It forbids fragments, and each connection counts its identification up by one. |
| `IPV6_DONTFRAG` | A wrong guess. A raw socket of the TCP protocol still made 190 fragments of 100 KB. |
| `IPV6_PMTUDISC_DO` | Kept. It makes none. |

`TestNoFragmentLeavesWhenThePathNarrows` reads the kernel's counters in both families. `TestBothEndsGoOnWhenThePathNarrowsInSilence` narrows the path to four sizes at three rates of loss.

`TestAConnectionHearsWhatICMPSaysOfItsPath` has a real router, in both families.

**What is left.** A path that narrows in silence still pauses a transfer for about a second, and can cost a carrier. The sender falls to 1,208 or 524 bytes, and not to the size that ICMP names.
The identification still jumps at the moment of adoption. No socket option gives the kernel's count, and we did not try to read it from an outgoing packet.

**`--double-resends` is gone.** It was off because one comparison finds it, and [repeats](../repeats-ahead-of-loss.md) do its work. The fourth release, 66f486e9, is the last release that has it.
Its last commit is the parent of "Send no IP fragment from TCP in user space".

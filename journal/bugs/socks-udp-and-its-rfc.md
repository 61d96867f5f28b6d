# A SOCKS association hears one port, and ends at a half-close

**Found by** a reviewer who compared the code with RFC 1928, a model. No program was shown to suffer.

Section 7 has a relay filter by address alone, and ends an association when its TCP connection terminates. We built both readings, and kept neither.

| Tried | Result |
|---|---|
| Hear any socket of the same user | A second socket's datagram was sent on, and its reply went to the first (`TestAssociationDropsJunkAndStrangers`). On one machine all programs share an address, and the manual promises one sender. |
| Go on after a half-close, until Linux shows the socket closed | A program that half-closes and waits for our end hung (`TestAssociationEndsWithItsControlConnection`). For a program whose socket cannot be seen, a close looks the same. |

The RFC lets a server limit an association by the port in its request. A program with several sockets needs one association for each.

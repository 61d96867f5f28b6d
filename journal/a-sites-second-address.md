# A site's second address

**Problem.** The device accepts a connection before the exit has made it, which saves a round trip. Since release 0.5 a machine with guests gives programs real addresses, so the exit gets one address and not the name.
A program tries a site's next address only if the first does not accept. A site whose first address was down could therefore not be reached: 0 of 4 connections, against 4 of 4 in release 0.4.

| Option | Result |
|---|---|
| Give such names stand-ins again | Not built. Most large sites have several addresses, and guests could guess them again. |
| Dial by name whenever the address was given for one | Not built. Sites share addresses, so the connection could reach a host that does not serve the site that was meant. |
| Have the exit say when it has connected | Not built. The protocol has no such signal, a 0.5 exit would never send it, and every such connection would wait a round trip. |
| After a refusal, send the same bytes to the next address | Not built. A silent address takes the exit 20 s, and a program that meant one host would get another. |
| On ports 80 and 443, dial by the name in the request | Built in 68ce4d7c, and taken out. It spent no round trip, but a program that meant one of a site's addresses got another: all three requests to the second of two reached the first. It also overruled [a chosen resolver](bugs/the-exit-overruled-a-chosen-resolver.md). |
| **First try an empty connection** | Chosen. An exit of any release says when a destination has acknowledged a stream's end. The program's connection is accepted after that, or refused, or left unanswered, as with no tunnel. |

With it, 4 of 4 connections reached the second address, behind a first that refused and behind one that was silent.

An empty connection would use up a port that listens for just one, as FTP's do. So there is none to an address that is in use or has answered in the last ten minutes, nor to a site with one address.
There is none in an outage either, so that connections still wait through it.

**Cost.** The first connection to such an address waits one more round trip, and its server sees an empty connection before it. On a router that is the first connection to most large sites in ten minutes. We took that over a wrong server.

**What remains.** The client does not see the addresses that a program gets by encrypted DNS. On the web's ports, its first connection to a dead one is reset, and the later ones are tried first. On other ports each is reset.
The empty connection still uses up a port that listens for just one, if it is the first to a host with several addresses. Only a signal from the exit that it has connected would avoid that.

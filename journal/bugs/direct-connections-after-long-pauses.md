# Direct connections that failed after a pause of 1,000 s

**Found by** an independent tester of the clients, a model, who ran no control. No fault of ours was shown.

**How it showed.** On direct connections, an upload that began long after the server's half-close never arrived, and the download of a server that had long closed was reset.

**The control** ran the same pauses once, with a plain socket beside one that the proxy sent direct. It did not use `--tun`.

| After the pause | With no client | Direct through the proxy |
|---|---|---|
| The program uploads to a server that had half-closed | The write fails, and nothing arrives | The write succeeds into the client, and nothing arrives |
| The program reads 300,000 bytes from a server that had closed | 128,085 bytes and a reset | Whole |

So both happen with no client. We take the first for the lab's NAT, which forgets a half-closed flow, and the second for the server's kernel, which gives up on a closed socket. We traced neither.

# Strangers can see an exit's control port

**Found by** the model that made two fixes, as their cost. **It is open, and no further fix was built.**

**How it shows.** With `--operator-from`, the control port should be silent to strangers. It answers whoever later has [a retired exit's address](a-retired-server-that-comes-back.md).
It also answers everybody for 10 s, if [a machine's exits start together and no exit elsewhere answers](a-server-that-missed-a-change-of-exits.md). It serves none of them, but its certificate names Larchway to one who guesses the exit's number.

**Cause.** The filter sees only a SYN's source. A retired exit that returns looks like the next owner of its address, and a successor that the exit has never heard of looks like any stranger.
To close the port in either case brings back a server that serves revoked accounts, which is worse.

**What is left to try.** A SYN could carry a proof that the filter can check. Earlier releases send none, so their addresses would still have to be admitted.

**Tests.** `TestTheNextOwnerOfARetiredExitsAddressSeesNoControlPort` and `TestAServerThatWasDownShowsAStrangerNoControlPort` are expected to fail.

**Fixed later, for the certificate.** The port must be open at times, so the filter alone could not do it. An exit now shows its certificate only after a knock: one ALPN name, an HMAC of the exit's number under the authority's public key.
Every stored node file has that key, so none changes, and an exit of the fourth release ignores ALPN, so new callers reach it. The operator's pass already fills ALPN, and counts as a knock whatever its age.

- A new secret in the node files would have needed new files everywhere. The root certificate's signature is known to nodes alone, but its bytes depend on the Go release that made it.
- A knock in the server name would also keep the product's name off the wire, but exits of the fourth release refuse any other name. That leak to a watcher remains.
- Callers of the fourth release do not knock. They are excused at the addresses of nodes in service, in the `operator-from` ranges, and wherever a trunk comes from. A retired exit's address is none of those.

The open port still shows, which the manual states as a limit. The two tests that wanted it closed became `TestAServerThatWasDownShowsAStrangerNoCertificate` and `TestTheNextOwnerOfARetiredExitsAddressIsShownNoCertificate`.

**Fixed later, for the operator's calls.** Those cross the censor's network, and their hello had the product's name twice: as the server name, and in the certificate inside the pass.
Commands, monitors and the service now send no name, and mask the pass under a key that derives from the authority's public key. `TestAWatcherReadsNoNameInAnOperatorsCall` shows it.

- Exits of release 0.5 refuse that hello, and commands are upgraded first. So a hello that is refused is repeated in the old form, at the cost of a second connection. A censor who resets the first thus sees the second.
- Calls between nodes keep the name. They do not cross the censor's network, and the mesh would need the same repeat at three places.
- The open ports are unchanged. `node bulk` cannot learn the operator's public address, since it calls no server, and a wrong guess would lock the operator out.

# A rival's trunk, and an old process that a silent flow keeps

## A refused relay kept its trunks

**Found by** the model that made exits refuse a node whose id is another's ([a restored folder](restored-folder.md)).

**How it showed.** The second relay seemed to its clients to reach every exit, while their answers went to the first. Each of its handshakes also took the first one's trunk for 2 s.

**Cause.** Only the directory refused it. A trunk knew a relay by its id alone.

**Fix.** While a relay is heard from the address in its record, an exit drops and refuses trunks that show another key for its id from elsewhere.

To have a refused relay give up its own trunks lost, since an exit with a stale file can refuse the true one.

**Cost.** A relay that gets a new key and a new machine while the old one runs waits for its record to reach the exit. Nothing changes for one that sends from another address than its record's.

**Test.** `TestAnotherNodeWithARelaysIDKeepsNoTrunk`.

## A silent UDP flow keeps an old process

A lead of an independent tester of the core, a model, and still open. After an upgrade the old process stays for a socket that its user never closes, as it does for an idle stream, and counts
towards the eight. `upgrade --finish` ends it.

| Option | Against |
|---|---|
| Close the flow after some silence, as 14d9d8e did | The manual promises that an upgrade changes no flow's port, and a flow may only listen (`listener-cut-by-upgrade`). |
| Hand the socket to the new process | The flow would have to join another session, which only the client can name. That needs a new message at both ends, and old clients would still keep the process. |
| Hand over the whole session once it has only flows | It needs nothing of the client. But a session's keys, counters and paths would become a format that every later release must read. |

No limit on silence can be right: until its datagram comes, a flow that waits for one looks just like a flow that has been forgotten. So the first option trades 30 MB for a lost datagram, however long the limit.

We built only the first, with a limit of an hour in an older process. `TestAnOlderProcessLetsGoOfAFlowThatHasLongBeenSilent` then passed, but a flow that had listened for two hours was closed, with memory to spare.
It did not land, and that test is expected to fail.

## A 513th flow closes the stalest

**Found by** an independent tester of the core, a model (`many-flows-evict`). With 520 later associations open, one that only listened went deaf, and its next datagram had another port.

**Cause.** An exit kept 512 flows for a session, and the client opened any number. Only the client can tell a program of a refusal.

**Fix.** The client refuses a 2,049th socket, as it does a stream. An exit keeps twice as many for an account, since closed ones stay for seconds, while its pressure is under 0.35
and the account holds under a quarter as many UDP ports as are left. Without the last, 750 open sockets took an account's whole share at an exit with 4,096 descriptors, and new flows were dead
(`udp-new-flows-dead-at-few-descriptors`, by a reviewer, a model; `TestAnAccountThatIsShortOfPortsKeepsOnlyTheAssuredFlows`, `TestPortsAreToSpareOnlyFarBelowAnAccountsShare`).

**Lost.** Refusing at 512, which programs that make an association for each look-up reach. Refusing at the exit, where nobody is told, and flows that the client has closed would count.

**Cost.** A program that leaves 2,048 sockets open leaves none for others, look-ups included, and holds 330 MB of an exit's budget if that is to spare.

**Left open, until [a later change](a-full-exit.md).** Above that pressure, which an exit with the default budget reaches with about 3,300 flows, or with few ports, a session has 512 as before. To refuse the new flow there would be as silent.
`TestAFlowThatListensOutlivesACrowdAtABusyExit` is expected to fail.

**Tests.** `TestAFlowThatListensOutlivesACrowdOfLaterOnes`, `TestFlowsBeyondTheAssuredStayOnlyWhileThereIsRoom`, `TestOnePacketConnTooManyIsRefused`.

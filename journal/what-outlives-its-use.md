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

| Option, none of them built | Against |
|---|---|
| Close the flow after some silence, as 14d9d8e did | The manual promises that an upgrade changes no flow's port, and a flow may only listen (`listener-cut-by-upgrade`). |
| Hand the socket to the new process | The flow would have to join another session, which only the client can name. That needs a new message at both ends, and old clients would still keep the process. |

No limit on silence can be right: until its datagram comes, a flow that waits for one looks just like a flow that has been forgotten. So the first option trades 30 MB for a lost datagram, however long the limit.

`TestAnOlderProcessLetsGoOfAFlowThatHasLongBeenSilent` is expected to fail.

## A 513th flow closes the stalest

**Found by** an independent tester of the core, a model (`many-flows-evict`), and still open. With 520 later associations open, one that only listened went deaf, and its next datagram had another port.

An exit keeps 512 flows for a session. Beyond any such bound it must close an old flow or refuse a new one, and by the same argument it cannot know which old one is still wanted.

| Option, none of them built | Against |
|---|---|
| Refuse the new flow, at the exit or the proxy | One program that leaves its sockets open would end UDP for the whole machine, look-ups included. |
| A higher bound | It only moves the fault, and lets such a program hold all of its account's ports, after which new flows get none. |

`TestAFlowThatListensOutlivesACrowdOfLaterOnes` is expected to fail.

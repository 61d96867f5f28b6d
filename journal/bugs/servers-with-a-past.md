# Servers with a past

**Found by** an independent tester, a model, who followed the manual on servers that had been edited, seized or replaced. All four came with [the server's record](../a-record-for-each-server.md), and no release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A run replaced the operator's `PAGES_FLAGS`. Pages that were off, or at `localhost` behind a proxy, came back on the public port. With a continued line it left a broken file. An `API_FLAGS` with no `--listen`, or in single quotes, failed the run. | Flags that setup could not read counted as missing, and it looked for the API on a free port. | It reads both kinds of quote and continued lines. Only a move replaces flags whose address it cannot read. | `TestARunKeepsTheFlagsThatTheOperatorWrote` |
| A CDN's former origin got the accounts service and a new key, even with `--relay-only` after its seizure. | Both servers' records named the CDN for good. | A finished move takes the host from the other record. | `TestAServerThatACDNHasLeftGetsNoNewKey` |
| After the seizure of the addresses' server, `--accounts-only` for their former server ended well, and new links still named the seized one. | Only a server with no service in its record took them over. | Any does, once the named server has no key in force. | `TestTheAddressesGoBackFromAServerWhoseKeyIsRevoked` |
| A server that release 0.5 had set up afresh after a seizure still counted as seized. Commands would not use its ssh, so a new home address locked the operator out, and setup refused to mend its lost disk. | Only the record said that a server had been rebuilt, and 0.5 wrote none. | Nodes that were added after the seizure say so too. | `TestAServerThatAnEarlierReleaseRebuiltIsNotTakenForSeized` |

**Cost.** A run no longer puts back a `PAGES_FLAGS` that was emptied by mistake. It warns that the addresses do not answer, and `--pages-url` mends them.

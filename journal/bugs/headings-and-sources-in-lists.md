# A list's heading, or a rule for senders, sent sites direct

**Found by** an independent tester of the clients, a model, as leads that it had no time to run.

**How it showed.** A direct list that was saved from a spreadsheet with the heading `Site` sent all of `.site` direct. Clash's `IP-CIDR,10.0.0.0/8,DIRECT,src`, which is for senders, sent those destinations direct.

**Cause.** Any bare word is a top-level domain, and `src` was passed over like options that do not change a rule's meaning.

**Fix.** Both are errors that name their line. Only seven words count as headings, and only as the first entry of a direct list, since lists of blocked top-level domains have those words too.
A tester of the fix, a model, got a heading through under a title or an empty cell, so those no longer count as entries.

**Cost.** A client with such a list does not start until the line is changed. The same heading in a block list still blocks that top-level domain.

**Tests.** `TestAClashRuleForSourcesIsNoRuleForDestinations` and `TestAColumnsHeadingSendsNoTopLevelDomainDirect` failed without the fix.

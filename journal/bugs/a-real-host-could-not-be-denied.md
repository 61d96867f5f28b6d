# `fleet deny` refused the names of real hosts

**Found by** an independent tester of the operator's tools, a model, as a lead.

**How it showed.** `fleet deny --add r3---sn.googlevideo.com` was refused as malformed. So was any name with an underscore.

**Cause.** The name was checked by the strict rules for international names, which browsers and resolvers do not apply.

**Fix.** It is mapped as a browser does, and may then have letters, digits, hyphens and underscores. The two other readers of domain names allowed such hyphens already.

**Cost.** An exit of an earlier release passes over such a rule until it is upgraded.

**Test.** `TestARuleCoversWhatItNamesAndNoMore` was seen to fail without the fix.

# A Clash rule set outranked a flag with the same text

Found by an independent tester of the clients, a model (`clash-list-outranks-flag`). With `.mail.example` in a `--direct-file` and in `--tunnel`, the site went in the clear.

**Cause.** Clash's forms cover less than a user's pattern of the same spelling, and so won as the more specific.

**Fix.** A user's rule for a domain removes a list's bare, `.` and `*.` entries for it, as it already did a hosts file's. `full:` and `DOMAIN,` entries stay, since a user can write `full:` too.

**Test:** `TestAUserCanOverruleAClashRuleSet`.

# A revoked namesake hid an account

Found by an independent tester, a model (`revoked-namesake-hides-account`).

**How it showed.** A name had two accounts, and the operator revoked the newer by its id. Once the older had expired, `user set` called it revoked, `user add` gave its name away, and `user revoke` succeeded without ending it.

**Cause.** Commands went by the newest holder unless another was unexpired. The API had a better rule of its own.

**Fix.** Both use `StillHolds`. A revocation by name must still spare an older namesake when it is repeated, and nothing in a row said how its account had been chosen. So a revocation by id or by link, or after a lost race for the name, marks the account as withdrawn, and the name then means the other. Without the mark, as after release 0.5, the command reports the older account and asks for `--namesakes`.

**Cost.** One empty cell, only in an account that has a namesake.

**Tests** (cmd/larchway): `TestAnExpiredAccountKeepsItsNameOnceItsNamesakeIsRevokedByID`, `TestARevocationByNameTellsOfAnExpiredNamesakeAndSparesIt`.

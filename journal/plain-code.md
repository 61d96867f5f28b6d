# Plain code, and the product's size

A review of 66f486e9 found its functions short only because they were compressed. Fields were changed in the headers of ifs, and conditions had many unnamed terms.

## What was done

| | 66f486e9 | Release 0.5 |
|---|---|---|
| Headers of ifs that change a field or only make a call | 640 | 4, each after an `else` |
| Conditions of four or more terms | 710 | 727 |
| Those in `pilot` | 210 in 12,412 lines | 202 in 14,080 |

A program that reads Go's syntax made these counts. They leave out tests and the lab.

- The headers were rewritten by a program, 786 of them in one commit, since that change cannot alter behaviour. `TestNoIfChangesAFieldInItsHeader` keeps them out.
- About 30 conditions of six or more terms got names by hand. **That is a small part of them.** No program can do it, and `Due` is a query that also sets a timer, so the order of terms can matter.
- The arbiter has a table of its rulings. All 17 times in it were written down from the constants before the test first ran, and all held.

Each of the two rewrites left the packets of 200 to 300 simulated seeds the same.

## What was not done

- `Due` and its kin still have side effects, and most constants of the protocol still stand beside those of tuning.
- "Budget", "pool", "ledger" and "stand-in" keep their several meanings in the source.
- The tests that replay a fixed seed are still there, and few tests of `exit` and `fleet/gossip` use `testing/synctest`.
- The session's own guesses at a late link remain, since [their replacement lost](light-loads-and-late-links.md).

## What was deleted

`dial.CountReported` and `--double-resends` are gone, and 66f486e9 is the last release with each. So is the code that served only programs of releases 0.1 to 0.3, such as the state `outdated` and the call `/v2/mark`.

## Size

These are lines of Go, without tests and the lab. The product grew by 19%.

| Folder | 66f486e9 | Release 0.5 |
|---|---|---|
| `internal/advice` | 2,209 | 2,636 |
| `internal/base` | 2,639 | 2,869 |
| `internal/carrier` | 9,043 | 11,092 |
| `internal/cli` | 798 | 1,119 |
| `client` | 2,585 | 3,424 |
| `cmd` | 4,261 | 5,735 |
| `internal/cover` | 1,255 | 1,501 |
| `internal/dial` | 2,321 | 2,512 |
| `internal/exit` | 13,159 | 13,876 |
| `internal/fleet` | 29,234 | 35,338 |
| `internal/front` | 15,867 | 18,589 |
| `internal/join` | 1,224 | 1,334 |
| `internal/metrics` | 249 | 249 |
| `internal/pilot` | 12,412 | 14,080 |
| `internal/relay` | 2,474 | 2,846 |
| `internal/session` | 11,722 | 14,591 |
| `internal/standby` | 1,296 | 1,278 |
| `internal/sys` | 6,788 | 9,243 |
| `internal/trunk` | 1,938 | 2,064 |
| `internal/upgrade` | 1,429 | 1,435 |
| All | 122,927 | 145,843 |

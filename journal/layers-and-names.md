# Layers and names

## The problem

A review of f667ee8 found the code hard for an outsider to place and to read. The lowest packages imported higher ones, some packages shared a name, and many identifiers were metaphors with more than one meaning.
No test checked any of this.

This change mends those without changing behaviour, a stored format or the wire. Admission and accounting had already left `exit`, for `exit/admission` and `exit/accounts`.

## Layers

`internal/layers_test.go` orders the folders in twelve layers. It parses imports and ignores build tags, so one run of about 0.1 s covers every system. On the earlier code it reports these six faults.

| Fault | What we did | The alternative |
|---|---|---|
| `base/metrics` imported `upgrade`. | It is now `metrics`, since it is a node's server and no small shared part. | An interface for three methods of one type would have hidden the dependency, and added a case for nil. |
| `sys/uplink` imported `dial`. | It is now `dial/uplink`. | Moving `dial.Route` down would have made the pilot import a package that opens sockets. |
| `sys/usertcp` imported `session/rate`. | The pacer, which is all that it used, is now `base/pacing`. | Moving all of `rate` would have put the session's controller in `base`. |
| Two packages were `directory`. | The client's is `pilot/contacts`. | The fleet's is named in 69 files, and the client's in 5. |
| Two were `proxy`, and two `tun`. | The lab's are `middlebox/sockbox` and `middlebox/tunbox`. | `client/tun` is public. |

`lab/ways` and `lab/e2e/accounts` still share names with other packages. They hold only tests, so nothing imports them.

## Names

| Was | Is |
|---|---|
| estate | `HandoverState` |
| bequest | `HandoverRecord` for a session, and `Snapshot` for advice |
| forebear | `Predecessor` |
| testimony | `primaryStatus` in failover, `TallySnapshot` in advice, and `signedSerials` in the directory |
| deposit, of a port record | `Backup` |
| witness, of those | `BackupSerials` |
| depot | `parcelStore` |
| heir | `nextIdentity` |
| ousted, rival | id conflict |
| stillborn | `FrozeAtOnce` |
| doubt, as a number | `hazard` in cells, `margin` in the tls carrier, and a prior in two estimators |

Renaming by text is unsafe where a name is also data: "testimony" is a JSON key, a file's name and the label from which a key is derived. So only identifiers and comments were rewritten.
We then compared each file's tokens before and after, with identifiers masked, and only tests' messages differed. Older entries keep the old names, those of tests too.

`standby.Deposit` and *vigil* stay, because [the wire's description](../docs/reference/wire-join.md) defines them. *Doubt* stays where it has its everyday meaning.
Two types are still called `Ledger`. `internal/doc.go` explains those, and the commonest other words that the glossary lacks.

## Copies, dead code and long files

We expected to merge and delete code, and found none that should go.

- **Copies.** A search of 1,813 files for runs of six like lines gave 491 pairs, and most of the 200 longest were lists of imports or constants. We searched again without those lists and without tests, for runs of four lines.
  That gave 23 pairs with the same text. The longest are idioms, such as taking a lock and checking for `closed`. Tests repeat some setting up, which we left so that each can be read alone.
- **The review's two copies** differ in what they must do. The client's table of UDP names looks a name up once, while the exit's searches its addresses with the user's datagrams.
  The simulator's mesh does repeat the real one's rules. To share them, `exit/mesh` would need a core without I/O, which is a redesign of the code that failover rests on.
- **Dead code.** With tests counted, `deadcode` finds only two functions and an example unreachable on all of Linux, Android, Windows and macOS, and they belong to the public `client/tun`.
- **Long files.** The longest outside the tests has 473 lines. Five had a second job, and were split: `authority/nodes.go`, `mesh/mesh.go`, `pilot/link.go`, `swarm/plan.go` and `swarm/machine.go`.

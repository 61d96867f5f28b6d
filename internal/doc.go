// Package internal has no code. Its tests keep the packages below it in layers,
// and their names distinct. docs/design/overview.md says what each package is for.
//
// The code uses the words of docs/reference/glossary.md, and these too:
//
//   - bulletin: a relay's report to every exit of the networks on which it works or is blocked.
//   - deposit: a session's copy that a standby passes to another exit after losing the primary.
//     In paths and JSON keys the word means a backup of an exit's record of UDP ports.
//   - head: the newest of a node's processes after an upgrade. The others are older ones.
//   - juror: an account whose reports count most for one relay, which it cannot choose.
//   - ledger: in package standby, what one exit knows of one session. In fleet, a node's copy of the log.
//   - mesh: the links between exits, which carry standby copies and heartbeats.
//   - pledge: the primary's promise to connect no stream until the standby has noted it.
//   - vigil: an idle second connection between two exits, whose closing shows that a process has died.
package internal

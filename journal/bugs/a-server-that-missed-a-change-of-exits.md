# A server that was down while the other exits were replaced never found the new ones

**Found by** an independent tester of the operator's tools, a model: `returning-server-walls-out-new-exits` and `setup-cannot-mend-stranded-relay`.

Its disk named only exits that were gone.

**With exits.** The new exits called, and its firewall dropped them. Its two exits vouched for each other, and served a revoked account until the operator ran `fleet sync`.

| Option | Outcome |
|---|---|
| Admit nobody until an exit elsewhere answers | A network of two servers would stop if one rebooted while the other was down. |
| Let exits in by a secret source port | A NAT changes it, and anyone on the path can copy it. |
| **Open the control port for 10 s** when only exits on the same machine have vouched at its start | Chosen. One call brings the new exits' records. |

**Cost.** For those 10 s a stranger can see the port. A revoked account can be served until the first call, and is then cut off. A server that was cut off, and never restarted, still needs `fleet sync`.

**With only a relay.** `setup` gave it a new file, which a running relay does not read, and then blamed a firewall. A reload did not help, since systemd copies the file only when the unit starts.
`setup` now restarts a relay that no exit has heard for 12 s. The tester's stand-in for systemd ignored `restart`, so its case passes only once that verb is added.

**Tests.** `TestAServerThatWasDownHearsOfTheExitsThatReplacedTheOthers` and `TestASecondRunMendsARelayThatKnowsOnlyRetiredExits`. Both fail without their fixes.

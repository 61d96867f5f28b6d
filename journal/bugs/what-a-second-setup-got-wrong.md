# Five faults of `setup`

**Found by** an independent tester of the operator's tools, a model.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `setup-by-private-address-locks-out` | After `setup` over a private link, no command reached an exit, so nothing could be revoked. | The firewall admitted only the source of the ssh login. | If that source is private or of the other family, `setup` opens seven connections to the relay. It admits the one address that the server sees gain just seven. | `TestAnOperatorWhoLogsInOverAPrivateLinkIsAdmittedByTheExits` |
| `setup-fails-once-first-has-expired` | An upgrade or a second server ended with status 1, and its ports were not printed. | A failure of the invite ended the command. | The report comes in any case. An account that has ended is passed over, unless `--name` asks for it. | `TestAFirstAccountThatHasEndedNeitherFailsARunNorReturns` |
| `setup-reissues-revoked-account` | An upgrade issued an account with no limits in place of a revoked one. | Revoked was taken for missing. | As above. An upgrade also makes no account that it was not asked for. | The same |
| `setup-cannot-put-back-all-files` | With all nodes' files deleted, `setup` said that another server ran them. | A server with no such file was taken for another machine. | It is the same machine if a process of ours there has the node's port. | `TestASecondRunPutsBackAllTheNodesFiles` |
| `setup-cannot-upgrade-full-server` | `--upgrade` reloaded no node of a busy server, and blamed a firewall. | It waited for every node to be `ok`. | `full` will do. An upgrade also goes on, with a warning, past a node that is `disk-fault`, `behind` or `outdated`; no test covers those. | `TestAServerThatIsFullCanBeUpgraded` |

To leave the firewall off after a private login lost, since the exits' ports would then answer scans.

A tester of the first fix, a model, found that it came after the wait for the exits, which never ends well if sshd forbids forwarding (`setup-private-link-without-forwarding`).
It now comes first, so the manual's cure for such a server works. `TestAPrivateLinkWithNoForwardingNeedsOnlyARestartOfAnExit` was seen to fail before that.

It also comes again after that wait, since another tester, a model, showed that a relay may start later (`setup-private-link-slow-relay-locks-out`). Only that script tests this.

After the fifth fix, the upgrade in `TestAServerIsStillKnownAfterItsRelayHasMovedToItsOtherAddress` failed once, and its message was lost. We guessed at a relay that was still moving, and gave a fault 12 s to pass.
That guess was wrong, and the test then failed in CI. The relay had not yet heard of its move, so its last announcement said `ok`. `setup` installed its new file and reloaded it, which it refused because the file had another address.
An announcement does not say where the relay is, and a refused reload does no harm. So `setup` now repeats a relay's reload for up to 12 s, which also delays the report of a lasting refusal.
With 24 or 32 at once, the test failed in 6 runs of 48 before, and in none of 96 after. `TestAnUpgradeOutlastsARelaysPassingRefusal` fails without the fix.

**Cost.** A run can end with status 0 and no invite, and then says why. A first run over a private link signs the exits' settings twice.

The four tests were seen to fail without the fixes.

# Stand-ins on a full disk

**Found by** an independent tester of the clients, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `tun-full-disk-stand-in-wrong-site` | After a reboot, a kept address led to another site | The place could not be saved, so each run began at the same one | It is written in place, or else removed. On a read-only disk a run begins at random |

A state folder that is put back from an image has [its own entry](stand-ins-after-a-restore.md).

**Test.** `TestAFullDiskRepeatsNoStandIn`.

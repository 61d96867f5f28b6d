# A relay that lies in its reports

**The problem.** [One controller](one-controller-for-tcp.md) paces all of a phone's tls carriers by their relays' reports. Only the resends and the delays in a report were bounded, and the promise of isolation says that one relay cannot stall a session.

We changed one relay's reports in 18 ways, on each of three carriers, in the model's main job at 3% loss. The relay still passed every packet, so no carrier failed.
Cells are fetch p95 in seconds and the download in Mbit/s, for one seed. With no lie they are 0.25 and 13.

| The relay says | Before | What stops it |
|---|---|---|
| There is no queue and no loss | Fetches failed, and the controller allowed 3 Gbit/s on a link of 20 Mbit/s | It is discredited when the rate is four times what receipts have ever shown, and packets pile up |
| Nothing arrives | 0.59; 0.5 | It is discredited when the client has receipted more than the relay has counted |
| The client's window is shut, or tiny | Fetches failed; 0.3 | It is demoted |
| It resends much | 0.59; 3.5 | It is demoted, and may charge only for what has no receipt |
| Half is lost | 0.33; 6.7 | It is demoted |
| Trains arrive slowly | 0.58; 8.9 | It is demoted, and its trains are ignored |
| The round trip is nothing | 0.26; 5.4 | The controller's round trip is at least three quarters of the quickest receipt's |
| A box reassembles, so it must govern the carrier | 3.1; 13 | If most paths are steered, bulk keeps to those |
| One packet's fate, 500 times in each report | The measured loss was wrong | Each fate counts once |

Afterwards, all but the first leave fetch p95 under 0.6 s and the download over 10 Mbit/s. With the first, fetch p90 was 0.24 to 0.61 s and no stall reached 0.7 s, on three links and for each carrier.

## The two remedies

A *discredited* relay's path is avoided and its reports are ignored, for 30 s and then twice as long each time. The controller starts afresh. That needs proof from receipts, which a relay cannot forge.
A *demoted* relay's path only loses the bulk, for 30 s. That needs no proof, since it is also right for a path that really is worse than the others. Its losses still count, in proportion to the little that it then carries.

| Option | Against |
|---|---|
| End the steering of the whole uplink at any doubt, as the governors are isolated by design | It was not built. At 30% loss the governor's fetch p99 is 14 s, so one false alarm would cost more than most lies |
| Believe the worst of the relays' delays | It was not built. One throttled path would then slow all |
| Check each delay against its receipt | A receipt waits behind holes, and a download at 3% loss always has one |

## What failed

- Conviction alone did not stop the flood. By then the exit had given the relay 4 MiB, whose resends filled the link for ten seconds. So while the rate is unconfirmed, a path may hold only 512 KiB more than has lately been receipted.
- After the flood, the test for a policer had found a limit of 60 KB/s, and took over 15 s to double it. So the fresh start also ignores two seconds of losses.
- The first thresholds accused honest relays 31 times in 32 runs on eight links, two of them of flooding. Under a policer for each flow, fetch p99 went from 1.3 to 3.5 s. A path must now be the worst in four audits in a row, and one that reports a queue is not accused of hiding it.
  That left 10 demotions, 8 of them under that policer, and no link clearly slower than before.

## What is left

A relay can still delay the packets that it is given, as it could with no reports, and can flood its client's link with bytes of its own. A lie that stays under these thresholds goes on: it can waste about a third of what its path sends, or keep the link's queue full.
A session's only working relay is believed whatever it says.

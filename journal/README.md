# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Figures are from the
time of the decision; [the manual](../README.md#manual) has today's. [Bugs](#bugs) follow the decisions.

| The whole | |
|---|---|
| [Starting decisions](starting-decisions.md) | What experiments settled before there was any code |
| [The baseline](baseline.md) | The first whole version, and its figures |
| [The second release](the-second-release.md) | Its figures beside the first, and what the checks left untraced |
| [The first release's figures](figures-of-d55d350.md) | What later entries compare with |

| The session | |
|---|---|
| [Four carriers or one](four-carriers-or-one.md) | What spares buy over one carrier that resumes |
| [Repair](repair.md) | Sending repair ahead of loss, and how much |
| [The slowest fetches](the-slowest-fetches.md) | Which users' repair failed, and why |
| [A newcomer's first seconds](first-seconds.md) | What sets the p99 of a crowd that has just arrived, and its floor |
| [Networks that nobody tuned to](untuned-networks.md) | Jitter, slow uplinks and fades |
| [Chained requests](chained-requests.md) | Why replies on an old connection got too little repair |
| [Calls](calls.md) | Repair and receipts inside a call's own packets |
| [Datagram bursts](datagram-bursts.md) | Why large datagrams vanished on a link with no loss |
| [Rate control](rate-control.md) | Finding the link's rate when loss means nothing |
| [Runs](runs.md) | Sending bulk in batches without delaying short flights |
| [Slow links](slow-links.md) | Throttles, slow policers and longer routes |
| [Standing streams](standing-streams.md) | Keeping every stream moving behind a throttle |
| [Probing](probing.md) | How often to ask a quiet carrier, and crowds behind one queue |
| [Three seconds](three-seconds.md) | One clock for a frozen carrier, and how much margin |
| [Session memory](session-memory.md) | Lending memory that may be held for five minutes |
| [Open link](open-link.md) | Top speed and CPU when nothing is in the way |

| The client | |
|---|---|
| [The pilot](pilot.md) | One planner with no I/O for dials, joins and failover |
| [The dial gate](dial-gate.md) | Counting connections as the censor does |
| [The ledger](ledger.md) | One rule for the dial limit, one for the promised dials, and their price |
| [Address changes](address-changes.md) | Keeping the limit when a NAT moves flows unseen |
| [Routes](routes.md) | Spending no dial that cannot leave the machine |
| [Validation](validation.md) | Meeting a freeze before the user does |
| [Throttled flows](throttled-flows.md) | Telling them from a slow link |
| [Overload](overload.md) | Keeping pings and dials from feeding a saturated link |
| [All freeze](all-freeze.md) | Getting payload out of six frozen connections a minute |
| [Cut streams at the proxy](cut-streams-at-the-proxy.md) | Making a cut look like a cut to the application |
| [Whole-device mode](whole-device-mode.md) | Routes and names behind a TUN device |
| [HTTP/3 in the tunnel](http3-in-the-tunnel.md) | Why browsers are turned to TCP |
| [Client memory](client-memory.md) | What fills the process, and how it shrank |

| Carriers and relays | |
|---|---|
| [Takeover or datagrams](takeover-or-datagrams.md) | Why the quic carrier leaves QUIC after the handshake |
| [Handshakes under loss](handshakes-under-loss.md) | Making a dial short and small |
| [Login without a clock](login-without-a-clock.md) | Telling a client from a prober |
| [TCP in user space](tcp-in-user-space.md) | Reading out of order, and sending without the kernel's backoff |
| [Calls over TCP](calls-over-tcp.md) | Collapsing resends for a peer that reads in order, and the fetches' gap |
| [What a tls path may hold](what-a-tls-path-may-hold.md) | Progress on a lone, slow carrier |
| [UDP blocked](udp-blocked.md) | The design that this replaced: governing the kernel's TCP |
| [TCP timeouts](tcp-timeouts.md) | How that design coped with bursts of loss |
| [The site's memory](site-memory.md) | What a stranger can hold at a relay |
| [Relay capacity](relay-capacity.md) | Fitting a relay into one core and 256 MiB |
| [Trunks](trunk.md) | Who watches a trunk, and what a handshake may change |

| Failover | |
|---|---|
| [What an acknowledgement waits for](what-an-acknowledgement-waits-for.md) | Where a byte must be before it is confirmed |
| [Client as arbiter](client-as-arbiter.md) | Why the client decides who its primary is |
| [Fast failover](fast-failover.md) | Taking over in under a second |
| [Requests that outlive an exit](requests-that-outlive-an-exit.md) | Resending only what never reached a destination |
| [Session keys](session-keys.md) | Why no exit can join another's session |
| [Five minutes](five-minutes.md) | Whose clock ends a session |
| [Upgrades](upgrades.md) | Replacing a node's program with no reset |

| Exits | |
|---|---|
| [Exit capacity](exit-capacity.md) | A gigabit for 5,000 sessions, and what gives way under overload |
| [Run to completion](run-to-completion.md) | Loops in place of goroutines, at exits and relays |
| [A cheaper exit](cheaper-turns.md) | Huge pages, larger batches and fewer wake-ups, and what did not pay |
| [Rations](rations.md) | Keeping every stream and every join moving at an overloaded exit |
| [Starved exits](starved-exits.md) | Why an exit short of CPU lost its sessions, and how it keeps them |
| [Kernel buffers](kernel-buffers.md) | Holding destinations' sockets to a budget |
| [Narrow streams](narrow-streams.md) | Charging an idle stream for less memory |
| [Fair shares](fair-shares.md) | Tables that no one holder can fill |
| [UDP ports](udp-ports.md) | Keeping a closed flow's datagrams from the next user |
| [Names at the exit](names-at-the-exit.md) | Caching answers and racing addresses |

| The fleet | |
|---|---|
| [Invite format](invite-format.md) | Twelve whole relays in one link |
| [Account terms](account-terms.md) | Quotas, renewals and a monitor with no central service |
| [Relay assignment](relay-assignment.md) | Which relays an account learns of |
| [Shared knowledge](shared-knowledge.md) | Learning which relays work, in spite of liars |
| [Relays that move](relays-that-move.md) | Leaving a burned address with the authority offline |
| [Mirrors](mirror.md) | Finding relays through a server that nobody trusts |
| [Spreading records](spreading-records.md) | Why records travel by visits |
| [One key less](one-key-less.md) | Dropping the gossip key, and waiting for exits' disks |

| The lab | |
|---|---|
| [The middlebox](middlebox.md) | How it is built, and what it counts |
| [The simulator](simulator.md) | Running the real exit on a virtual clock, and what that found |
| [The scorecard](scorecard.md) | Judging the client by distributions |
| [Moved flows](moved-flows.md) | What the checker excuses |
| [Bottlenecks at scale](fleet-bottlenecks.md) | What up to 300,000 sessions showed, in the lab and in the product |
| [The fleet on a hostile network](the-fleet-on-hostile.md) | 60,000 and 300,000 sessions against the goals, and what they missed |
| [What chaos found](what-chaos-found.md) | Bugs that needed two faults at once |
| [A lab that keeps up](a-lab-that-keeps-up.md) | Why 500 clients queued for 30 s beside idle cores |
| [Testing unlinkability](testing-unlinkability.md) | Showing that no bytes link a session's carriers |

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix, the cost and the test. Bugs with one cause share an entry.

### Streams and the proxy

- [Where a stream meets a socket: delivered, finished, aborted](stream-endings.md)
- [`connect` and the end of its stream](connect-endings.md)
- [Chunked bodies go on as written](chunks-as-written.md)
- [An urgent byte vanished](urgent-byte-dropped.md)
- [Closed streams that never ended](closed-streams-leak.md)
- [Cut streams held memory outside the limit](cut-streams-memory.md)
- [`Client.Close` gave no grace to a session that had not started](package-close-no-grace.md)
- [A whole stream that no standby has confirmed](whole-without-a-confirm.md)
- [Datagrams that were lost at a close, reordered, or kept through an outage](datagrams-at-the-edges.md)
- [Direct datagrams: wrong sources, stalls and a needless tunnel](direct-datagrams.md)
- [The proxy's limits: connections, descriptors and socket buffers](room-at-the-proxy.md)
- [The status named relays in their errors](status-leaks-relays.md)
- [The client's state folder and event log](client-state-folder.md)
- [List entries that were misread, and an exact rule that was overridden](lists-misread.md)
- [Rules that were swallowed without a word](rules-that-were-swallowed.md)
- [`connect` sometimes closed its own socket](connect-closed-its-own-socket.md)
- [Plain HTTP uploads that the server answers early](early-answers.md)
- [A list's entry with typographic punctuation matched nothing](punctuation-in-lists.md)
- [A stop that hung or cut an upload, and a restart that lost the good link](stops-and-restarts-of-the-client.md)
- [A closed upload died in its program's own kernel](an-upload-in-the-programs-kernel.md)
- [A message was lost when its program closed with bytes unread](a-message-before-a-reset.md)
- [A Clash rule set outranked a flag with the same text](a-flag-against-a-clash-list.md)
- [Direct UDP went to an address that had no route](direct-udp-with-no-route.md)
- [An empty list sent its sites past the tunnel](an-empty-list.md)
- [An empty name for the password file meant no password](an-empty-name-for-the-password-file.md)
- [Two first questions to the kernel raced](a-race-in-the-netlink-library.md)

### The whole device

- [Bytes lost between a program and the device](device-windows.md)
- [A site's way depended on how its name was looked up](look-ups-and-rules.md)
- [A kill switch that missed guests, and said "on" when it was not](kill-switch-mends-itself.md)
- [Other hosts used the tunnel, and reached the machine's loopback](guests-and-neighbours.md)
- [Stand-ins that were reused, guessed, lost or left readable](stand-ins-sealed.md)
- [Which resolver the client asks, behind a forwarder or on a link](the-resolver-behind-a-forwarder.md)
- [Programs that the device left waiting, or refused for ever](refusals-at-the-device.md)
- [`--tun` that would not start, or stopped with the kill switch on](starting-and-stopping-the-device.md)
- [One UDP socket shows a server two ports, if it knows it by two names](one-server-by-two-names.md)
- [The TCP helper passed on another user's segments](helper-foreign-segments.md)
- [A paused TCP helper stalled healthy carriers](paused-helper.md)
- [A name under a second search domain is not found](search-lists-and-stand-ins.md)
- [Bridged guests leaked, and routed ones and firewalld's machines had no service](guests-and-other-firewalls.md)
- [What a real systemd-resolved showed](a-real-systemd-resolved.md)
- [A guest behind a narrow link got no download](narrow-links-to-guests.md)
- [The client's own look-ups took a name past its rule](the-clients-own-search-list.md)
- [A port that was used again straight after a reset was refused](a-port-reused-after-a-reset.md)
- [A burst of look-ups took the port of a call on hold](look-ups-displace-a-call.md)
- [Under `--tun`, a download could stand for good](resends-that-never-came.md)

### Sessions and dials

- [A session was lost while its exits still held it](silence-is-not-an-answer.md)
- [Sessions expired inside their five minutes](the-last-call.md)
- [An exit called itself isolated while most relays reached it](needless-takeover.md)
- [A session was lost because the client slept on a Welcome](stale-welcome.md)
- [A revoked link reset the streams of a good account](relink-revoked-link.md)
- [Dials were given up before their answer could come](dials-given-no-time.md)
- [Seventh flows](seventh-flows.md)
- [A NAT that forgets early made an idle client open twelve flows a minute](short-nat-timeout.md)
- [An idle client's first dial came 33 s into an outage](idle-outage-dial.md)
- [A path that began to drop large packets was kept](large-packets-dropped.md)
- [Streams stood beside sound carriers](streams-beside-sound-carriers.md)
- [Full relays kept a client out after they had room](full-relays.md)
- [Only twelve exits were ever asked](thirteenth-exit.md)
- [The status blamed the wrong thing](false-states.md)
- [A primary that had just come back was left](a-primary-that-returns.md)
- [A new link, given before any session, served nothing](relink-before-a-session.md)
- [The only relay's tls carrier was closed for its own successor](a-dial-beside-a-silent-carrier.md)
- [A young client stayed silent after its uplink was back](an-uplink-that-returns.md)
- [Streams stood on a lone tls carrier that was full](a-full-tls-carrier.md)
- [A stream's first bytes waited for seconds](first-bytes-that-waited.md)
- [A minute without service, though relays work](blocked-relays-or-blocked-udp.md)
- [A carrier to a relay that was just learnt outlived its address](a-carrier-with-no-route.md)
- [Uploads crawled long after a throttle had ended](a-flood-that-was-long-over.md)
- [Streams stood when the link slowed under a tls carrier](a-link-that-slows-under-tls.md)
- [A lone tls carrier delivered nothing but copies](copies-on-a-lone-tls-carrier.md)
- [Datagrams with repair still came after an outage](datagrams-without-a-date.md)
- [Dials that were too short for a slow link](dials-on-slow-links.md)
- [Flows under a second apart](flows-under-a-second-apart.md)
- [Probes that kept dials back](probes-of-blocked-relays.md)
- [The only carrier that worked was closed to make room](the-last-carrier-as-victim.md)
- [A carrier that froze beyond a proxy was kept for half a minute](vouching-behind-a-proxy.md)
- [Relays that were judged on too little](what-one-silence-says.md)
- [With one exit left, finished streams showed as open](counts-with-no-standby.md)
- [The main job on `hostile` stood for 21 s](a-newcomers-bad-luck.md)
- [A session that was lost while an exit held its copy](an-unanswered-query-for-exits.md)
- [A session was lost though its copy was at the thirteenth exit](a-copy-beyond-the-twelfth-exit.md)
- [The last tls carrier was not treated as the only one](a-lone-path-beside-abandoned-ones.md)
- [A pause of both exits shortened the five minutes](a-pause-before-an-outage.md)
- [An idle session flapped while some of its relays were cut off from the exit](an-idle-client-beside-cut-off-relays.md)
- [Every datagram was late after the client's clock had stood](datagrams-after-a-clock-has-stood.md)
- [A datagram came 20 s late, rebuilt from its repair](repair-that-outlived-its-datagrams.md)
- [A frozen flow to the last relay](a-frozen-flow-to-the-last-relay.md)
- [A server's reset shortened an idle session's five minutes](a-reset-before-an-outage.md)
- [A call above an account's rate stopped its streams](a-call-above-the-rate.md)
- [A download crawls where most trunks drop large packets](narrow-trunks.md)
- [A client with 32 sessions can start no other](thirty-two-sessions.md)
- [A short outage cost a young client half a minute](a-spare-that-meets-an-outage.md)
- [Two more ways to a seventh flow](two-more-seventh-flows.md)
- [A long table of routes stopped the client](a-long-table-of-routes.md)
- [One start with another link lost the first link's relays](another-link-on-one-folder.md)
- [A dial that a change of address left behind was not saved](a-dial-that-was-left-behind.md)
- [A stream could stand for good with no credit](credit-that-was-never-told.md)

### Exits

- [An address that a name lists twice panicked the exit](an-address-listed-twice.md)
- [Downloads were cut after their server had closed](a-server-that-has-closed.md)
- [Late DNS answers reached other users' flows](late-dns-answers.md)
- [A UDP peer that paused reached a later flow](a-peer-that-pauses.md)
- [The exit misjudged its own machine's addresses](the-exits-own-machine.md)
- [A copy that was left behind passed for an expired session](a-copy-left-behind.md)
- [A drain ended while the exit held a session's last copy](the-last-copy.md)
- [Windows that never closed, and windows that were not honoured](windows-that-never-close.md)
- [Finished streams kept the last exit busy](finished-streams-charged.md)
- [A UDP flow that only listened went deaf](a-flow-that-only-listens.md)
- [UDP to a name stayed with an address that could not answer](udp-to-a-dead-address.md)
- [Accounts could use up the exit's ports to one site](ports-to-one-site.md)
- [A flood of Hellos could keep relays from an exit](a-flood-of-trunk-hellos.md)
- [Datagrams that were dropped counted against the quota](dropped-datagrams-billed.md)
- [A copy stayed at a standby that no relay reached](a-standby-that-nobody-reaches.md)
- [Drains that left clients with nothing](drains-with-nowhere-to-go.md)
- [A log that nobody read stopped an exit](a-log-that-nobody-reads.md)
- [A UDP flow with many names forgot some](a-flow-with-many-names.md)
- [An exit that restarted undid the counts that others had kept](counts-given-back.md)
- [A client with 32 sessions could not fail over](a-client-with-32-sessions.md)
- [A failover that dials, when most relays are cut off from an exit](most-relays-cut-off.md)
- [A busy exit had no UDP after a restart or an upgrade](a-busy-exits-ports.md)
- [The record of UDP ports waited for its disk](ports-on-a-slow-disk.md)
- [A rival's trunk, and an old process that a silent flow keeps](what-outlives-its-use.md)
- [An exit that was cut off gave up on its destinations](an-exit-that-is-cut-off.md)
- [One exit's clock stopped a client for good](one-exits-clock-stops-a-client.md)
- [An exit stood still while the kernel changed an interface](an-exit-that-waited-for-the-kernel.md)

### Upgrades and relays

- [A refused upgrade erased revocations and published an address](refused-upgrades.md)
- [What a node holds in memory, and what becomes of it](what-a-node-holds.md)
- [Use was lost, and quotas did not hold](lost-usage.md)
- [An account with one session was shut out by itself](one-session-accounts.md)
- [A new secret ended a relay that had been upgraded](new-secret-after-upgrade.md)
- [A client was left with no relay that works](stranded-clients.md)
- [A relay forgot its users, its burn and its moves](forgotten-burns.md)
- [A repeated login and an expired certificate passed](repeated-logins.md)
- [A relay's site broke, leaked or kept it from starting](broken-cover-sites.md)
- [A retired relay was dialled, a live one called down, and a file not emptied](relays-that-nobody-mentions.md)
- [An exit that was cut off, or had lost its disk, admitted revoked accounts](revocations-by-relay.md)
- [What the fixes of growth, moves and upgrades had broken or missed](growing-moving-and-upgrading-further.md)
- [A relay that crashed took itself for burned](a-crash-is-no-burn.md)
- [A relay with no certificate or a busy spare, a clock that fell back, and a node that lost its id](faults-that-a-node-did-not-report.md)
- [A late relay served before it had given revocations back, and a slow disk held a relay up](late-relays-and-slow-disks.md)
- [Stalls during an upgrade on a lossy network (open)](stalls-in-an-upgrade.md)
- [While most relays did not run yet, clients and links were left without news](while-most-relays-do-not-run.md)
- [A node could hang when it closed its loop](a-close-that-a-worker-missed.md)
- [A relay was `ok` with a certificate that every client refused](a-certificate-that-clients-refuse.md)
- [A busy tls carrier was abandoned during an upgrade (open)](a-busy-tls-carrier-behind-a-proxy.md)
- [A relay with no trunk hid the mirror](a-relay-that-hid-the-mirror.md)
- [An exit took a second move while it stored the first](a-second-move-during-a-write.md)
- [A relay restarted again and again before an occupied address](an-occupied-address.md)

### The operator's commands

- [A restored folder undid what it had missed](restored-folder.md)
- [Growing a network undid retirements and settings](deploying-again.md)
- [A valid CSV revoked the wrong account](names-files.md)
- [Files that did not match what was reported](writes-that-were-not-there.md)
- [A node's old machine took the new one off the air](two-machines-one-node.md)
- [A move dropped the operator's name, and kept the burned socket](what-a-move-keeps.md)
- [`fleet status` called dead relays ok, and live ones down](what-status-can-know.md)
- [Two commands in a pipe hung, and flags were taken twice](commands-in-a-pipe.md)
- [A stale pin, a false count, and a monitor that died with its exits](small-operator-faults.md)
- [What the fixes of restores and of deploy.sh had missed](restoring-and-deploying-further.md)
- [Commands that hit the wrong thing, or part of the right one](commands-that-hit-the-wrong-thing.md)
- [A slow line kept every change from the exits](a-slow-line-to-the-exits.md)

### Tests and the checker

- [The checker asked less than the contract](clauses-that-asked-less.md)
- [Tests that ran the checker and dropped its verdicts](verdicts-that-nobody-read.md)
- [The tests of the five minutes spared TCP its loss](tcp-without-loss.md)
- [The exit's tests asked again without limit](asking-without-limit.md)
- [TestExpiry failed one time in 25](an-expiry-after-a-lost-dial.md)
- [Tests picked a port, and bound it later](ports-picked-and-bound-later.md)
- [Tests that failed now and then](tests-that-failed-now-and-then.md)
- [The record of requests, on the mended code](the-record-again.md)
- [Upgrades on a lossy network, and from the last release](upgrades-checked-again.md)
- [The checker asked a dial of a client whose carriers worked](a-dial-asked-of-a-connected-client.md)

# Journal

There is one entry for each design decision, with the problem, the options and their numbers, and what failed. Its figures are from the
time of the decision, and [the manual](../README.md#manual) describes the product as it is now. [Bugs](#bugs) follow the decisions.
The testers and reviewers that it mentions were language models. A name in code font beside one, such as `quota-kept` or `record.py`, is that of its script, which is not in this repository.

Entries call the releases by their order. The first is 0.1 (d55d350), the second 0.2 (14d9d8e), the third 0.3 (f667ee8) and the fourth 0.4 (66f486e9). [Some hashes](commits-that-are-gone.md) from between the last two no longer resolve.

An entry is *current* if no later one overturns its decision or finding. Otherwise its status names the entry that replaces it, in whole or in part.

| The whole | Subject | Status |
|---|---|---|
| [Starting decisions](starting-decisions.md) | What experiments settled before there was any code | Current |
| [The baseline](baseline.md) | The first whole version, and its figures | Replaced by [the present figures](../docs/figures.md) |
| [The second release](the-second-release.md) | Its figures beside the first, and what the checks left untraced | Replaced by [the present figures](../docs/figures.md) |
| [The first release's figures](figures-of-d55d350.md) | What later entries compare with | Replaced by [the present figures](../docs/figures.md) |
| [Everything that Larchway promises](promise-list.md) | Each promise of the brief and the manual, with an id and its source | Current |
| [The promises of the fourth release](the-promises-of-the-fourth-release.md) | What an independent record of real processes showed under faults | Current |
| [The promises of release 0.5](the-promises-of-release-0.5.md) | The same check with a hop, gateways, middleboxes and the upgrade, and the wrong count that it found | Current |
| [The fourth release's figures](the-fourth-releases-figures.md) | Every trial beside the third release, and what spoiled some runs | Current |
| [Layers and names](layers-and-names.md) | Which package may import which, and the private words that were replaced | Current |
| [What the bug fixes cost](what-the-fixes-cost.md) | The main job and the storm, before and after | Current |
| [The storms after the mended losses](storms-after-the-mended-losses.md) | Three storms on each network, beside the fourth release | Current |
| [Storms and links after the work on phones](storms-after-one-controller.md) | What one controller, skipping and the new dialer gained and cost | Current |
| [Storms, links and people beside the fourth release](phones-beside-the-fourth-release.md) | What the changes for proxies, neighbours and newcomers gained and cost | Current |
| [Promises that still break](promises-that-still-break.md) | New seeds by cause, a restart's late dial, false alarms on `field`, and chaos with 500 clients | Current |
| [Loose ends](loose-ends.md) | Why a destination was closed late, backlogs on a new tls carrier, two misread links, and two bounds | Current |
| [Release 0.5 beside its targets](release-0.5-beside-its-targets.md) | Every target, met or missed, and the last runs beside release 0.4 and other tunnels | Current |
| [The last checks](the-last-checks.md) | Records of requests, seeds and chaos on the mended code, and what was not traced | Current |
| [Figures of earlier builds](figures-of-earlier-builds.md) | The manual's former page of figures, with every comparison, seed and hash | Replaced by [the present figures](../docs/figures.md) |
| [Commits that are gone](commits-that-are-gone.md) | The hashes in older entries that no longer resolve, and the designs whose code went with them | Current |
| [Limits and their tests](limits-and-their-tests.md) | Which former known issues no design can rule out, where the manual states each, and its test | Current |
| [Where the open bugs are discussed](open-bugs.md) | The entry for each known issue that a search does not find | Current |
| [Where the time goes](where-the-time-goes.md) | The whole fleet on `field`, and 360 people, beside their limits | Current |

| The session | Subject | Status |
|---|---|---|
| [Four carriers or one](four-carriers-or-one.md) | What spares buy over one carrier that resumes | Current |
| [Each path has traits and a sender](traits-and-senders.md) | How the session tells carriers apart, and what that costs | Current |
| [Repair](repair.md) | Sending repair ahead of loss, and how much | Current |
| [The slowest fetches](the-slowest-fetches.md) | Which users' repair failed, and why | Current |
| [A newcomer's first seconds](first-seconds.md) | What sets the p99 of a crowd that has just arrived, and its floor | Current |
| [Networks that nobody tuned to](untuned-networks.md) | Jitter, slow uplinks and fades | Partly replaced by [A window clocked by receipts](a-window-clocked-by-receipts.md) |
| [Chained requests](chained-requests.md) | Why replies on an old connection got too little repair | Current |
| [Calls](calls.md) | Repair and receipts inside a call's own packets | Current |
| [Datagram bursts](datagram-bursts.md) | Why large datagrams vanished on a link with no loss | Current |
| [A window clocked by receipts](a-window-clocked-by-receipts.md) | Rate control on mobile, shared and slow links | Current |
| [A link that is late](a-late-link.md) | Sending less into a fade, and what that costs under throttles | Partly replaced by the next |
| [Light loads and late links](light-loads-and-late-links.md) | A browser's rate estimate, trains in a fade, and one verdict on a slow link | Current |
| [Jitter is not a queue](jitter-is-not-a-queue.md) | Finding the rate of a long, jittery path | Current |
| [A forecast of the queue](a-forecast-of-the-queue.md) | The controller that lost to the window, with the figures of both | Never shipped; it lost to [A window clocked by receipts](a-window-clocked-by-receipts.md) |
| [Thin uplinks, slow links and crowds](thin-and-slow-links.md) | What filled such links, and what did not help on others | Current |
| [Links that others chose](links-that-others-chose.md) | Where the new controllers and the search for names are worse than before, and why | Current |
| [Crowds, jitter and wandering routes](crowds-jitter-and-wandering-routes.md) | Three delays that were put down to the wrong cause | Current |
| [The storm's tail](the-storms-tail.md) | Which fetches are slowest in a storm, and why | Current |
| [What repair costs](what-repair-costs.md) | Where the extra bytes go, and which could be saved | Current |
| [Rate control](rate-control.md) | Finding a rate when loss means nothing | Replaced by [A window clocked by receipts](a-window-clocked-by-receipts.md) |
| [Runs](runs.md) | Sending bulk in batches without delaying short flights | Current |
| [Slow links](slow-links.md) | Throttles, slow policers and longer routes | Replaced by [A window clocked by receipts](a-window-clocked-by-receipts.md) |
| [Standing streams](standing-streams.md) | Keeping every stream moving behind a throttle | Current |
| [Probing](probing.md) | How often to ask a quiet carrier, and crowds behind one queue | Current |
| [Three seconds](three-seconds.md) | One clock for a frozen carrier, and how much margin | Partly replaced by [Carriers on a link that stalls](links-that-stall.md) |
| [Session memory](session-memory.md) | Lending memory that may be held for five minutes | Current |
| [Open link](open-link.md) | Top speed and CPU when nothing is in the way | Current |

| The client | Subject | Status |
|---|---|---|
| [The pilot](pilot.md) | One planner with no I/O for dials, joins and failover | Current |
| [The dial gate](dial-gate.md) | Counting connections as the censor does | Partly replaced by [The budget](budget.md) |
| [The budget](budget.md) | One owner for the count of flows, short outages, and a simpler policy | Current |
| [Overdue](overdue.md) | How an idle client tells blocked relays from a dead link without sending | Current |
| [The ledger](ledger.md) | One rule for the dial limit, one for the promised dials, and their price | Partly replaced by [The budget](budget.md) and [Ways to a relay](ways.md) |
| [Address changes](address-changes.md) | Keeping the limit when a NAT moves flows unseen | Partly replaced by [The ledger](ledger.md) and [The budget](budget.md) |
| [Ordinary requests](ordinary-requests.md) | How a carrier crosses a CDN that refuses WebSockets | Current |
| [Searching for a name](searching-for-a-name.md) | Who tries which server name and hello, how the results travel, and what liars can do | Partly replaced by [Tips and liars](tips-and-liars.md) |
| [Hiding relays from scans](hiding-from-scans.md) | What a visitor with no server name is shown | Current |
| [The first packets](the-first-packets.md) | How a carrier begins as a page load does, and uploads by GET | Current |
| [What arriving costs](what-arriving-costs.md) | Openings that hid the first advice, dials after a loss of UDP, and the floor of the first seconds | Current |
| [Advice by DNS](advice-by-dns.md) | One sealed query in an outage, and why the fleet's verdicts come too late for it | Current |
| [The tail of the search for a name](the-tail-of-the-search.md) | Why the last clients find a name late | Current |
| [Tips and liars](tips-and-liars.md) | Keeping a few accounts from hiding a name that works | Current |
| [Two uplinks](two-uplinks.md) | Leaving one, returning to it, and keeping a carrier ready on the other | Current |
| [Time without a carrier](time-without-a-carrier.md) | Why people's fetches wait for a carrier, and which kind a newcomer dials first | Current |
| [Recalling a network](recalling-a-network.md) | How a client knows where it is before its first dial | Current |
| [A fallback over TCP](a-fallback-over-tcp.md) | Six answers to a block of UDP under a running client | Current |
| [Ways to a relay](ways.md) | Kinds, ports, names and hellos as data, and the evidence against each | Current |
| [Relays list endpoints](relays-list-endpoints.md) | Formats and ids that leave room for new kinds of carrier, and what one still needs | Current |
| [A domestic hop](domestic-hop.md) | How an exit confines its account, and why quic through it is off | Current |
| [Routes](routes.md) | Spending no dial that cannot leave the machine | Current |
| [Validation](validation.md) | Meeting a freeze before the user does | Partly replaced by [The marks that picked out every carrier](marks.md) |
| [Throttled flows](throttled-flows.md) | Telling them from a slow link | Current |
| [Overload](overload.md) | Keeping pings and dials from feeding a saturated link | Current |
| [All freeze](all-freeze.md) | Getting payload out of six frozen connections a minute | Current |
| [Cut streams at the proxy](cut-streams-at-the-proxy.md) | Making a cut look like a cut to the application | Current |
| [Browser advice](browser-advice.md) | What a browser needs beside a proxy, setting by setting | Current |
| [Whole-device mode](whole-device-mode.md) | Routes and names behind a TUN device | Partly replaced by [One resolver](one-resolver.md) and [Stand-ins that Windows takes](stand-ins-that-windows-takes.md) |
| [One resolver](one-resolver.md) | One owner for names: search lists, forwarders, and when a real look-up is worth a round trip | Current |
| [The owner names the LANs](the-owner-names-the-lans.md) | What replaced the guessing of `--tun`, old flows on a router, and new firmware | Current |
| [Real addresses on a machine with guests](real-addresses-for-guests.md) | What guests could learn from stand-ins, and what remains | Current |
| [Stand-ins that Windows takes](stand-ins-that-windows-takes.md) | A small range that still leads to no wrong site | Current |
| [HTTP/3 in the tunnel](http3-in-the-tunnel.md) | Why browsers are turned to TCP | Current |
| [Client memory](client-memory.md) | What fills the process, and how it shrank | Current |
| [A site's second address](a-sites-second-address.md) | How a program under `--tun` gets past an address that is down | Current |
| [Keeping a gateway's devices out of its home](gateway-fence.md) | How a gateway tells the Internet from its home's networks | Current |
| [The gateway's socket](gateway-socket.md) | One socket layer for a gateway's devices, and what it costs | Current |

| Carriers and relays | Subject | Status |
|---|---|---|
| [Takeover or datagrams](takeover-or-datagrams.md) | Why the quic carrier leaves QUIC after the handshake | Current |
| [Handshakes under loss](handshakes-under-loss.md) | Making a dial short and small | Partly replaced by [The marks that picked out every carrier](marks.md) |
| [The marks that picked out every carrier](marks.md) | What told carriers from a browser, and what each cure costs | Current |
| [Login without a clock](login-without-a-clock.md) | Telling a client from a prober | Current |
| [Skipping holes](skipping-holes.md) | How a relay hides loss from a phone's kernel, and what a censor sees of it | Replaced in part by [When a relay skips holes](when-to-skip-holes.md) |
| [TCP in user space](tcp-in-user-space.md) | Reading out of order, and sending without the kernel's backoff | Current |
| [Calls over TCP](calls-over-tcp.md) | Collapsing resends for a peer that reads in order, and the fetches' gap | Partly replaced by [Repeats ahead of loss](repeats-ahead-of-loss.md) |
| [Repeats ahead of loss](repeats-ahead-of-loss.md) | Three tries in a round trip | Partly replaced by [One controller for TCP](one-controller-for-tcp.md) |
| [Leaving the kernel](leaving-the-kernel.md) | Moving a busy connection to user space, and root as its own helper | Current |
| [tls on varying links](tls-on-varying-links.md) | A longer queue where the rate varies, and a failed try at competing | Partly replaced by [tls beside a neighbour](tls-beside-a-neighbour.md) |
| [tls on a longer route](tls-on-a-longer-route.md) | Telling a new route from a queue, and faults on other untried links | Replaced by [tls beside a neighbour](tls-beside-a-neighbour.md) |
| [tls beside a neighbour](tls-beside-a-neighbour.md) | Competing without running away, and why the session's controller cannot own tls | Partly replaced by [One controller for TCP](one-controller-for-tcp.md) |
| [One controller for TCP](one-controller-for-tcp.md) | A relay reports its segments' fates, and the exit paces every carrier | Current |
| [Phones on real links](phones-on-real-links.md) | Why fades, policers and neighbours cost more over tls than over UDP | Current |
| [Slow pages at 30% loss, neighbours and policers](a-retired-carrier-and-floods.md) | A carrier that was wrongly retired, floods of resends, and three prices that stay | Current |
| [A relay that lies](a-relay-that-lies.md) | Its reports are checked against receipts and the other relays | Current |
| [Behind a proxy](behind-a-proxy.md) | Spending a stock TCP's window on short flights | Partly replaced by the next |
| [Overload behind a proxy](overload-behind-a-proxy.md) | More carriers, finishing the streams that are begun, and pages behind BBR | Current |
| [tls through a small bucket](tls-through-a-small-bucket.md) | Telling a policer's drops from a link's loss, by where in a burst they fall | Current |
| [Copies on a thin uplink](copies-on-a-thin-uplink.md) | When a tls link is full, and a rule that hurt lossy links | Current |
| [tls at 30% loss, measured again](tls-at-heavy-loss-again.md) | Why two measurements differed, and a lossy link that passed for a policer | Current |
| [The lengths of tls records](tls-record-lengths.md) | Splitting messages, and cookies for each relay | Current |
| [What a tls path may hold](what-a-tls-path-may-hold.md) | Progress on a lone, slow carrier | Current |
| [UDP blocked](udp-blocked.md) | Governing the kernel's TCP | Replaced by [TCP in user space](tcp-in-user-space.md) |
| [TCP timeouts](tcp-timeouts.md) | How the governed kernel TCP coped with bursts of loss | Replaced by [TCP in user space](tcp-in-user-space.md) |
| [The site's memory](site-memory.md) | What a stranger can hold at a relay | Current |
| [Relay capacity](relay-capacity.md) | Fitting a relay into one core and 256 MiB | Current |
| [Trunks](trunk.md) | Who watches a trunk, and what a handshake may change | Current |
| [When a relay skips holes, and when it gives up](when-to-skip-holes.md) | The loss from which hiding it pays, and giving up by outcomes | Current |

| Failover | Subject | Status |
|---|---|---|
| [What an acknowledgement waits for](what-an-acknowledgement-waits-for.md) | Where a byte must be before it is confirmed | Current |
| [Client as arbiter](client-as-arbiter.md) | Why the client decides who its primary is | Current |
| [Fast failover](fast-failover.md) | Taking over in under a second | Current |
| [A large exit's death](a-large-exits-death.md) | Why a crowd takes over in turn, and why its joins keep their handshakes | Current |
| [Servers that sleep less](servers-that-sleep-less.md) | Why a server has one processor while that is enough, and what relays that resend would gain | Current |
| [Requests that outlive an exit](requests-that-outlive-an-exit.md) | Resending only what never reached a destination | Current |
| [Session keys](session-keys.md) | Why no exit can join another's session | Current |
| [Five minutes](five-minutes.md) | Whose clock ends a session | Current |
| [Upgrades](upgrades.md) | Replacing a node's program with no reset | Current |
| [A proof for takeovers](a-proof-for-takeovers.md) | A signature against seized exits, and the seeded tests that kept it out | Partly replaced by [Only the client's signature opens an epoch](bugs/mandates.md) |
| [Carriers on a link that stalls](links-that-stall.md) | What a false alarm costs, fades taken for throttles, and pings behind a long queue | Current |
| [Tests that passed by luck](tests-that-passed-by-luck.md) | Three faults that other seeds showed, and how a test bounds a known rate | Partly replaced by [As strict again](as-strict-again.md) |
| [As strict again](as-strict-again.md) | Which of those bounds were too loose, the sequential test that replaces them, and takeovers and full exits on real processes | Current |
| [A second reading of changed tests](a-second-reading-of-changed-tests.md) | Which later changes made a test weaker, and two faults that the strict forms show | Current |
| [A third reading of changed tests](a-third-reading-of-changed-tests.md) | Which mended tests ask less than before, and the latest fixes on real processes | Current |
| [Real processes on a machine that stalls](a-machine-that-stalls.md) | Which end-to-end tests fail by chance or on a stalled machine, and two replacements that were weaker | Current |
| [Tests that fail by chance](flaky-tests.md) | How stalls made tests fail under the race detector, and what can still fail | Partly replaced by [An excuse must be measured](excuses-that-are-measured.md) |
| [An excuse must be measured](excuses-that-are-measured.md) | The limits that were restored, and when a stall of the machine excuses a miss | Current |
| [Ceilings for the simulator](ceilings-of-the-simulator.md) | How bad each expected failure may be, and what they had hidden | Current |
| [Fetching offsets after the epoch has ended](offsets-after-the-epoch.md) | A failover that does not wait for the offsets of thousands of streams | Current |

| Exits | Subject | Status |
|---|---|---|
| [Exit capacity](exit-capacity.md) | A gigabit for 5,000 sessions, and what gives way under overload | Partly replaced by [Run to completion](run-to-completion.md) and [Rations](rations.md) |
| [Run to completion](run-to-completion.md) | Loops in place of goroutines, at exits and relays | Partly replaced by [Rations](rations.md) |
| [A cheaper exit](cheaper-turns.md) | Huge pages, larger batches and fewer wake-ups, and what did not pay | Current |
| [What a server can still save](what-a-server-can-still-save.md) | A cheaper relay, and why gathering more work does not help an exit | Current |
| [Shared raw sockets](shared-raw-sockets.md) | Why a few hundred tls carriers filled a machine | Current |
| [Rations](rations.md) | Keeping every stream and every join moving at an overloaded exit | Current |
| [Starved exits](starved-exits.md) | Why an exit short of CPU lost its sessions, and how it keeps them | Current |
| [Kernel buffers](kernel-buffers.md) | Holding destinations' sockets to a budget | Current |
| [Narrow streams](narrow-streams.md) | Charging an idle stream for less memory | Current |
| [Fair shares](fair-shares.md) | Tables that no one holder can fill | Current |
| [UDP ports](udp-ports.md) | Keeping a closed flow's datagrams from the next user | Current |
| [Names at the exit](names-at-the-exit.md) | Caching answers and racing addresses | Current |
| [An overload must end with its cause](overload-that-ends.md) | Every limit of an exit and a relay, and what ends its exhaustion | Current |
| [Sharing an account among its users](sharing-by-user.md) | Each limited thing between a gateway's or hop's user and a destination | Current |

| The fleet | Subject | Status |
|---|---|---|
| [Invite format](invite-format.md) | Twelve whole relays in one link | Current |
| [Account terms](account-terms.md) | Quotas, renewals and a monitor with no central service | Partly replaced by [Signed counts](signed-counts.md) |
| [Signed counts](signed-counts.md) | Counting use at three keepers, in state that does not grow with age | Partly replaced by [A reset begins a period](reset-periods.md) |
| [A reset begins a period](reset-periods.md) | Resets that need no total, and counts that are lower bounds | Current |
| [Relay assignment](relay-assignment.md) | Which relays an account learns of | Current |
| [Shared knowledge](shared-knowledge.md) | Learning which relays work, in spite of liars | Current |
| [Relays that move](relays-that-move.md) | Leaving a burned address with the authority offline | Current |
| [Mirrors](mirror.md) | Finding relays through a server that nobody trusts | Partly replaced by [Giving out cells](giving-out-cells.md) |
| [The short address](the-short-address.md) | One secret URL as an account's page, invite and mirror | Current |
| [Why a user cannot connect](why-a-user-cannot-connect.md) | Where an account's last contact and refusal are kept | Current |
| [The panel](the-panel.md) | A panel that is a client of the API, its search in memory, and one target for Prometheus | Current |
| [A new home address](a-new-home-address.md) | Commands that go through ssh when the exits shut the operator out | Current |
| [Cells](cells.md) | Who is told which address, when the censor holds a thousand accounts | Partly replaced by [What the cells missed](what-the-cells-missed.md) and [Cells that were merged too early](unfinished-tests.md) |
| [Giving out cells](giving-out-cells.md) | Sealed addresses, and telling a mass burn from an outage, a crash, a freeze or a lie | Partly replaced by [What the cells missed](what-the-cells-missed.md) |
| [What the cells missed](what-the-cells-missed.md) | Burns that the service did not see, upgrades, sessions that expired, and a censor that sleeps for months | Partly replaced by [Cells that were merged too early](unfinished-tests.md) |
| [Cells that were merged too early](unfinished-tests.md) | Why newcomers went unserved while the censor enrolled | Current |
| [Lifelines](lifelines.md) | An address for one session that is running out of time, and burns that nobody can report | Current |
| [Links that name cells](links-that-name-cells.md) | Newcomers in a siege, relays that no exit can give away, and dials to burned addresses | Current |
| [Spreading records](spreading-records.md) | Why records travel by visits | Partly replaced by [One signed log](signed-log.md) |
| [One signed log](signed-log.md) | Accounts and nodes in a log that merges forks, shows gaps and is its own snapshot | Current |
| [The accounts service](accounts-service.md) | Confirming at half of the exits, a key that can be revoked, repeats, and plans | Partly replaced by [Commands beside the service](commands-beside-the-service.md) and [A device too many](a-device-too-many.md) |
| [A device too many](a-device-too-many.md) | Refusing it before it is served, without shutting out one that crashed | Partly replaced by [A place belongs to a device](a-place-belongs-to-a-device.md) |
| [A place belongs to a device](a-place-belongs-to-a-device.md) | Keeping it through moves and failovers, and what a refused device is told | Current |
| [Commands beside the service](commands-beside-the-service.md) | What an independent check found, and how two writers keep from losing names and extensions | Partly replaced by [Additions](additions.md) |
| [Additions](additions.md) | Storing each extension under its key, and deriving the expiry | Current |
| [A check of additions](a-check-of-additions.md) | Extensions that come late, payments with no key, and a review of changed tests | Current |
| [Late settings](late-settings.md) | Putting a setting among extensions that have been folded | Current |
| [Proxies and inbounds](proxies-and-inbounds.md) | What the API keeps and refuses of Marzban's protocols | Current |
| [Signed settings](signed-settings.md) | Nodes that follow the authority, and a firewall on the exit's own sockets | Current |
| [The operator in their own tunnel](the-operator-in-the-tunnel.md) | A pass in the TLS hello, which opens only the control ports | Current |
| [One key less](one-key-less.md) | Dropping the gossip key, and waiting for exits' disks | Current |
| [A database that is written from outside](a-database-that-is-written-from-outside.md) | How the accounts service notices a backup that is loaded under it, and recovers | Current |
| [A second payment with no key](a-second-payment-with-no-key.md) | Why a repeat cannot be told from a second payment without a key | Current |
| [Holds in the log](holds-in-the-log.md) | How any instance starts a hold, and on which side of it bytes count | Current |
| [Which half of the exits may give out names](the-casting-vote.md) | The one rule for changes that do not commute | Current |

| The lab | Subject | Status |
|---|---|---|
| [The middlebox](middlebox.md) | How it is built, and what it counts | Current |
| [Links that vary, and links that are shared](links-in-the-lab.md) | Recordings, a generator and neighbours, how true they are, and the third release on them | Partly replaced by [Testing the lab's links and rules from outside](testing-the-lab.md) |
| [Phones, boxes that meddle with TCP, and a population](people.md) | What the lab could not see, how `people` is drawn and judged, and its first figures | Current |
| [Fetches beside their floors](fetches-beside-their-floors.md) | Simulated users on `field`, and how much of their wait is ours | Current |
| [Rules that go by names, hellos and packets](the-censors-rules.md) | What the censor reads, and the third release under those rules | Current |
| [Testing the lab's links and rules from outside](testing-the-lab.md) | What held and what did not, a generator that covers the recordings, and the causes of the collapse beside CUBIC and of false alarms | Current |
| [The simulator](simulator.md) | Running the real exit on a virtual clock, and what that found | Current |
| [The scorecard](scorecard.md) | Judging the client by distributions | Current |
| [Moved flows](moved-flows.md) | What the checker excuses | Current |
| [Bottlenecks at scale](fleet-bottlenecks.md) | What up to 300,000 sessions showed, in the lab and in the product | Current |
| [The fleet on a hostile network](the-fleet-on-hostile.md) | 60,000 and 300,000 sessions against the goals, and what they missed | Current |
| [The whole fleet through its storm](the-whole-fleet.md) | 300,000 sessions with aged state, a full exit's outage, and late duplicates | Current |
| [The next size](the-next-size.md) | 3,000 relays, 200 exits and 10 million accounts | Current |
| [What chaos found](what-chaos-found.md) | Bugs that needed two faults at once | Current |
| [A lab that keeps up](a-lab-that-keeps-up.md) | Why 500 clients queued for 30 s beside idle cores | Current |
| [Testing unlinkability](testing-unlinkability.md) | Showing that no bytes link a session's carriers | Current |
| [The quick run](the-quick-run.md) | How `go test ./...` was fitted to two cores | Current |
| [Checking the fourth release](checking-the-fourth-release.md) | Following the manual, upgrading a loaded network, and opening what earlier releases stored | Current |
| [The two hangs, on several machines](overload-on-several-machines.md) | A crash of every exit, and a survivor that fills, at the size that first showed them | Current |

| Installing, and other systems | Subject | Status |
|---|---|---|
| [A gateway for stock apps](gateway.md) | A stack for each device, fair turns, and ten times the streams | Current |
| [A network in one command](setup-in-one-command.md) | One ssh login, a NAT, and firewalls that follow the operator | Current |
| [Setup on a real systemd](setup-on-a-real-systemd.md) | A firewall that needs a capability, both address families, and two runs at once | Current |
| [A list of domestic sites](domestic-sites.md) | How it reaches clients, whose rules win, and how wide it may be | Current |
| [An Android app](an-android-app.md) | A core in a child process, and Java that cannot be run | Current |
| [A Windows app, and a page in three languages](the-windows-app.md) | Borrowing the system's proxy, and what Wine can show | Current |
| [Packages for OpenWrt](packages-for-openwrt.md) | One program for each family of processors, and a kill switch with no gaps | Current |
| [A client that rests](a-client-that-rests.md) | One thread until it is busy, downloads in pieces, and raw system calls | Current |
| [A smaller client](a-smaller-client.md) | What each build setting saves, and costs in speed | Current |
| [Plain code, and the product's size](plain-code.md) | What a program could rewrite, what is left, and lines by folder | Current |
| [A record for each server](a-record-for-each-server.md) | What `setup` remembers of a server, and the plan that every run applies | Current |

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix, the cost and the test. Bugs with one cause share an entry.

### Streams and the proxy

- [An upload ran a minute ahead of its link](bugs/an-upload-that-ran-ahead.md)
- [Where a stream meets a socket: delivered, finished, aborted](bugs/stream-endings.md)
- [`connect` and the end of its stream](bugs/connect-endings.md)
- [Chunked bodies go on as written](bugs/chunks-as-written.md)
- [An urgent byte vanished](bugs/urgent-byte-dropped.md)
- [Closed streams that never ended](bugs/closed-streams-leak.md)
- [Cut streams held memory outside the limit](bugs/cut-streams-memory.md)
- [`Client.Close` gave no grace to a session that had not started](bugs/package-close-no-grace.md)
- [A whole stream that no standby has confirmed](bugs/whole-without-a-confirm.md)
- [Datagrams that were lost at a close, reordered, or kept through an outage](bugs/datagrams-at-the-edges.md)
- [Direct datagrams: wrong sources, stalls and a needless tunnel](bugs/direct-datagrams.md)
- [The proxy's limits: connections, descriptors and socket buffers](bugs/room-at-the-proxy.md)
- [The status named relays in their errors](bugs/status-leaks-relays.md)
- [The client's state folder and event log](bugs/client-state-folder.md)
- [List entries that were misread, and an exact rule that was overridden](bugs/lists-misread.md)
- [Rules that were swallowed without a word](bugs/rules-that-were-swallowed.md)
- [`connect` sometimes closed its own socket](bugs/connect-closed-its-own-socket.md)
- [Plain HTTP uploads that the server answers early](bugs/early-answers.md)
- [A list's entry with typographic punctuation matched nothing](bugs/punctuation-in-lists.md)
- [A stop that hung or cut an upload, and a restart that lost the good link](bugs/stops-and-restarts-of-the-client.md)
- [A closed upload died in its program's own kernel](bugs/an-upload-in-the-programs-kernel.md)
- [A message was lost when its program closed with bytes unread](bugs/a-message-before-a-reset.md)
- [A Clash rule set outranked a flag with the same text](bugs/a-flag-against-a-clash-list.md)
- [Direct UDP went to an address that had no route](bugs/direct-udp-with-no-route.md)
- [An empty list sent its sites past the tunnel](bugs/an-empty-list.md)
- [V2Ray's lists were refused as they are published](bugs/lists-as-published.md)
- [An empty name for the password file meant no password](bugs/an-empty-name-for-the-password-file.md)
- [Two first questions to the kernel raced](bugs/a-race-in-the-netlink-library.md)
- [A server's bad answer was logged as the program's abort](bugs/a-bad-answer-blamed-on-the-program.md)
- [A cut HTTP answer looked whole, and a run of requests was refused](bugs/a-cut-answer-that-gained-an-end.md)
- [The next request went to the previous site](bugs/a-request-taken-for-a-body.md)
- [A call of Wake after a short sleep expired the session](bugs/a-second-wake-expired-the-session.md)
- [A stop dropped messages that had just been written](bugs/a-stop-and-a-fresh-upload.md)
- [`relink` gave the link to whoever had the port](bugs/a-stranger-on-the-clients-port.md)
- [A UDP socket that was bound to a device heard no replies](bugs/a-udp-socket-bound-to-a-device.md)
- [An idle direct connection died in an outage of three minutes](bugs/an-idle-direct-connection-in-an-outage.md)
- [An interrupted `connect` ended its upload cleanly](bugs/an-interrupted-connect.md)
- [Five more ways to lose a closed upload](bugs/closed-uploads-and-servers-that-speak.md)
- [Sessions were given up on evidence that proved nothing](bugs/what-proves-that-a-session-is-over.md)
- [The offset was too low after a half-close](bugs/a-low-offset-after-a-half-close.md)
- [Half-closed streams cost the client 25 times the CPU](bugs/half-closed-streams-cost-more.md)
- [Two loose forms of an HTTP head were mishandled](bugs/loose-http-heads.md)
- [Under gVisor, no upload was confirmed](bugs/no-counts-under-gvisor.md)
- [A cut answer to an HTTP/1.0 program had two offsets](bugs/a-false-correction-for-http10.md)
- [An outage reset the uploads on kept streams](bugs/a-kept-stream-that-went-stale.md)
- [A message of over 256 KiB was dropped whole at its program's reset](bugs/a-long-message-before-a-reset.md)
- [Node.js took a short download that was cut for a whole one](bugs/a-short-download-that-node-took-for-whole.md)
- [With no standby, an upload lost its end](bugs/an-uploads-end-with-no-standby.md)
- [A flood of uploads to two names got 502](bugs/uploads-to-two-names.md)
- [With no standby, a closed stream that nobody read was kept for ever](bugs/a-closed-stream-that-stood-with-no-standby.md)
- [A closed upload that an outage had held up was called aborted](bugs/a-closed-upload-that-was-called-aborted.md)
- [A block of a family hid the block of a range](bugs/a-familys-block-hid-a-ranges.md)
- [A look-up that was given up was logged as a program's reset](bugs/a-look-up-that-was-logged-as-a-reset.md)
- [Uploads that began in an outage stood still after it, or never arrived](bugs/a-receive-buffer-that-shrank.md)
- [A write after a cut succeeded if the server had just said something](bugs/a-write-after-a-farewell.md)
- [The HTTP proxy refused some answers that curl takes](bugs/answers-that-the-http-proxy-refused.md)
- [Direct connections that failed after a pause of 1,000 s](bugs/direct-connections-after-long-pauses.md)
- [A program in a container lost a closed upload, or took a cut for an end](bugs/programs-in-containers.md)
- [A SOCKS association hears one port, and ends at a half-close](bugs/socks-udp-and-its-rfc.md)
- [`down_delivered` was too low after a reset from the machine's own address](bugs/the-offset-after-a-programs-reset.md)
- [`down_delivered` was not what a plain HTTP program had got](bugs/the-offset-of-a-rewritten-answer.md)
- [A flood of uploads over hundreds of connections got 502](bugs/uploads-to-many-names.md)
- [`down_delivered` counted bytes that came after the program had closed](bugs/the-offset-of-a-program-that-had-closed.md)
- [No reset was logged for bytes that a closed program missed](bugs/a-closed-programs-last-bytes.md)
- [A restart undid a second relink](bugs/a-restart-undid-a-second-relink.md)
- [A stop waited for a request to the client's own page](bugs/a-stop-waited-for-a-viewer.md)

### The whole device

- [Bytes lost between a program and the device](bugs/device-windows.md)
- [A site's way depended on how its name was looked up](bugs/look-ups-and-rules.md)
- [A kill switch that missed guests, and said "on" when it was not](bugs/kill-switch-mends-itself.md)
- [Other hosts used the tunnel, and reached the machine's loopback](bugs/guests-and-neighbours.md)
- [Stand-ins that were reused, guessed, lost or left readable](bugs/stand-ins-sealed.md)
- [Which resolver the client asks, behind a forwarder or on a link](bugs/the-resolver-behind-a-forwarder.md), replaced in part by [One resolver](one-resolver.md)
- [Programs that the device left waiting, or refused for ever](bugs/refusals-at-the-device.md)
- [`--tun` that would not start, or stopped with the kill switch on](bugs/starting-and-stopping-the-device.md)
- [One UDP socket shows a server two ports, if it knows it by two names](bugs/one-server-by-two-names.md), replaced in part by [One resolver](one-resolver.md)
- [The TCP helper passed on another user's segments](bugs/helper-foreign-segments.md)
- [A paused TCP helper stalled healthy carriers](bugs/paused-helper.md)
- [A name under a second search domain is not found](bugs/search-lists-and-stand-ins.md), replaced in part by [One resolver](one-resolver.md)
- [Bridged guests leaked, and routed ones and firewalld's machines had no service](bugs/guests-and-other-firewalls.md)
- [What a real systemd-resolved showed](bugs/a-real-systemd-resolved.md)
- [A guest behind a narrow link got no download](bugs/narrow-links-to-guests.md)
- [The client's own look-ups took a name past its rule](bugs/the-clients-own-search-list.md), replaced in part by [One resolver](one-resolver.md)
- [A port that was used again straight after a reset was refused](bugs/a-port-reused-after-a-reset.md)
- [A burst of look-ups took the port of a call on hold](bugs/look-ups-displace-a-call.md)
- [Under `--tun`, a download could stand for good](bugs/resends-that-never-came.md)
- [A command that went on after Ctrl-C](bugs/a-command-that-outlived-ctrl-c.md)
- [`WaitDelivered` hung on a stream that had been cut](bugs/a-cut-behind-unread-bytes.md)
- [A destination that vanished was called reset, or never noticed](bugs/a-destination-that-vanishes.md)
- [A download hung after the phone's core had crashed](bugs/a-phone-core-that-crashed.md)
- [A quota on each side of a cut](bugs/a-quota-on-each-side-of-a-cut.md)
- [A replaced link overwrote the one that worked](bugs/a-replaced-link-given-again.md)
- [A restarted exit that vouched for what it had lost](bugs/a-restarted-exit-that-vouched.md)
- [A restore that overwrote the only copy of nodes' keys](bugs/a-restore-that-overwrote-keys.md)
- [A router's rule that was no list](bugs/a-routers-rule-that-was-no-list.md)
- [A script that told every server where relays had moved](bugs/a-script-that-told-of-moves.md)
- [A second provider's fixed subnet](bugs/a-second-providers-fixed-subnet.md)
- [A seizure gave an account that had been reset more quota](bugs/a-seizure-lifts-a-reset-quota.md)
- [A torn backup that forgot nodes](bugs/a-torn-backup-forgot-nodes.md)
- [Closed UDP sockets evicted an open one](bugs/closed-udp-sockets-at-the-exit.md)
- [Streams waited 17 s because both ways round a partition froze](bugs/detours-that-both-freeze.md)
- [A list's exceptions were taken for entries](bugs/exceptions-taken-for-entries.md)
- [Exits on one machine shared the ports of its IPv6 address](bugs/exits-that-share-a-machine.md)
- [Regular expressions that held nothing](bugs/expressions-that-held-nothing.md)
- [Gaps at a start, a stop or a repair of the device](bugs/gaps-at-a-start-or-a-stop.md)
- [Guests across a crash, a start or a dropped line](bugs/guests-across-a-crash-or-a-dropped-line.md)
- [Half answers, slow ones and denials](bugs/half-answers-and-slow-ones.md)
- [Fixes of leaks that went too far](bugs/leak-fixes-that-went-too-far.md)
- [Links, locks and owners](bugs/links-locks-and-owners.md)
- [Lists that lost entries, or gained all of IPv4](bugs/lists-that-lost-entries.md)
- [Lists without the service's accounts](bugs/lists-without-the-shops-accounts.md)
- [A restored folder that needed no quorum](bugs/no-quorum-after-a-restore.md)
- [Ordinary files and values that were misread](bugs/ordinary-files-misread.md)
- [Other protocols on port 53](bugs/other-protocols-on-port-53.md)
- [Killed commands that could not be repeated](bugs/repeats-of-killed-commands.md)
- [Replies that took the device](bugs/replies-that-took-the-device.md)
- [Routing rules that came after ours, or went with no client](bugs/rules-that-came-later-or-went.md)
- [Sites that escaped their rules](bugs/sites-that-escaped-their-rules.md)
- [Slow exits whose silence passed for good news](bugs/slow-exits-taken-for-good-news.md)
- [Stand-ins on a full disk](bugs/stand-ins-on-a-full-disk.md)
- [The phone refuses SRV, TXT and MX queries](bugs/the-phone-refuses-srv-and-txt.md)
- [A LAN is known by its hosts](bugs/a-lan-is-known-by-its-hosts.md)
- [A private route that comes after a crash is dropped](bugs/a-private-route-after-a-crash.md)
- [A prohibition was lost beside an unrelated rule](bugs/a-prohibition-beside-another-rule.md)
- [A Clash exception that named a group went direct](bugs/an-exception-by-a-groups-name.md)
- [Direct names on a router](bugs/direct-names-on-a-router.md)
- [Other programs' rules and subnets beside the device](bugs/other-rules-beside-the-device.md)
- [A restored state folder repeated stand-ins](bugs/stand-ins-after-a-restore.md)
- [A range in two columns, and a guest on a second provider's bridge](bugs/two-leaks-found-by-reading.md)
- [What the fixes of LANs and look-ups broke](bugs/what-the-fixes-of-lans-broke.md)
- [A query with a dot inside a label escaped the rules](bugs/a-dot-in-a-label.md)
- [A former LAN's port leaked a provider's subnet, and the roll call marked a user](bugs/a-former-lan-and-the-roll-call.md)
- [A guest passed the firewall by a name with a direct rule](bugs/a-guests-own-direct-name.md)
- [A name with no address was said not to exist](bugs/a-name-with-no-address.md)
- [A real host such as `nas.lan.corp.example` was not found](bugs/a-real-host-called-lan.md)
- [A list's heading, or a rule for senders, sent sites direct](bugs/headings-and-sources-in-lists.md)
- [Traffic that `--tun` dropped](bugs/traffic-that-tun-drops.md)
- [A guest passed the firewall by a site's direct rule](bugs/a-guests-firewall-sees-the-host.md)
- [A packet that a mark routed again left in the clear](bugs/a-mark-routes-a-packet-again.md)
- [Under `--tun`, a recursive resolver finds nothing](bugs/a-resolver-that-starts-from-the-root.md)
- [`--tun` dropped connections to a local cluster's services](bugs/a-service-that-the-firewall-translates.md)
- [`down_delivered` was too low when a program behind `--tun` reset](bugs/the-offset-after-a-reset-at-the-device.md)
- [A provider's hosts heard the user's address from the exit](bugs/what-the-uplinks-hosts-heard-from-the-exit.md)
- [A mend of the firewall can lose a silent LAN's first packets](bugs/a-mend-that-loses-a-guests-first-packets.md)
- [A busy LAN lost its UDP in silence](bugs/a-busy-lan-lost-its-udp.md)
- [A device reached the gateway's router and neighbours](bugs/a-device-reached-the-gateways-home.md)
- [A gateway's device waited for ever on a cut stream](bugs/a-device-waited-on-a-cut-stream.md)
- [A short address was never fetched beside a chosen resolver](bugs/a-fetch-and-a-chosen-resolver.md)
- [A guest on a macvlan passed the kill switch, which said `on`](bugs/a-macvlan-guest-passed-the-kill-switch.md)
- [Under `--tun`, a site whose first address was down could not be reached](bugs/a-sites-second-address-was-never-tried.md)
- [A space in the list of LANs left the kill switch off](bugs/a-space-left-the-kill-switch-off.md)
- [Advice is lost to a slow resolver (open)](bugs/advice-is-lost-to-a-slow-resolver.md)
- [Direct look-ups took the descriptors that mend the kill switch](bugs/direct-look-ups-took-the-last-descriptors.md)
- [`kill-switch off` left guests' connections waiting for ever](bugs/lifting-the-switch-stranded-guests.md)
- [A tunnel with no standby was taken for an outage, and a name leaked](bugs/no-standby-was-taken-for-an-outage.md)
- [One device took all of a gateway's descriptors](bugs/one-device-took-the-gateways-descriptors.md)
- [Quiet UDP sockets took every descriptor](bugs/quiet-udp-sockets-took-every-descriptor.md)
- [systemd-resolved answered past the device, and direct names went to the wrong server](bugs/rivals-in-systemd-resolved.md)
- [The device was not served while a short address was fetched](bugs/the-device-during-a-fetch.md)
- [The exit overruled the resolver that the user had chosen](bugs/the-exit-overruled-a-chosen-resolver.md)
- [The gateway's sockets failed some devices](bugs/the-gateways-sockets-failed-some-devices.md)
- [The Windows app mishandled a proxy setting that another program had touched](bugs/the-windows-proxy-beside-another-program.md)
- [Unread downloads under `--tun` took five times `--buffer`](bugs/unread-downloads-passed-the-buffer.md)
- [Carriers stayed outside a VPN after undocking, and the status blamed a route that worked](bugs/uplinks-under-a-vpn.md)
- [The domestic list sent too much direct, and refused guests a site](bugs/what-the-domestic-list-sent-direct.md)
- [A device that only receives datagrams was starved](bugs/a-device-that-only-receives-was-starved.md)
- [Two things that the gateway's fence and socket made worse](bugs/what-the-gateways-fixes-made-worse.md)
- [Uplinks that are policed, or lack UDP](bugs/uplinks-that-are-policed-or-lack-udp.md)

### Sessions and dials

- [A slow restart shortened the gap between dials](bugs/a-count-that-aged-twice.md)
- [Tries that were too large for a full queue](bugs/tries-too-large-for-a-full-queue.md)
- [An exit asked its quiet client too late](bugs/an-exit-that-asked-too-late.md)
- [Old uploads starved beside younger ones](bugs/old-uploads-starved.md)
- [A client outlives its account](bugs/an-account-that-ends.md)
- [An expired certificate is refused](bugs/an-expired-certificate-is-refused.md), which replaces part of [A repeated login and an expired certificate passed](bugs/repeated-logins.md)
- [A session was lost while its exits still held it](bugs/silence-is-not-an-answer.md), whose last section is replaced by [A port that refuses ends no session](a-refusing-port-ends-no-session.md)
- [A session expired on a link that was only slow](bugs/a-slow-round-trip.md)
- [The status blamed an exit that had no fault](bugs/a-status-that-blamed-the-exit.md)
- [A last call behind a queue](bugs/a-last-call-behind-a-queue.md)
- [Sessions expired inside their five minutes](bugs/the-last-call.md)
- [A quic carrier came up and was never heard](bugs/a-late-hello.md)
- [An exit called itself isolated while most relays reached it](bugs/needless-takeover.md)
- [A session was lost because the client slept on a Welcome](bugs/stale-welcome.md)
- [A pledge in the Welcome](bugs/a-pledge-in-the-welcome.md)
- [A session was lost while its copy was at a paused exit](bugs/a-copy-that-moved-unannounced.md)
- [A second crash lost an absent client's session](bugs/depositing-an-orphaned-copy.md)
- [A revoked link reset the streams of a good account](bugs/relink-revoked-link.md)
- [Losses that stay open, and why](bugs/what-stays-open.md)
- [Dials were given up before their answer could come](bugs/dials-given-no-time.md)
- [Seventh flows](bugs/seventh-flows.md)
- [A NAT that forgets early made an idle client open twelve flows a minute](bugs/short-nat-timeout.md)
- [An idle client's first dial came 33 s into an outage](bugs/idle-outage-dial.md), a rule that [Overdue](overdue.md) replaces
- [A path that began to drop large packets was kept](bugs/large-packets-dropped.md)
- [Streams stood beside sound carriers](bugs/streams-beside-sound-carriers.md)
- [Full relays kept a client out after they had room](bugs/full-relays.md)
- [Only twelve exits were ever asked](bugs/thirteenth-exit.md)
- [The status blamed the wrong thing](bugs/false-states.md)
- [A primary that had just come back was left](bugs/a-primary-that-returns.md)
- [A new link, given before any session, served nothing](bugs/relink-before-a-session.md)
- [The only relay's tls carrier was closed for its own successor](bugs/a-dial-beside-a-silent-carrier.md)
- [A young client stayed silent after its uplink was back](bugs/an-uplink-that-returns.md)
- [Streams stood on a lone tls carrier that was full](bugs/a-full-tls-carrier.md)
- [A stream's first bytes waited for seconds](bugs/first-bytes-that-waited.md)
- [A minute without service, though relays work](bugs/blocked-relays-or-blocked-udp.md)
- [A carrier to a relay that was just learnt outlived its address](bugs/a-carrier-with-no-route.md)
- [Uploads crawled long after a throttle had ended](bugs/a-flood-that-was-long-over.md)
- [Streams stood when the link slowed under a tls carrier](bugs/a-link-that-slows-under-tls.md)
- [Streams stood when every tls carrier was throttled](bugs/throttled-tls-carriers.md)
- [A lone tls carrier delivered nothing but copies](bugs/copies-on-a-lone-tls-carrier.md)
- [Datagrams with repair still came after an outage](bugs/datagrams-without-a-date.md)
- [Dials that were too short for a slow link](bugs/dials-on-slow-links.md), replaced in part by [Ways to a relay](ways.md)
- [Flows under a second apart](bugs/flows-under-a-second-apart.md)
- [Probes that kept dials back](bugs/probes-of-blocked-relays.md)
- [The only carrier that worked was closed to make room](bugs/the-last-carrier-as-victim.md)
- [A carrier that froze beyond a proxy was kept for half a minute](bugs/vouching-behind-a-proxy.md)
- [Relays that were judged on too little](bugs/what-one-silence-says.md)
- [With one exit left, finished streams showed as open](bugs/counts-with-no-standby.md)
- [The main job on `hostile` stood for 21 s](bugs/a-newcomers-bad-luck.md)
- [A session that was lost while an exit held its copy](bugs/an-unanswered-query-for-exits.md)
- [A session was lost though its copy was at the thirteenth exit](bugs/a-copy-beyond-the-twelfth-exit.md)
- [The last tls carrier was not treated as the only one](bugs/a-lone-path-beside-abandoned-ones.md)
- [A pause of both exits shortened the five minutes](bugs/a-pause-before-an-outage.md)
- [An idle session flapped while some of its relays were cut off from the exit](bugs/an-idle-client-beside-cut-off-relays.md)
- [Every datagram was late after the client's clock had stood](bugs/datagrams-after-a-clock-has-stood.md)
- [A datagram came 20 s late, rebuilt from its repair](bugs/repair-that-outlived-its-datagrams.md)
- [A frozen flow to the last relay](bugs/a-frozen-flow-to-the-last-relay.md)
- [A server's reset shortened an idle session's five minutes](bugs/a-reset-before-an-outage.md)
- [A call above an account's rate stopped its streams](bugs/a-call-above-the-rate.md)
- [A download crawls where most trunks drop large packets](bugs/narrow-trunks.md)
- [A client with 32 sessions can start no other](bugs/thirty-two-sessions.md)
- [A short outage cost a young client half a minute](bugs/a-spare-that-meets-an-outage.md)
- [A move before the first pong](bugs/a-move-before-the-first-pong.md)
- [Two more ways to a seventh flow](bugs/two-more-seventh-flows.md)
- [An old flow came back from an outage uncounted](bugs/a-flow-that-the-censor-forgot.md)
- [An idle client's last pings outlast the promise](bugs/the-last-pings-of-an-idle-client.md)
- [A long table of routes stopped the client](bugs/a-long-table-of-routes.md)
- [One start with another link lost the first link's relays](bugs/another-link-on-one-folder.md)
- [A dial that a change of address left behind was not saved](bugs/a-dial-that-was-left-behind.md)
- [A stream could stand for good with no credit](bugs/credit-that-was-never-told.md)
- [A dial that waits for ARP](bugs/a-dial-that-waits-for-arp.md)
- [A prober that outlived its outage](bugs/a-prober-that-outlived-its-outage.md)
- [Parked beside a throttled carrier](bugs/parked-beside-a-throttled-carrier.md)
- [Sessions expired because their cell had moved, or had gone](bugs/a-cell-that-moved-in-an-outage.md)
- [A download may stop behind an unread upload](bugs/a-download-behind-an-unread-upload.md)
- [Each uplink was tried with only one transport](bugs/a-last-call-on-the-dead-uplink.md)
- [An idle client sent its request to exits that were cut off](bugs/a-lone-request-went-to-silent-exits.md)
- [A second uplink was never tried](bugs/a-second-uplink-is-never-tried.md)
- [The client went round a VPN with a TAP device](bugs/a-tap-vpn-is-bypassed.md)
- [An account that had ended before the start showed as `no_exit`](bugs/an-account-that-ended-before-the-start.md)
- [The session dropped, delayed or reordered datagrams](bugs/datagrams-lost-late-or-out-of-order.md)
- [Pongs that TCP had held forced a takeover](bugs/held-pongs-forced-a-takeover.md)
- [Paused streams held the memory that others needed](bugs/paused-streams-held-what-others-needed.md)
- [A dead relay hid the others at its CDN address](bugs/relays-that-share-an-address.md)
- [Short pauses of the client were taken for the network's silence](bugs/short-pauses-taken-for-silence.md)
- [A machine's stalls pass for a queue (open)](bugs/stalls-taken-for-a-queue.md)
- [A new address under tls carriers gave eight flows in a minute](bugs/tls-flows-that-a-nat-moved.md)
- [Very slow links carry far less than they could](bugs/very-slow-links-carry-little.md)
- [A busy client's collector ran without pause](bugs/a-collector-with-no-room.md)
- [Too much waited for a silent standby](bugs/everything-waited-for-the-standby.md)
- [Queued pongs kept a frozen carrier](bugs/queued-pongs-kept-a-frozen-carrier.md)
- [Quiet relays passed for a cut, and destinations were closed late](bugs/quiet-relays-passed-for-a-cut.md)
- [The events hid that streams had returned to a draining session](bugs/streams-returned-to-a-draining-session.md)
- [Behind a CDN, the last call skipped the second uplink](bugs/the-last-call-behind-a-cdn.md)
- [Video overtook speech on one flow](bugs/video-overtook-speech.md)
- [What new seeds still break (open)](bugs/what-new-seeds-still-break.md)
- [A failover took up to 25 s if the deaf primary went on sending](bugs/a-deaf-primary-that-trickles.md)
- [A dead DSL line was taken for a VPN](bugs/a-dsl-line-taken-for-a-vpn.md)
- [A session expired if UDP and the CDN were both blocked in its outage](bugs/a-last-call-with-one-slot-over-tcp.md)
- [An idle client on a machine that stalls stays short of spares](bugs/an-idle-client-that-stalls.md)
- [An outage's dials all went to the dead relays at a CDN](bugs/dead-relays-at-a-cdn-were-dialled-again.md)
- [Requests waited over a minute while the only exit drained](bugs/the-only-exit-restarts.md)
- [Two attempts to shorten a new process's wait for a dial (open)](bugs/two-attempts-at-quicker-first-dials.md)
- [Traffic stayed on a second uplink that had the first one's address](bugs/two-uplinks-with-one-address.md)
- [Two attempts at the stalls behind a throttled last carrier](bugs/a-backlog-sent-into-a-throttle.md)
- [A dead modem was taken for a VPN](bugs/a-modem-taken-for-a-vpn.md)
- [Datagrams overtake those that a relay holds](bugs/datagrams-behind-a-held-relay.md)
- [Three late dials, and an attempt at each](bugs/three-late-dials.md)
- [A client whose relays were burned waited half a minute, with dials to spare](bugs/a-client-with-room-sat-after-one-dial.md)
- [A hop saved its dials past its users' deadline](bugs/a-hop-saved-its-dials-past-its-users-deadline.md)
- [A hop's failover was counted as its users' change of address](bugs/a-hops-failover-counted-as-its-users-move.md)
- [A refused account went on asking in a withdrawn zone](bugs/a-refused-account-kept-asking-by-dns.md)
- [A restart could make a seventh connection after two changes of address](bugs/a-restart-forgave-two-changes-of-address.md)
- [An answer that led nowhere spent the minute's dials, and stopped the query by DNS](bugs/an-answer-that-led-nowhere-changed-the-dials.md)
- [Exits with full disks closed the short addresses](bugs/full-exits-closed-the-short-addresses.md)
- [A hop knew relays that were not its gates](bugs/hop-knew-other-relays.md)
- [A hop looked at its lines only when it started](bugs/hop-looked-at-its-lines-once.md)
- [A hop refused its own account's new link](bugs/hop-refused-its-replaced-link.md)
- [A hop's users on tls stood for minutes](bugs/hops-users-on-tls-stood.md)
- [Hundreds of fetches stood still on a steady link](bugs/hundreds-of-fetches-stood-on-a-steady-link.md)
- [The last dials went to blocked relays](bugs/last-dials-to-blocked-relays.md)
- [A short address was given up, or misread](bugs/short-addresses-that-were-given-up.md)
- [A short address's fetch had too few ways, and one too many flows](bugs/the-ways-of-a-fetch.md)
- [A stream stands for just over 5 s on a lone carrier whose way up is throttled](bugs/a-stall-on-a-lone-throttled-uplink.md)
- [An IPv6 route stopped a hop's dials over IPv4](bugs/an-ipv6-route-stopped-a-hops-ipv4-dials.md)
- [Servers with a past](bugs/servers-with-a-past.md)

### Exits

- [A full exit](bugs/a-full-exit.md)
- [A fleet that starts together](bugs/a-fleet-that-starts-together.md)
- [Only the client's signature opens an epoch](bugs/mandates.md)
- [An address that a name lists twice panicked the exit](bugs/an-address-listed-twice.md)
- [Downloads were cut after their server had closed](bugs/a-server-that-has-closed.md)
- [Late DNS answers reached other users' flows](bugs/late-dns-answers.md)
- [A UDP peer that paused reached a later flow](bugs/a-peer-that-pauses.md)
- [The exit misjudged its own machine's addresses](bugs/the-exits-own-machine.md)
- [A copy that was left behind passed for an expired session](bugs/a-copy-left-behind.md)
- [A drain ended while the exit held a session's last copy](bugs/the-last-copy.md)
- [Windows that never closed, and windows that were not honoured](bugs/windows-that-never-close.md)
- [Finished streams kept the last exit busy](bugs/finished-streams-charged.md)
- [A UDP flow that only listened went deaf](bugs/a-flow-that-only-listens.md)
- [UDP to a name stayed with an address that could not answer](bugs/udp-to-a-dead-address.md)
- [Accounts could use up the exit's ports to one site](bugs/ports-to-one-site.md)
- [A flood of Hellos could keep relays from an exit](bugs/a-flood-of-trunk-hellos.md)
- [Datagrams that were dropped counted against the quota](bugs/dropped-datagrams-billed.md)
- [A copy stayed at a standby that no relay reached](bugs/a-standby-that-nobody-reaches.md)
- [Drains that left clients with nothing](bugs/drains-with-nowhere-to-go.md)
- [A network with one exit, and an exit on a small machine](bugs/small-networks.md)
- [The kill switch on a router, and beside another VPN](bugs/the-kill-switch-on-a-router.md)
- [Faults that showed only off Linux, or on 32-bit machines](bugs/other-systems.md)
- [A log that nobody read stopped an exit](bugs/a-log-that-nobody-reads.md)
- [A UDP flow with many names forgot some](bugs/a-flow-with-many-names.md)
- [An exit that restarted undid the counts that others had kept](bugs/counts-given-back.md), replaced by [Signed counts](signed-counts.md)
- [A client with 32 sessions could not fail over](bugs/a-client-with-32-sessions.md)
- [A failover that dials, when most relays are cut off from an exit](bugs/most-relays-cut-off.md)
- [A busy exit had no UDP after a restart or an upgrade](bugs/a-busy-exits-ports.md)
- [The record of UDP ports waited for its disk](bugs/ports-on-a-slow-disk.md)
- [A rival's trunk, and an old process that a silent flow keeps](bugs/what-outlives-its-use.md)
- [An exit that was cut off gave up on its destinations](bugs/an-exit-that-is-cut-off.md)
- [One exit's clock stopped a client for good](bugs/one-exits-clock-stops-a-client.md)
- [An exit stood still while the kernel changed an interface](bugs/an-exit-that-waited-for-the-kernel.md)
- [A forwarder's late answers reached another user](bugs/a-forwarders-late-answers.md)
- [An exit that lacked an account's counts said that it had used nothing](bugs/a-keeper-that-knows-nothing.md), replaced by [A reset begins a period](reset-periods.md)
- [A conversation moved while only its server spoke](bugs/a-name-that-is-only-heard.md)
- [UDP stayed on an address that its name no longer had](bugs/a-name-that-moves-in-silence.md)
- [An exit wrote to its folder after it had closed](bugs/a-write-after-an-exit-closed.md)
- [Users reached an exit's machine at an address behind its provider's NAT](bugs/an-address-behind-the-providers-nat.md)
- [An idle exit went on saying that it was short of CPU](bugs/an-idle-exit-that-was-short-of-cpu.md)
- [A server's worker could be held up with nobody watching](bugs/an-unwatched-worker.md)
- [Datagrams that waited at an exit were overtaken, or sent late](bugs/datagrams-that-wait-at-an-exit.md)
- [Datagrams to many names were dropped](bugs/datagrams-to-many-names.md)
- [One account gets only four new UDP flows a second to one server](bugs/four-new-flows-a-second.md)
- [An exit claimed IPv6 with no route for it](bugs/ipv6-with-no-route.md)
- [An exit's look-ups left from another address](bugs/look-ups-from-another-address.md)
- [A session had no standby, and its client said `connected`](bugs/no-standby-and-no-word-of-it.md)
- [An exit said that a name did not exist when its resolver failed](bugs/no-such-host-from-no-resolver.md)
- [One account could fill the exit's resolver](bugs/one-account-fills-a-forwarder.md)
- [A kernel with no IPv6 cost a flow its IPv4 datagrams](bugs/one-family-stops-the-other.md)
- [Only one way of stopping an exit saved its copies](bugs/one-way-to-stop-an-exit.md)
- [Ports in TIME-WAIT were taken for free where Linux would not reuse them](bugs/time-wait-with-no-timestamps.md)
- [An exit that had been away vouched for an old count](bugs/a-keeper-that-was-away.md), replaced by [A reset begins a period](reset-periods.md)
- [Ended sessions' copies stayed on an exit's disk](bugs/copies-stayed-in-their-room.md)
- [The exit's resolver gave up early, and asked too often](bugs/the-exits-resolver-gave-up-early.md)
- [Exits that were cut off, or came back together, vouched for an old count](bugs/a-keeper-that-was-cut-off.md), replaced by [A reset begins a period](reset-periods.md)
- [Under gVisor, an exit fell asleep in a transfer](bugs/a-loop-that-slept-under-gvisor.md)
- [A retired server that came back served revoked accounts](bugs/a-retired-server-that-comes-back.md)
- [A server that was down while the other exits were replaced never found the new ones](bugs/a-server-that-missed-a-change-of-exits.md)
- [Strangers can see an exit's control port](bugs/a-control-port-that-strangers-see.md)
- [A refused device took the place of one that was changing exits](bugs/a-place-taken-during-a-move.md)
- [A second connection waited twice for a silent resolver](bugs/a-second-wait-for-a-silent-resolver.md)
- [After a crash, one account used up a server's UDP ports](bugs/an-advance-after-a-crash.md)
- [Keepers that were new or wiped took the network to be new](bugs/keepers-that-took-the-network-for-new.md)
- [A keeper vouched for no use while the month turned](bugs/no-use-while-the-month-turns.md)
- [A session with thousands of streams failed over slowly, or never](bugs/a-crowded-session-failed-over-slowly-or-never.md)
- [An exit that a crash had filled refused everybody for good](bugs/a-full-survivor-kept-everyone.md)
- [A working exit was left because a policer dropped its probes](bugs/a-policer-failed-a-trunks-probes.md)
- [A session's record could outgrow the link between exits](bugs/a-record-too-long-for-its-link.md)
- [A poor trunk was given up though its relay had no other](bugs/a-relays-last-trunk-was-given-up.md)
- [Each reload admitted `max-sessions` more](bugs/a-reload-lifted-max-sessions.md)
- [A client let go of its session before it had another](bugs/a-session-let-go-before-the-next.md)
- [Sessions stayed with an exit whose trunks carried almost nothing](bugs/a-trunk-that-only-looked-alive.md)
- [UDP flows were refused by an empty exit](bugs/a-wait-for-a-port-was-called-a-refusal.md)
- [A primary that woke served streams that the failover had reset](bugs/a-woken-primary-served-on.md)
- [An account that ended forgot its streams' offsets](bugs/an-ended-account-forgot-its-offsets.md)
- [The status did not say that one loss of power would end the session](bugs/both-exits-on-one-machine.md)
- [A restarted exit put off joins for ever](bugs/hellos-that-fed-their-own-backlog.md)
- [One user of a gateway or a hop stopped the others](bugs/one-user-stops-the-others.md)
- [An exit with room refused an account's streams](bugs/refused-by-an-exit-with-room.md)

### Upgrades and relays

- [A refused upgrade erased revocations and published an address](bugs/refused-upgrades.md)
- [What a node holds in memory, and what becomes of it](bugs/what-a-node-holds.md)
- [Use was lost, and quotas did not hold](bugs/lost-usage.md), replaced by [Signed counts](signed-counts.md)
- [An account with one session was shut out by itself](bugs/one-session-accounts.md)
- [A new secret ended a relay that had been upgraded](bugs/new-secret-after-upgrade.md)
- [A client was left with no relay that works](bugs/stranded-clients.md)
- [A relay forgot its users, its burn and its moves](bugs/forgotten-burns.md)
- [A repeated login and an expired certificate passed](bugs/repeated-logins.md)
- [A relay's site broke, leaked or kept it from starting](bugs/broken-cover-sites.md)
- [A retired relay was dialled, a live one called down, and a file not emptied](bugs/relays-that-nobody-mentions.md)
- [An exit that was cut off, or had lost its disk, admitted revoked accounts](bugs/revocations-by-relay.md)
- [What the fixes of growth, moves and upgrades had broken or missed](bugs/growing-moving-and-upgrading-further.md)
- [A relay that crashed took itself for burned](bugs/a-crash-is-no-burn.md)
- [A relay with no certificate or a busy spare, a clock that fell back, and a node that lost its id](bugs/faults-that-a-node-did-not-report.md)
- [A late relay served before it had given revocations back, and a slow disk held a relay up](bugs/late-relays-and-slow-disks.md)
- [Stalls during an upgrade on a lossy network (open)](bugs/stalls-in-an-upgrade.md)
- [While most relays did not run yet, clients and links were left without news](bugs/while-most-relays-do-not-run.md)
- [A node could hang when it closed its loop](bugs/a-close-that-a-worker-missed.md)
- [A relay was `ok` with a certificate that every client refused](bugs/a-certificate-that-clients-refuse.md)
- [A busy tls carrier was abandoned during an upgrade (open)](bugs/a-busy-tls-carrier-behind-a-proxy.md)
- [A relay with no trunk hid the mirror](bugs/a-relay-that-hid-the-mirror.md)
- [An exit took a second move while it stored the first](bugs/a-second-move-during-a-write.md)
- [A relay restarted again and again before an occupied address](bugs/an-occupied-address.md)
- [A closed UDP port makes a relay spend its spare](bugs/a-closed-udp-port-burns.md)
- [A burned relay was reported as a fault of UDP](bugs/a-burn-taken-for-blocked-udp.md)
- [A full relay looked burned](bugs/a-full-relay-looks-burned.md)
- [The TCP helper's hang-up passed for the peer's reset](bugs/a-helpers-hang-up-taken-for-a-reset.md)
- [A new relay that was dialled too soon was left alone for minutes](bugs/a-relay-that-is-dialled-too-soon.md)
- [A visitor could leave the folder of a proxied site](bugs/a-visitor-leaves-the-proxied-folder.md)
- [A wildcard relay showed its certificate at its spare](bugs/a-wildcard-relay-shows-its-spare.md)
- [A relay was ok with a certificate that no client took](bugs/certificates-that-no-client-takes.md)
- [Firefox's hello failed where the server chose P-256](bugs/firefoxs-second-key.md)
- [No client could log in while a relay's disk stalled](bugs/logins-wait-for-a-stalled-disk.md)
- [One address could fill a relay behind a proxy](bugs/one-address-fills-a-proxied-relay.md)
- [Wildcard sockets answered from another address](bugs/wildcard-sockets-answer-from-elsewhere.md)
- [An exit sent clients to relays that could not hear it](bugs/a-deaf-relay-was-named-as-a-way.md)
- [A proxy's ping could break a busy carrier](bugs/a-ping-to-a-full-socket.md)
- [A relay that came back gave its cells' addresses to others](bugs/a-returning-relay-mixed-cells.md)
- [Two attempts for cells that have no witness or no room](bugs/cells-with-no-witness-or-no-room.md)
- [An ICMP error dropped later datagrams](bugs/icmp-dropped-later-datagrams.md)
- [Relays did not keep the revocation of an admin](bugs/an-admins-revocation-on-no-relay.md)
- [An expiry during a stop of the service cost an address](bugs/an-expiry-during-a-stop.md)
- [Four attempts for accounts that are as new as the censor's](bugs/newer-accounts-beside-an-enrolling-censor.md)
- [An account that got no lifeline got no cell either](bugs/no-lifeline-and-no-cell.md)
- [A CDN refused POST in a way that the client did not know](bugs/a-cdn-that-refuses-post-in-its-own-way.md)
- [The name server gave a stranger more than it sent](bugs/a-name-server-that-amplified.md)
- [A rebuilt relay refused the name in old invites](bugs/a-rebuilt-relay-forgot-its-names.md)
- [A node that was killed after an upgrade could not bind its port](bugs/a-restart-raced-the-last-runs-processes.md)
- [A dial from a reused port got no answer](bugs/a-reused-port-got-no-answer.md)
- [An outage at the user's end moved sound relays](bugs/an-outage-moved-sound-relays.md)
- [Every user of a burned relay dialled it over TCP](bugs/every-user-of-a-burned-relay-tried-tcp.md)
- [Datagrams that waited for a paused older process were delivered](bugs/late-packets-between-processes.md)
- [Plain loss was taken for a box that reassembles](bugs/plain-loss-was-taken-for-a-box.md)
- [Hiding loss took a working link away](bugs/skipping-took-a-working-link-away.md)

### The operator's commands

- [`setup --domain` did not say why it had no certificate](bugs/setup-without-a-certificate.md)
- [A restored folder undid what it had missed](bugs/restored-folder.md), replaced by [One signed log](signed-log.md)
- [Growing a network undid retirements and settings](bugs/deploying-again.md), replaced in part by [Signed settings](signed-settings.md)
- [A valid CSV revoked the wrong account](bugs/names-files.md)
- [Files that did not match what was reported](bugs/writes-that-were-not-there.md)
- [A node's old machine took the new one off the air](bugs/two-machines-one-node.md)
- [A move dropped the operator's name, and kept the burned socket](bugs/what-a-move-keeps.md)
- [`fleet status` called dead relays ok, and live ones down](bugs/what-status-can-know.md)
- [Two commands in a pipe hung, and flags were taken twice](bugs/commands-in-a-pipe.md)
- [A stale pin, a false count, and a monitor that died with its exits](bugs/small-operator-faults.md)
- [What the fixes of restores and of deploy.sh had missed](bugs/restoring-and-deploying-further.md)
- [Commands that hit the wrong thing, or part of the right one](bugs/commands-that-hit-the-wrong-thing.md)
- [A slow line kept every change from the exits](bugs/a-slow-line-to-the-exits.md)
- [A deployment that succeeded with its node down](bugs/a-deployment-that-started-nothing.md)
- [The accounts service called itself healthy on a full disk](bugs/a-healthy-service-on-a-full-disk.md)
- [A deleted name went back to its former holder](bugs/a-name-returns-to-its-former-holder.md)
- [A paused reader lost confirmed bytes, or took a cut for an end](bugs/a-paused-reader-with-a-heartbeat.md)
- [A shared database, and a pooler](bugs/a-shared-database-and-a-pooler.md)
- [Two modems on one switch were one uplink](bugs/two-modems-on-one-switch.md)
- [A link that was replaced still read the mirror](bugs/a-replaced-link-reads-the-mirror.md)
- [A revoked account's file stays in the mirror](bugs/a-revoked-file-that-stays-in-the-mirror.md)
- [`node bulk` under sudo leaves deploy.sh to root](bugs/a-script-that-sudo-keeps.md)
- [An extension undid a new expiry or quota](bugs/an-extension-undoes-a-new-expiry.md)
- [Extensions were lost when one PostgreSQL process crashed](bugs/asynchronous-commits.md)
- [Changes to a hold were confirmed and not made](bugs/changes-to-a-hold-are-dropped.md)
- [Moves that overtook revocations](bugs/moves-that-overtook-revocations.md)
- [`down_delivered` was too high after a cancel, and too low after a fade](bugs/offsets-of-cancelled-downloads.md)
- [Exits that were ready without revocations which relays held](bugs/ready-without-the-revocations.md)
- [Three exits that were down stopped every hold](bugs/three-exits-stop-every-hold.md)
- [Zero did not lift the timeout of a hold, and null did](bugs/a-holds-timeout-of-zero.md)
- [A delegated key worked, and could not be revoked](bugs/a-key-that-could-not-be-revoked.md)
- [The shop's links left out a mirror after a merge](bugs/a-mirror-that-the-shop-missed.md)
- [The service stayed on a server that was made read-only](bugs/a-read-only-primary-kept-the-service.md)
- [The API took a request and did something else](bugs/requests-that-were-half-read.md)
- [A repeated request was refused, but its account stayed](bugs/a-refused-repeat-left-its-account.md)
- [A killed extension counts twice when it is repeated](bugs/a-repeated-extension-counts-twice.md)
- [A repeated seizure retired the replacement](bugs/a-seizure-that-hit-the-replacement.md)
- [A suspended account learned new addresses from the mirror](bugs/a-suspended-link-read-the-mirror.md)
- [An exit's file was too large for systemd](bugs/an-exits-file-outgrew-systemd.md)
- [An extension that had been corrected came back](bugs/an-overruled-extension-came-back.md)
- [Writing files under sudo, on FAT, and when killed](bugs/files-on-unusual-disks.md)
- [The service called itself healthy while no exit could store anything](bugs/healthy-beside-full-exits.md)
- [An account could not be changed while its pool had no relay](bugs/no-change-without-a-relay.md)
- [Two databases that took writes at once lost payments](bugs/two-databases-at-once.md)
- [An extension from an old folder gave used time again](bugs/used-time-given-again.md)
- [`fleet deny` refused the names of real hosts](bugs/a-real-host-could-not-be-denied.md)
- [The repeat of a key's revocation ended its replacement](bugs/a-repeated-revocation-that-hit-a-new-key.md)
- [Retiring an exit just after the other came back forgave all use](bugs/a-retirement-just-after-a-return.md)
- [A newcomer was given the address of a revoked account](bugs/a-revoked-accounts-address.md)
- [Relays were stranded when their only exit was replaced quickly](bugs/an-exit-stopped-right-after-its-retirement.md)
- [Row numbers or addresses were read as the accounts' names](bugs/another-column-read-as-names.md)
- [Four commands on accounts did other than they said](bugs/four-slips-of-the-account-commands.md)
- [The oldest relays of a very large fleet were shut out](bugs/relays-that-no-file-had.md)
- [`setup` took an address for a server](bugs/setup-knew-a-server-by-one-address.md)
- [Two databases that each reached half of the exits lost an extension](bugs/two-databases-with-half-of-the-exits-each.md)
- [A link was made just before the exits were told](bugs/a-link-made-before-the-exits-were-told.md)
- [One account's new expiry had the rest of a list extended twice](bugs/a-list-extended-twice.md)
- [A dump of data alone went unnoticed](bugs/a-dump-of-data-alone.md)
- [A node that was recovered from an old file lost its later settings](bugs/a-recovered-file-undid-settings.md)
- [Files that Windows had rewritten were called damaged](bugs/files-that-windows-rewrote.md)
- [Five faults of `setup`](bugs/what-a-second-setup-got-wrong.md)
- [Six of the testers' cases that still failed](bugs/cases-that-no-longer-fit.md)
- [A backup that was loaded into a running service](bugs/a-backup-loaded-into-a-running-service.md)
- [A device too many got in after an upgrade or a failover](bugs/a-device-too-many-after-an-upgrade.md)
- [A gateway refused queries for services](bugs/a-gateway-refused-service-records.md)
- [A reader was taken for a restore](bugs/a-reader-taken-for-a-restore.md)
- [A repeat at the other half undoes a later change](bugs/a-repeat-at-the-other-half.md)
- [A revoked namesake hid an account](bugs/a-revoked-namesake-hid-an-account.md)
- [A seized or replaced key went on working](bugs/a-seized-server-kept-its-key.md)
- [A short address was half a mirror](bugs/a-short-address-was-half-a-mirror.md)
- [`user add` reported success with no exit told](bugs/account-in-the-folder-alone.md)
- [Accounts that stayed at 503](bugs/accounts-that-stayed-at-503.md)
- [Answers that the service could not know](bugs/answers-that-the-service-could-not-know.md)
- [Bytes counted on the wrong side of a reset or a hold](bugs/bytes-on-the-wrong-side.md)
- [Capitals that the database folded](bugs/capitals-that-the-database-folded.md)
- [A second database never learned that cells are given out](bugs/cells-unknown-to-a-second-database.md)
- [Half of the exits passed for a quorum](bugs/half-passed-for-a-quorum.md)
- [No critical alert, though nobody had service](bugs/no-critical-alert-without-service.md)
- [A change of one fact undid another](bugs/one-cell-held-several-facts.md)
- [Repeats under a key that changed something](bugs/repeats-that-changed-something.md)
- [Runs of setup that ended well and left a broken server](bugs/runs-of-setup-that-ended-well.md)
- [The service's push was dropped](bugs/service-never-refills-exits.md)
- [The default pages could be read on the path, and not through the tunnel](bugs/the-default-pages.md)
- [Commands lost their way through ssh](bugs/the-detour-was-lost.md)
- [The panel changed what was typed, or acted unasked](bugs/the-panel-changed-what-was-typed.md)

### Tests and the checker

- [The checker blamed the client for two things that it did not do](bugs/the-checker-blamed-the-client.md)
- [What makes a swarm's run valid](bugs/a-valid-run.md)
- [The checker asked less than the contract](bugs/clauses-that-asked-less.md)
- [Tests that ran the checker and dropped its verdicts](bugs/verdicts-that-nobody-read.md)
- [The tests of the five minutes spared TCP its loss](bugs/tcp-without-loss.md)
- [The exit's tests asked again without limit](bugs/asking-without-limit.md)
- [TestExpiry failed one time in 25](bugs/an-expiry-after-a-lost-dial.md)
- [Tests picked a port, and bound it later](bugs/ports-picked-and-bound-later.md)
- [Tests that failed now and then](bugs/tests-that-failed-now-and-then.md)
- [The record of requests, on the mended code](bugs/the-record-again.md)
- [Upgrades on a lossy network, and from the last release](bugs/upgrades-checked-again.md)
- [The checker asked a dial of a client whose carriers worked](bugs/a-dial-asked-of-a-connected-client.md)
- [The lab dated a dial late if another flow had just ended](bugs/a-flow-dated-by-anothers-end.md)
- [Any failure counted as the expected one](bugs/any-failure-was-expected.md)
- [TCP in user space sent IP fragments](bugs/fragments-from-user-space.md)
- [`down_delivered` was called exact where it was not known](bugs/offsets-that-are-not-known.md)
- [The Windows app's leaks](bugs/the-windows-apps-leaks.md)
- [The storm broke clauses when the lab was short of CPU](bugs/a-storm-on-a-starved-lab.md)
- [The checker missed two kinds of carrier that worked](bugs/the-checker-missed-working-carriers.md)
- [Loosened tests, restored](loosened-tests-restored.md)
- [Ceilings for the pilot's expected failures](ceilings-for-the-pilot.md)
- [Setup and status told the operator the wrong thing](bugs/what-the-operator-was-told.md)
- [A client that loses UDP goes on dialling quic](bugs/dials-after-udp-is-lost.md)
- [Dials that were spent on burned relays](bugs/dials-spent-on-burned-relays.md)
- [Arriving with no UDP](arriving-without-udp.md)
- [An exit kept quiet about what it could not do](bugs/what-an-exit-cannot-serve.md)
- [What a kernel without counts still shows](bugs/what-a-kernel-without-counts-shows.md)
- [A failover at the end of a drain](bugs/a-failover-at-the-end-of-a-drain.md)
- [A retired exit keeps the key that assigns relays](bugs/a-retired-exits-key.md)
- [Carriers went round a PPP VPN](bugs/carriers-pass-a-ppp-vpn.md)
- [Fetches took seconds behind a box that reassembles TCP](bugs/a-box-that-reassembles.md)
- [A relay sent five copies of each segment on a link that loses nothing](bugs/five-copies-on-a-clean-link.md)
- [A review of the changed tests of `--tun` and of cut streams](review-of-changed-device-tests.md)
- [A fourth reading of changed tests](a-fourth-reading-of-changed-tests.md)
- [A fifth reading of changed tests](a-fifth-reading-of-changed-tests.md)
- [A sixth reading of changed tests](a-sixth-reading-of-changed-tests.md)
- [A reading of two changed tests of uplinks](a-reading-of-two-uplink-tests.md)
- [Checking phones without UDP, and a reading of changed tests](checking-phones-without-udp.md)
- [An outage's dials went to an uplink that was dead](bugs/dials-on-a-dead-uplink.md)
- [A second address for the exits](a-second-address-for-the-exits.md)
- [Checking the sender behind proxies under faults](checking-the-proxied-sender.md)
- [The checker judged a revived carrier by another flow](bugs/revived-carrier-judged-by-another-flow.md)

# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. Figures are from the
time of the decision; [the manual](../README.md#manual) has today's.

| The session | |
|---|---|
| [Starting decisions](starting-decisions.md) | What experiments settled before there was any code |
| [The baseline](baseline.md) | The first whole version, and its figures |
| [Four carriers or one](four-carriers-or-one.md) | What spares buy over one carrier that resumes |
| [Repair](repair.md) | Sending repair ahead of loss, and how much |
| [Rate control](rate-control.md) | Finding the link's rate when loss means nothing |
| [Slow links](slow-links.md) | Throttles, slow policers and longer routes |
| [Standing streams](standing-streams.md) | Keeping every stream moving behind a throttle |
| [Probing](probing.md) | How often to ask a quiet carrier, and crowds behind one queue |
| [Three seconds](three-seconds.md) | One clock for a frozen carrier, and how much margin |
| [Session memory](session-memory.md) | Lending memory that may be held for five minutes |
| [UDP blocked](udp-blocked.md) | Governing the kernel's TCP under heavy loss |
| [TCP timeouts](tcp-timeouts.md) | Keeping streams moving when losses come in bursts |
| [Open link](open-link.md) | Top speed and CPU when nothing is in the way |

| The client | |
|---|---|
| [The pilot](pilot.md) | One planner with no I/O for dials, joins and failover |
| [The dial gate](dial-gate.md) | Counting connections as the censor does |
| [Address changes](address-changes.md) | Keeping the limit when a NAT moves flows unseen |
| [Overload](overload.md) | Keeping pings and dials from feeding a saturated link |
| [All freeze](all-freeze.md) | Getting payload out of six frozen connections a minute |
| [Cut streams at the proxy](cut-streams-at-the-proxy.md) | Making a cut look like a cut to the application |
| [Whole-device mode](whole-device-mode.md) | Routes and names behind a TUN device |
| [Client memory](client-memory.md) | What fills the process, and how it shrank |

| Carriers and relays | |
|---|---|
| [Takeover or datagrams](takeover-or-datagrams.md) | Why the quic carrier leaves QUIC after the handshake |
| [Handshakes under loss](handshakes-under-loss.md) | Making a dial short and small |
| [Login without a clock](login-without-a-clock.md) | Telling a client from a prober |
| [Relay capacity](relay-capacity.md) | Fitting a relay into one core and 256 MiB |
| [Trunks](trunk.md) | Who watches a trunk, and what a handshake may change |

| Exits and the fleet | |
|---|---|
| [What an acknowledgement waits for](what-an-acknowledgement-waits-for.md) | Where a byte must be before it is confirmed |
| [Client as arbiter](client-as-arbiter.md) | Why the client decides who its primary is |
| [Five minutes](five-minutes.md) | Whose clock ends a session |
| [Kernel buffers](kernel-buffers.md) | Holding destinations' sockets to a budget |
| [Starved exits](starved-exits.md) | Why an exit short of CPU lost its sessions, and how it keeps them |
| [Exit capacity](exit-capacity.md) | A gigabit for 5,000 sessions, and what gives way under overload |
| [Invite format](invite-format.md) | Twelve whole relays in one link |
| [Relay assignment](relay-assignment.md) | Which relays an account learns of |
| [Spreading records](spreading-records.md) | Records by visits, liveness by gossip |

| The lab | |
|---|---|
| [The middlebox](middlebox.md) | How it is built, and what it counts |
| [The simulator](simulator.md) | Running the real exit on a virtual clock, and what that found |
| [Bottlenecks at scale](fleet-bottlenecks.md) | What up to 300,000 sessions showed, in the lab and in the product |
| [What chaos found](what-chaos-found.md) | Bugs that needed two faults at once |
| [A lab that keeps up](a-lab-that-keeps-up.md) | Why 500 clients queued for 30 s beside idle cores |
| [Testing unlinkability](testing-unlinkability.md) | Showing that no bytes link a session's carriers |

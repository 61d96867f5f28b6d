package watch

import (
	"strconv"

	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/metrics"
)

// Export returns the metrics of the whole fleet. None names an account or an address. fault is the accounts service's.
// The alert rules and the dashboard in packaging/prometheus use them.
func (w *Watcher) Export(fault func() error) metrics.Snapshot {
	return func(out metrics.Report) {
		out.Gauge("accounts_serving", "Whether the accounts service can confirm changes.", flag(fault() == nil))
		if !w.keyExpires.IsZero() {
			out.Gauge("accounts_key_expiry_timestamp_seconds", "When the service's delegated key expires.", float64(w.keyExpires.Unix()))
		}
		w.mu.Lock()
		survey := w.survey
		w.mu.Unlock()
		if !survey.Time.IsZero() {
			exportSurvey(out, survey)
		}
	}
}

func exportSurvey(out metrics.Report, s operator.Survey) {
	out.Gauge("fleet_survey_timestamp_seconds", "When the exits were last asked.", float64(s.Time.Unix()))
	out.Gauge("fleet_exits_answering", "Exits that answered then.", float64(s.Answered))
	for _, e := range s.Exits {
		node := exportNode(out, e.NodeState, "exit")
		if node.runs {
			node.gauge("fleet_exit_sessions", "Sessions that the exit serves.", float64(e.Load.Sessions))
			node.gauge("fleet_exit_memory_bytes", "What the exit uses of its memory budget.", float64(e.Load.MemoryBytes))
			node.gauge("fleet_exit_uptime_seconds", "Time since the exit started.", float64(e.UptimeSeconds))
			node.gauge("fleet_exit_unseen_peers", "Exits that answer the service, but not this exit.", float64(len(e.CannotSee)))
			node.gauge("fleet_exit_mirror_fault", "Whether the exit fails to write the mirror's files.", flag(e.MirrorFault != ""))
		}
	}
	for _, r := range s.Relays {
		exportRelay(exportNode(out, r.NodeState, "relay"), r)
	}
}

// A nodeReport labels its values with one node.
type nodeReport struct {
	out    metrics.Report
	labels []string
	runs   bool // so that its load is known
}

func (n nodeReport) gauge(name, help string, value float64, labels ...string) {
	n.out.Gauge(name, help, value, append(labels, n.labels...)...)
}

// exportNode labels a node with its id too, since two copies of the folder can give out one name.
func exportNode(out metrics.Report, n operator.NodeState, role string) nodeReport {
	node := nodeReport{out, []string{"node", n.Name, "role", role, "id", strconv.Itoa(int(n.ID))}, n.Runs()}
	node.gauge("fleet_node_up", "Whether the node has just been heard from.", flag(node.runs))
	node.gauge("fleet_node_health", "Always 1. The label has the node's health.", 1, "health", n.Health)
	if !node.runs {
		return node
	}
	load := n.Load.Sane()
	node.gauge("fleet_node_release", "Always 1. The label has the node's version.", 1, "release", load.Release)
	node.gauge("fleet_node_bytes_per_second", "What the node carries.", float64(load.BitsPerSecond)/8)
	node.gauge("fleet_node_fullness", "How near the node is to its tightest limit, from 0 to 1.", load.Fullness)
	var drops uint64
	for _, table := range load.Shares {
		drops += table.Drops
	}
	out.Counter("fleet_node_shared_drops_total", "Refusals and evictions in the tables that its users share.", drops, node.labels...)
	return node
}

func exportRelay(node nodeReport, r operator.RelayState) {
	node.gauge("fleet_relay_looks", "Always 1. The label says how clients find the relay.", 1, "looks", r.Looks)
	node.gauge("fleet_relay_indirect", "Whether the relay is a gate, an inner relay or a name server, which clients do not dial.", flag(r.Indirect))
	node.gauge("fleet_relay_moves", "Moves that the relay has made by itself since the operator last changed it.", float64(r.Moves))
	const networks = "Subscribers' networks, by how the relay fares there."
	node.gauge("fleet_relay_networks", networks, float64(r.WorksOn), "verdict", "works")
	node.gauge("fleet_relay_networks", networks, float64(r.FreezesOn), "verdict", "freezes")
	node.gauge("fleet_relay_networks", networks, float64(r.BlockedOn), "verdict", "blocked")
	outcomes := func(kind string, a operator.Accounts) {
		const accounts = "Accounts that lately had an outcome with a kind of carrier."
		node.gauge("fleet_relay_accounts", accounts, float64(a.Worked), "kind", kind, "outcome", "worked")
		node.gauge("fleet_relay_accounts", accounts, float64(a.Unreachable), "kind", kind, "outcome", "unreachable")
		node.gauge("fleet_relay_accounts", accounts, float64(a.Froze), "kind", kind, "outcome", "froze")
	}
	outcomes("quic", r.QUIC)
	outcomes("tls", r.TLS)
	if node.runs {
		node.gauge("fleet_relay_carriers", "Carriers that the relay holds.", float64(r.Load.Carriers))
		node.gauge("fleet_relay_spares", "Spare addresses that the relay has left.", float64(r.Load.Spares))
	}
}

func flag(set bool) float64 {
	if set {
		return 1
	}
	return 0
}

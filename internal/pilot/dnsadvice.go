package pilot

import (
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/advice/dnsadvice"
	"larchway.example/larchway/internal/pilot/pool"
)

// QueryCopies is how many of a query leave together. A later repeat could count as a second flow.
const QueryCopies = 4

// mayAskByDNS reports whether the operator has named a zone, and the user allows its use.
// An account that the exits no longer serve would get no advice, and would not learn that the zone is withdrawn.
func (p *Pilot) mayAskByDNS() bool {
	_, named := p.dir.Pass()
	return named && !p.noDNSAdvice && p.sessions.Stopped() != report.Revoked
}

// question returns a new one about the network on which the client was last seen. It is nil if the pass is unusable.
func (p *Pilot) question() *dnsadvice.Question {
	var network advice.Network
	if public := p.history.Record.Range(); public.IsValid() {
		network = advice.NetworkOf(public.Addr())
	}
	pass, _ := p.dir.Pass()
	q, _ := pass.Ask(network)
	return q
}

// HandleAdvice takes the answer to an AskAdvice output, or why there is none.
// The pool is not told of it, since a resolver's delay says nothing of a relay's.
func (p *Pilot) HandleAdvice(now Time, id CarrierID, a dnsadvice.Answer, err error) {
	l := p.link(id)
	if l == nil {
		return
	} else if err != nil {
		p.pool.Close(now, l.Carrier, err.Error())
		return
	}
	p.pool.Close(now, l.Carrier, "")
	p.log(report.Event{Name: report.AdviceReceived})
	p.needs.Queries.Answer(now, a, p.history)
	if a.Advice.Informs() {
		p.learnAdvice(now, a.Advice.Marshal())
	}
}

// dropParked leaves to dials the places that silent flows would take to probe.
func (p *Pilot) dropParked(now Time) {
	for _, c := range slices.Clone(p.pool.Carriers) {
		if c.State == pool.Failed && c.Kind.Movable() && c.Heard <= c.Changed {
			p.pool.Close(now, c, "silent")
		}
	}
}

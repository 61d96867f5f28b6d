package directory

import (
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// A name server passes clients' sealed questions to the exits that it announces itself to. Each of its
// lines has one batch under way at most, which bounds what a flood of queries can cost an exit.

const (
	pathQuestions = "/v2/questions"
	maxBatch      = 512
	// questionTimeout is as long as a client listens.
	questionTimeout = 2 * time.Second
)

var errNoNameServer = errors.New("this relay is not a name server")

// An Answerer returns the sealed answer to a sealed question, or nil.
type Answerer func(question []byte) []byte

// ServeQuestions has the server answer name servers.
func (s *Server) ServeQuestions(answer Answerer) { s.answerer.Store(&answer) }

func (s *Server) isNameServer(relay fleet.NodeID) bool {
	r := s.ledger.Node(relay)
	return r != nil && r.State != fleet.Retired && r.Pool == fleet.NameServerPool
}

// dnsZoneFor returns the signed zone, or nil for a relay that is not to answer for it.
func (s *Server) dnsZoneFor(relay fleet.NodeID) []byte {
	if !s.isNameServer(relay) {
		return nil
	}
	return s.ledger.DNSZone()
}

func (s *Server) questions(caller member, in *list) (answers list, err error) {
	answer := s.answerer.Load()
	if !s.isNameServer(caller.id) || answer == nil {
		return nil, errNoNameServer
	}
	for _, question := range (*in)[:min(len(*in), maxBatch)] {
		answers = append(answers, (*answer)(question))
	}
	return answers, nil
}

// A question waits for its answer, which is empty if there is none.
type question struct {
	sealed []byte
	answer chan []byte
}

// Ask is an Answerer that asks an exit.
func (w *Watcher) Ask(sealed []byte) []byte {
	q, timeout := question{sealed, make(chan []byte, 1)}, time.After(questionTimeout)
	select {
	case w.questions <- q:
	case <-timeout:
		return nil
	}
	select {
	case answer := <-q.answer:
		return answer
	case <-timeout:
		return nil
	}
}

// passQuestions takes those that wait to an exit, until stop is closed.
func (w *Watcher) passQuestions(ctx context.Context, client *Client, stop <-chan struct{}) {
	defer client.Close() // its last call may outlast the line's turn
	for {
		var batch []question
		select {
		case q := <-w.questions:
			batch = w.withWaiting(q)
		case <-stop:
			return
		}
		var sealed list
		for _, q := range batch {
			sealed = append(sealed, q.sealed)
		}
		answers, err := call[list](ctx, client, questionTimeout, pathQuestions, sealed)
		for i, q := range batch {
			q.answer <- answers.at(i)
		}
		if err != nil && !sleep(ctx, AnnounceInterval) { // the other line takes the rest meanwhile
			return
		}
	}
}

func (w *Watcher) withWaiting(first question) []question {
	batch := []question{first}
	for len(batch) < maxBatch {
		select {
		case q := <-w.questions:
			batch = append(batch, q)
		default:
			return batch
		}
	}
	return batch
}

// takeDNSZoneLocked passes on what an exit that has caught up says of the zone.
func (w *Watcher) takeDNSZoneLocked(out *announceReply) {
	if w.config.OnDNSZone == nil || !out.CaughtUp {
		return
	}
	if own := w.ledger.Node(w.config.Node.ID); own.Pool != fleet.NameServerPool {
		w.config.OnDNSZone(w, fleet.DNSZone{})
		return
	}
	if zone, err := w.config.Node.Authority.VerifyDNSZone(out.DNSZone); err == nil && zone.Serial >= w.zoneSerial {
		w.zoneSerial = zone.Serial
		w.config.OnDNSZone(w, zone)
	}
}

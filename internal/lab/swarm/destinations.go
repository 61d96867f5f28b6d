package swarm

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/traffic"
)

// The checker needs both ends' accounts of a stream, and no machine can hold
// those of a whole large run. So a stream's id names its worker. When the clients
// have left, each host of destinations sorts its history by worker and serves the
// parts, and each worker fetches its own and judges its own clients.

// handoverTime bounds the wait on either side of that.
const handoverTime = time.Minute

// lostExits returns those whose machines lose power, and with it the records of their own destinations.
func (p *Plan) lostExits() (lost []Node) {
	for step, s := range p.Steps {
		if s.Kind == PowerLoss && !p.OriginHost.IsValid() {
			lost = append(lost, p.outsideVictim(step))
		}
	}
	return lost
}

// witnesses returns the machines that have destinations' records at the end.
func (p *Plan) witnesses() []netip.Addr {
	return slices.DeleteFunc(p.Hosts(), func(host netip.Addr) bool {
		return !p.servesOrigins(host) && !slices.Contains(p.ClientHosts, host) ||
			slices.ContainsFunc(p.lostExits(), func(n Node) bool { return n.Listen.Addr() == host })
	})
}

// witnessesOf returns those that a worker's clients can have reached.
func (p *Plan) witnessesOf(worker int) []netip.Addr {
	return slices.DeleteFunc(p.witnesses(), func(host netip.Addr) bool { return !p.servesOrigins(host) && host != p.hostOf(worker) })
}

func (p *Plan) servesOrigins(host netip.Addr) bool {
	return p.OriginHost == host || !p.OriginHost.IsValid() && slices.Contains(p.ExitHosts, host)
}

// heldStreams returns how many streams the sessions hold open at a machine's destinations.
func (p *Plan) heldStreams(host netip.Addr) int {
	if p.Traffic.ChatGap == 0 || !p.servesOrigins(host) {
		return 0
	}
	if len(p.Hosts()) == 1 || p.OriginHost.IsValid() {
		return p.Sessions
	}
	here := slices.DeleteFunc(slices.Clone(p.exits()), func(n Node) bool { return n.Listen.Addr() != host })
	return p.Sessions * len(here) / p.Exits
}

// handOver serves the destinations' history, which must be closed, until every worker has its part.
func (m *Machine) handOver(ctx context.Context) error {
	dir := filepath.Join(m.Dir, "origin")
	var readers []int
	for number := range m.plan.allWorkers() {
		if slices.Contains(m.plan.witnessesOf(number), m.host) {
			readers = append(readers, number)
		}
	}
	if len(readers) == 0 {
		return nil
	}
	if err := splitHistory(m.originHistories(), dir, readers, m.plan.allWorkers()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(m.host, accountsPort).String())
	if err != nil {
		return err
	}
	ctx, done := context.WithTimeout(ctx, handoverTime)
	defer done()
	var mu sync.Mutex
	pages := http.NewServeMux()
	for _, number := range readers {
		pages.HandleFunc("GET /"+workerName(number), func(w http.ResponseWriter, r *http.Request) {
			http.ServeFile(w, r, filepath.Join(dir, workerName(number)))
			mu.Lock()
			defer mu.Unlock()
			if readers = slices.DeleteFunc(readers, func(n int) bool { return n == number }); len(readers) == 0 {
				done()
			}
		})
	}
	server := http.Server{Handler: pages, ReadHeaderTimeout: handoverTime}
	go func() { _ = server.Serve(listener) }() // until it is shut down
	<-ctx.Done()                               // a worker that has not come says so itself
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handoverTime)
	defer cancel()
	return server.Shutdown(ctx)
}

// splitHistory writes a history for each of some workers. A record that is none of theirs goes to the first.
func splitHistory(paths []string, dir string, readers []int, workers int) (err error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	parts := map[int]*history.Writer{}
	defer func() {
		for _, part := range parts {
			err = errors.Join(err, part.Close())
		}
	}()
	for _, number := range readers {
		parts[number], err = history.Create(filepath.Join(dir, workerName(number)))
		if err != nil {
			return err
		}
	}
	sort := func(r history.Record) {
		var id uint64
		if r.Stream != nil {
			id = r.Stream.ID
		} else if r.Datagrams != nil {
			id = r.Datagrams.ID
		}
		part, ok := parts[traffic.ShareOf(id, workers)]
		if !ok {
			part = parts[readers[0]]
		}
		part.Add(r)
	}
	for _, path := range paths {
		err = errors.Join(err, readHistory(path, sort))
	}
	return err
}

// fetchAccounts passes the destinations' records of this worker's streams to add, concurrently.
func (w *worker) fetchAccounts(ctx context.Context, add func(history.Record)) error {
	ctx, cancel := context.WithTimeout(ctx, handoverTime)
	defer cancel()
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var fetches errgroup.Group
	for _, host := range w.plan.witnessesOf(w.number) {
		fetches.Go(func() error {
			url := fmt.Sprintf("http://%v/%s", netip.AddrPortFrom(host, accountsPort), workerName(w.number))
			req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
			if err != nil {
				return err
			}
			resp, err := client.Do(req)
			for ; err != nil && ctxtime.Sleep(ctx, pollEvery); resp, err = client.Do(req) {
			}
			if err != nil {
				return fmt.Errorf("no destinations' records: %w", err)
			}
			defer resp.Body.Close()
			return history.Read(resp.Body, add)
		})
	}
	return fetches.Wait()
}

// unwitnessed returns the clients that ever used an exit whose destinations' records are lost.
func (w *worker) unwitnessed() map[string]bool {
	clients := map[string]bool{}
	for _, n := range w.plan.lostExits() {
		used := func(e event) bool { return e.exit == w.plan.id(n) && e.name != report.StandbyChanged }
		for _, v := range w.visits {
			if slices.ContainsFunc(v.events, used) {
				clients[v.addr.String()] = true
			}
		}
	}
	return clients
}

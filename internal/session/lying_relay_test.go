package session_test

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

// The phone's first carrier has its download, the second its pages, and the third its fetches.
const downloadPath, pagePath, fetchPath session.PathID = 1, 2, 3

// lying has one relay change its reports from the second second on. It still passes every packet.
func lying(liar session.PathID, lie func(*steer.Report)) func(*model.World) {
	return func(w *model.World) {
		w.Tamper = func(id session.PathID, r *steer.Report) {
			if id == liar && w.Now > 2*time.Second {
				lie(r)
			}
		}
	}
}

// With no lie, fetches take 0.26 s and pages 1 s, beside 13 Mbit/s.
func TestALyingRelayDoesNotSlowTheOthers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, c := range []struct {
		name string
		liar session.PathID
		lie  func(*steer.Report)
	}{
		{"half is lost", downloadPath, func(r *steer.Report) {
			for i := range r.Firsts {
				r.Firsts[i].Lost = r.Firsts[i].Number%2 == 0
			}
		}},
		{"nothing arrives", pagePath, func(r *steer.Report) { r.Counts.Delivered, r.Counts.Copies = 0, 0 }},
		{"much is resent", downloadPath, func(r *steer.Report) { r.Counts.Extra = r.Serial << 20 }},
		{"no room", pagePath, func(r *steer.Report) { r.Room = 0 }},
		{"little room", downloadPath, func(r *steer.Report) { r.Room = 1500 }},
		{"no distance", fetchPath, func(r *steer.Report) { r.Least, r.Sample.Trip = 1, 1 }},
		{"a box reassembles", downloadPath, func(r *steer.Report) { r.Flags |= steer.Blind }},
		{"a slow link", downloadPath, func(r *steer.Report) {
			r.Counts.Train, r.Counts.TrainTook = r.Serial*1000, steer.Micros(r.Serial*100000)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, _ := browseOnAPhone(t, "tcp-only,loss=3%", lying(c.liar, c.lie))
			fetch, page := r.Fetches.Percentile(0.95), r.Pages.Percentile(0.95)
			if fetch > 600*time.Millisecond || page > 2*time.Second || r.Transfer < 10 {
				t.Errorf("fetches took %v and pages %v, beside %.1f Mbit/s", fetch, page, r.Transfer)
			}
		})
	}
}

func TestARelayThatHidesEveryQueueAndLossFloodsOnlyForAMoment(t *testing.T) {
	t.Parallel()
	perfect := func(r *steer.Report) {
		r.Through, r.Room, r.Firsts = r.Taken, 1<<30, nil
		r.Counts = steer.Counts{Delivered: r.Serial << 20}
		r.Sample = steer.Sample{Number: r.Taken, Trip: r.Least, Arrival: r.TakenAt + r.Least}
		r.Flags |= steer.HasSample
	}
	for _, liar := range []session.PathID{downloadPath, fetchPath} {
		r, p := browseOnAPhone(t, "tcp-only,loss=3%", lying(liar, perfect))
		fetch, rate := r.Fetches.Percentile(0.9), p.Exit.Stats().SendRate
		if fetch > time.Second || r.Stall > 2*time.Second || r.Transfer < 9 || rate > 5e6 {
			t.Errorf("relay %d: fetches took %v beside %.1f Mbit/s, which stalled for %v; the controller allows %.0f bytes a second", liar, fetch, r.Transfer, r.Stall, rate)
		}
	}
}

func TestAPacketsFateCountsOnce(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		w := testkit.Must(model.New("tcp-only,loss=10%", 1))
		lying(fetchPath, func(r *steer.Report) {
			r.Firsts = slices.Repeat([]steer.First{{Number: r.Taken, Lost: lost}}, steer.MaxFirsts)
		})(w)
		p := w.Connect(3)
		p.Transfer(false)
		var fetches model.Waits
		w.Every(200*time.Millisecond, 6*time.Second, func() { p.Fetch(&fetches) })
		w.Run(4 * time.Second)
		for range 20 {
			w.Run(100 * time.Millisecond)
			if loss := p.Exit.Stats().Loss; loss < 0.04 || loss > 0.25 {
				t.Fatalf("told again and again that a packet's loss is %t, the exit measured a loss of %.2f", lost, loss)
			}
		}
	}
}

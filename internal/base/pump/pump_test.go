package pump

import (
	"testing"
	"testing/synctest"
)

type job func()

func (j job) Send() { j() }

func TestJobsStayInOrderAndTheGoroutineEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, gate, sent := New[job](2), make(chan struct{}), 0
		if p.Wants(From - 1) {
			t.Error("an idle pump wants a short job")
		}
		p.Add(func() { <-gate })
		if !p.Wants(1) {
			t.Error("a short job could overtake the backlog")
		}
		close(gate)
		const jobs = 1000
		for i := range jobs {
			p.Add(func() {
				if sent++; sent != i+1 {
					t.Errorf("job %d was sent in place of %d", i, sent-1)
				}
			})
		}
		synctest.Wait()
		if sent != jobs || running.Load() != 0 || p.Wants(1) {
			t.Errorf("%d of %d jobs were sent, and %d pumps run", sent, jobs, running.Load())
		}
	})
}

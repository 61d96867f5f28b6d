package origin

import (
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/traffic"
)

// A slowConn writes 1,000 bytes a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 1000) {
		time.Sleep(time.Second)
		n, err := c.Conn.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func TestEachStallOfASlowUploadHasTheTimesOfItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		app, dest := traffic.Open(slowConn{near}, "upload", time.Now()), traffic.Accept(far)
		turn := traffic.Turn{Up: 12_000 - traffic.HeaderSize, AckEvery: 4000 - traffic.HeaderSize, Down: 1}
		done := make(chan error, 2)
		go func() { done <- app.Request(turn) }()
		go func() {
			asked, err := dest.NextTurn()
			done <- errors.Join(err, readRequest(dest, asked))
		}()
		testkit.Check(t, errors.Join(app.Read(turn.Acks(), nil), <-done, <-done))

		stalls, trickles := app.End().Stalls, dest.End().Trickles
		if len(stalls) != 3 || len(trickles) != 3 {
			t.Fatalf("stalls %v, and trickles %v", stalls, trickles)
		}
		for i, stall := range stalls {
			var want []time.Time
			for at := stall.From.Add(time.Second); at.Before(stall.To); at = at.Add(time.Second) {
				want = append(want, at)
			}
			if stall.Read != int64(i) || trickles[i].Wrote != int64(i) || !slices.EqualFunc(trickles[i].Arrivals, want, time.Time.Equal) {
				t.Errorf("the stall %v has the trickle %v", stall, trickles[i])
			}
		}
	})
}

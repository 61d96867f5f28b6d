package front_test

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// A closedApp has sent its FIN, and is gone.
type closedApp struct{ front.App }

func (closedApp) WaitClosed() error                   { return nil }
func (closedApp) Cut() uint64                         { return 0 }
func (closedApp) Progress() (tcpsock.Progress, error) { return tcpsock.Progress{Closed: true}, nil }

// A crawl is a stream whose destination takes a byte a second for an hour, and then nothing.
type crawl struct {
	front.Stream
	began time.Time
}

func (crawl) CloseWrite() error           { return nil }
func (crawl) Close() error                { return nil }
func (crawl) SetDeadline(time.Time) error { return nil }
func (c crawl) Confirmed() uint64         { return uint64(min(time.Since(c.began), time.Hour).Seconds()) }

func (crawl) WaitDelivered(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAClosedUploadIsGivenUpOnlyOnceItStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		front.Join(context.Background(), closedApp{}, crawl{began: began}).EndUpload()
		if stood := time.Since(began) - time.Hour; stood < 15*time.Minute || stood > 30*time.Minute {
			t.Errorf("it was given up %v after its last byte", stood)
		}
	})
}

func (closedApp) Write([]byte) (int, error) { return 0, tcpsock.ErrReset }

// An unprotected stream has taken a byte to its exit, and confirms nothing.
type unprotected struct{ crawl }

func (unprotected) Write(p []byte) (int, error)      { return len(p), nil }
func (unprotected) SetWriteDeadline(time.Time) error { return nil }
func (unprotected) Confirmed() uint64                { return 0 }
func (unprotected) Passed() uint64                   { return 1 }
func (unprotected) Headway() (uint64, bool)          { return 1, false }

func TestACancelledDownloadSoonStopsWithNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, dropped := front.Join(context.Background(), closedApp{}, unprotected{}), 0
		_, err := p.Up().Write([]byte("?"))
		began := time.Now()
		go p.FailUpload()
		for piece := make([]byte, 10_000); err == nil; dropped += len(piece) {
			time.Sleep(10 * time.Millisecond)
			_, err = p.Down().Write(piece)
		}
		if dropped > 500_000 {
			t.Errorf("%d bytes were fetched for nobody", dropped)
		}
		if time.Since(began) < 10*time.Second {
			t.Errorf("the upload had only %v to leave the exit", time.Since(began))
		}
	})
}

// A steady stream delivers 100 KB a second, for so long.
type steady struct {
	unprotected
	lasts time.Duration
}

func (s steady) Confirmed() uint64 {
	return uint64(100_000 * min(time.Since(s.began), s.lasts).Seconds())
}
func (s steady) Passed() uint64 { return s.Confirmed() }

func TestALongMessagePrecedesItsProgramsResetWhileItMoves(t *testing.T) {
	for _, tc := range []struct {
		size         int
		lasts, reset time.Duration
	}{{700_000, time.Hour, 7 * time.Second}, {700_000, time.Second, 3 * time.Second}, {2_000_000, time.Hour, 10 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			p := front.Join(context.Background(), closedApp{}, steady{unprotected{crawl{began: began}}, tc.lasts})
			_, _ = p.Up().Write(make([]byte, tc.size))
			if p.FailUpload(); time.Since(began).Round(time.Second) != tc.reset {
				t.Errorf("%+v: the reset came after %v", tc, time.Since(began))
			}
		})
	}
}

func TestAClosedUploadThatTheExitHoldsIsNotGivenUpWithNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := front.Join(context.Background(), closedApp{}, unprotected{}), time.Now()
		_, _ = p.Up().Write([]byte("?"))
		defer time.AfterFunc(time.Hour, p.Abort).Stop()
		if p.EndUpload(); time.Since(began) < time.Hour {
			t.Errorf("it was given up after %v, though its destination may be reading", time.Since(began))
		}
	})
}

// A toldCrawl is a crawl with no standby, whose exit says what the destination has taken.
type toldCrawl struct{ unprotected }

func (c toldCrawl) Headway() (uint64, bool) { return c.crawl.Confirmed(), true }

func TestAClosedUploadIsGivenUpOnceItStandsWithNoStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		p := front.Join(context.Background(), closedApp{}, toldCrawl{unprotected{crawl{began: began}}})
		_, _ = p.Up().Write([]byte("?"))
		defer time.AfterFunc(3*time.Hour, p.Abort).Stop()
		p.EndUpload()
		if stood := time.Since(began) - time.Hour; stood < 15*time.Minute || stood > 30*time.Minute {
			t.Errorf("it was given up %v after its last byte", stood)
		}
	})
}

// A forgottenApp closed at once, and its kernel resets the connection a minute later.
type forgottenApp struct {
	closedApp
	at time.Time
}

func (forgottenApp) PeerEnded() bool { return true }

func (a forgottenApp) WaitClosed() error {
	time.Sleep(time.Until(a.at))
	return nil
}

func (a forgottenApp) Progress() (tcpsock.Progress, error) {
	return tcpsock.Progress{Closed: !time.Now().Before(a.at)}, nil
}

// A lateStream takes so long for each write, and then delivers it at once.
type lateStream struct {
	unprotected
	each, left time.Duration
	closed     bool
}

func (s *lateStream) Close() error                        { s.closed = true; return nil }
func (s *lateStream) WaitDelivered(context.Context) error { return nil }

func (s *lateStream) Write(p []byte) (int, error) {
	if s.left <= 0 {
		s.left = s.each
	}
	time.Sleep(time.Second)
	if s.left -= time.Second; s.left > 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return len(p), nil
}

func TestAClosedUploadThatWasHeldUpIsNotTakenForAnAbort(t *testing.T) {
	const heldUp = 55 * time.Second
	for _, each := range []time.Duration{heldUp, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			far := &lateStream{each: each}
			p := front.Join(context.Background(), forgottenApp{at: time.Now().Add(time.Minute)}, far)
			for range heldUp / each {
				_, _ = p.Up().Write([]byte("?"))
			}
			if p.EndUpload(); !far.closed {
				t.Errorf("with %v for each write, its stream was reset", each)
			}
		})
	}
}

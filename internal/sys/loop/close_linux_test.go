package loop

import (
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAWorkerThatPollsDuringTheCloseEndsToo(t *testing.T) {
	l := testkit.Must(Start(Config{Clock: SystemClock(), Workers: 1, Tick: tick}))
	r, w, err := os.Pipe()
	testkit.Check(t, err)
	defer r.Close()
	w.Close()
	closed := make(chan error, 1)
	testkit.Must(l.sockets.Watch(int(r.Fd()), unix.EPOLLIN, sync.OnceFunc(func() {
		go func() { closed <- l.Close() }()
		l.sockets.Wait(time.Minute, false)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.sleeping = true // as another worker does until it has seen the close
	})))
	testkit.Check(t, testkit.Receive(t, closed))
}

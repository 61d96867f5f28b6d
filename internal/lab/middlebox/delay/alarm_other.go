//go:build !linux

package delay

import "time"

type alarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newAlarm() (*alarm, error) {
	return &alarm{time.NewTimer(0), make(chan struct{})}, nil
}

func (a *alarm) set(wait time.Duration) { a.timer.Reset(wait) }

func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *alarm) close() { close(a.closed) }

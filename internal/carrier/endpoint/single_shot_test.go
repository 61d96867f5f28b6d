package endpoint

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// An outage's dial can be given up before its first repeat, with the next one half a minute away.
func TestAPatientDialOnALossyLinkNeedsNoRepeatThoughFourDatagramsAreLost(t *testing.T) {
	expectAnAnswerToOneShot(t, 4, false)
}

func TestALavishDialNeedsNoRepeatThoughTenDatagramsAreLost(t *testing.T) {
	expectAnAnswerToOneShot(t, 10, true)
}

func expectAnAnswerToOneShot(t *testing.T, toLose int, lavish bool) {
	relay := startRelay(t)
	p := newPath(t, relay.Addr(), 5*time.Millisecond, func(up bool, _ []byte) bool {
		if up {
			toLose--
		}
		return up && toLose >= 0
	})
	answered := make(chan struct{})
	options := carrier.Options{Patient: true, Lossy: true, Lavish: lavish, Longer: time.Hour, Answered: func() { close(answered) }}
	go func() { _, _ = tryDial(t, p.target(), options) }() // only its first answer matters
	select {
	case <-answered:
	case <-time.After(carrier.DialTimeout):
		t.Error("no answer came")
	}
}

package trunk

import "time"

// tick is a Dialer's unit of time. Counting ticks, and not reading a clock,
// means that a relay which was itself paused does not blame its exits.
const tick = 100 * time.Millisecond

// Times in ticks.
const (
	// Counted from the first thing sent and not answered.
	pingAfter   = 1
	helloAfter  = 4 // the exit may have restarted and lost its keys
	deadAfter   = 9
	forgetAfter = 10 * currentSeconds // by now the exit has dropped the channel

	keepAlive   = 50
	unsureEvery = 10
	rekeyAfter  = 6000

	// A Hello is repeated quickly at first and slowly once the exit has been
	// away for long. It is replaced well before the exit forgets its answer.
	minHelloGap   = 2
	maxHelloGap   = 8
	helloLifetime = 10 * spareSeconds / 2
)

// A watch decides when a relay pings an exit, when it says Hello, and when it
// takes the trunk for dead. The zero value is a trunk that has never been up.
type watch struct {
	keyed   bool // there is a channel
	age     int  // of the channel
	quiet   int  // since anything was heard
	waiting int  // since something was sent and not answered; 0 if nothing was
	helloIn int  // until a Hello may be sent again
}

// established records a finished handshake. It expects an answer on the new
// channel, because the exit does not use that until it has heard from it. The
// head start spreads the keep-alives and new keys of trunks that came up together.
func (w *watch) established(headStart int) {
	*w = watch{keyed: true, age: headStart, waiting: 1}
}

func (w *watch) up() bool { return w.keyed && w.waiting <= deadAfter }

// step advances by one tick, in which data was or was not sent and heard.
func (w *watch) step(sent, heard bool) (ping, hello bool) {
	w.age++
	w.quiet++
	switch {
	case heard:
		w.quiet, w.waiting = 0, 0
	case w.waiting > 0 || sent || w.quiet >= keepAlive && w.age%10 == 0:
		w.waiting++
	}
	if w.waiting > forgetAfter {
		w.keyed = false
	}
	if w.helloIn--; w.helloIn <= 0 && (!w.keyed || w.waiting > helloAfter || w.age > rekeyAfter) {
		hello = true
		w.helloIn = min(minHelloGap+w.quiet/50, maxHelloGap)
	}
	// Once the trunk is dead, the Hellos do the asking.
	return w.up() && w.waiting > pingAfter, hello
}

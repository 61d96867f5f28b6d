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
	idlePingGap = 3
	unsureEvery = 10
	rekeyAfter  = 6000

	// A trunk that clients wait for repeats its Hello quickly at first, and slowly once
	// the exit has been away for long. Any other does so slowly, since a fleet has many of those.
	minHelloGap = 2
	maxHelloGap = 8
)

// A watch decides when a relay pings an exit, when it says Hello, and when it
// takes the trunk for dead. The zero value is a trunk that has never been up.
type watch struct {
	keyed   bool // there is a channel
	wanted  bool // data has been sent since the last answer, or the exit has said goodbye
	age     int  // of the channel
	quiet   int  // since anything was heard
	waiting int  // since something was sent and not answered; 0 if nothing was
	helloIn int  // until a Hello may be sent again
	// answered says that it is up, and not merely for a handshake.
	answered bool
}

// established records a finished handshake. It expects an answer on the new
// channel, because the exit does not use that until it has heard from it. The
// head start spreads the keep-alives and new keys of trunks that came up together.
func (w *watch) established(headStart int) {
	*w = watch{keyed: true, age: headStart, waiting: 1, answered: w.answered}
}

func (w *watch) up() bool { return w.keyed && w.waiting <= deadAfter }

// asked notes that the exit wants a ping. That alone makes the trunk no more urgent than a keep-alive does.
func (w *watch) asked() { w.waiting = max(w.waiting, 1) }

// doubts reports whether the exit may have lost the channel.
func (w *watch) doubts() bool { return w.waiting > helloAfter }

// step advances by one tick, in which data was or was not sent and heard.
func (w *watch) step(sent, heard bool) (ping, hello bool) {
	w.age++
	w.quiet++
	switch {
	case heard:
		w.quiet, w.waiting, w.wanted = 0, 0, false
	case w.waiting > 0 || sent || w.quiet >= keepAlive && w.age%10 == 0:
		w.waiting++
	}
	if sent && !heard && !w.wanted {
		w.wanted, w.helloIn = true, min(w.helloIn, minHelloGap)
	}
	if w.waiting > forgetAfter {
		w.keyed = false
	}
	w.answered = (w.answered || heard) && w.up()
	w.helloIn--
	if w.helloIn <= 0 && (!w.keyed || w.doubts() || w.age > rekeyAfter) {
		hello, w.helloIn = true, maxHelloGap
		if w.wanted {
			w.helloIn = min(minHelloGap+w.quiet/50, maxHelloGap)
		}
	}
	// Once the trunk is dead, the Hellos do the asking.
	return w.up() && w.waiting > pingAfter && (w.wanted || w.waiting%idlePingGap == pingAfter+1), hello
}

package exit

import (
	"sync"

	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
)

// inboxSize is what may wait in one inbox, as in a socket's buffer.
const inboxSize = 1 << 20

// inboxes give the loop the packets that another process sends, as the trunks'
// sockets do theirs. The one goroutine that reads a link could not keep up with
// a busy exit. A relay's packets all go to the same inbox, and so stay in order.
type inboxes struct {
	loop *loop.Loop
	each []inbox
}

type inbox struct {
	task loop.Task

	mu      sync.Mutex
	waiting []byte // as in a frame
}

// newInboxes returns inboxes that deliver as to a trunk.Handler's Received.
func (x *Exit) newInboxes(deliver func([]trunk.Packet)) inboxes {
	all := inboxes{x.loop, make([]inbox, len(x.senders))}
	for i := range all.each {
		var (
			in    = &all.each[i]
			taken []byte
			batch []trunk.Packet
		)
		in.task.Run = func(loop.Turn) (loop.Time, loop.Class) {
			in.mu.Lock()
			taken, in.waiting = in.waiting, taken[:0]
			in.mu.Unlock()
			batch = batch[:0]
			_ = eachPacket(taken, func(p trunk.Packet) { batch = append(batch, p) }) // add wrote them
			deliver(batch)
			return loop.Never, loop.Input
		}
	}
	return all
}

// add copies a packet, or drops it if the loop is behind.
func (all inboxes) add(p trunk.Packet) {
	in := &all.each[int(p.Route.Relay)%len(all.each)]
	in.mu.Lock()
	waiting := len(in.waiting)
	if waiting < inboxSize {
		in.waiting = appendPackets(in.waiting, p)
	}
	in.mu.Unlock()
	if waiting == 0 {
		all.loop.Saw(p.Route.Carrier)
		all.loop.Wake(&in.task, loop.Input)
	}
}

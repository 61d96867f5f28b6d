package httpproxy

import "larchway.example/larchway/internal/front"

// offsets relates what an application has acknowledged to the stream that it came
// from. The two differ by more than the head where chunks are added or taken off.
type offsets struct {
	app    *front.Conn
	from   *reader
	start  uint64  // what app had been given before
	bare   bool    // the chunks are taken off
	pieces []piece // oldest first; only the first may begin below what is acknowledged
}

// A piece of a body is the same bytes at both offsets.
type piece struct{ app, stream, size uint64 }

// add notes that the size bytes last read from the stream are the next for the application.
func (o *offsets) add(size int) {
	if len(o.pieces) == cap(o.pieces) && len(o.pieces) > 16 {
		if p, err := o.app.Progress(); err == nil {
			o.forget(p.Acked)
		}
	}
	o.pieces = append(o.pieces, piece{o.app.Written(), o.from.consumed() - uint64(size), uint64(size)})
}

func (o *offsets) forget(acked uint64) {
	for len(o.pieces) > 1 && o.pieces[1].app < acked {
		o.pieces = o.pieces[1:]
	}
}

// lost returns how many of the bytes read from the stream lie beyond acked.
func (o *offsets) lost(acked uint64) uint64 {
	if o.forget(acked); len(o.pieces) == 0 {
		return o.from.source.read - min(o.from.consumed(), acked-min(acked, o.start))
	}
	p := o.pieces[0]
	if acked < p.app { // it has only part of the head, or little more
		return o.from.source.read - p.stream + p.app - acked
	}
	if o.bare && len(o.pieces) == 1 && acked >= p.app+p.size { // what was consumed since was framing
		return uint64(o.from.buffered())
	}
	return o.from.source.read - p.stream - min(acked-p.app, p.size)
}

package httpproxy

import "sync/atomic"

// maxSpare is the longest body that can take a new stream if a kept one turns out to be stale.
const maxSpare = 64 << 10

// A spare is a copy of a request's body, unless that is too long.
type spare struct {
	bytes   []byte
	tooLong atomic.Bool
}

func (s *spare) Write(p []byte) (int, error) {
	if s.tooLong.Load() || len(s.bytes)+len(p) > maxSpare {
		s.bytes = nil
		s.tooLong.Store(true)
	} else {
		s.bytes = append(s.bytes, p...)
	}
	return len(p), nil
}

// stale reports whether a kept stream has failed with no word from its server.
func (x *exchange) stale() bool { return x.resumed && x.farIn.source.read == 0 }

// takeBack leaves a stream that failed with err, and puts the request's body back to be read again.
// It does so only if the server has seen nothing of the request, since none may get one twice.
func (x *exchange) takeBack(request *body, err error) bool {
	if !x.stale() || !request.exhausted.Load() || x.spare.tooLong.Load() || <-x.sent != nil || !x.pair.Missed(isEnd(err)) {
		return false
	}
	x.pair.Leave()
	x.stopSending()
	x.appIn.unread(x.spare.bytes)
	return true
}

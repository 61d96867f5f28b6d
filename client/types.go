package client

import (
	"context"
	"errors"
	"fmt"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/pilot"
)

var (
	// ErrRevoked means that the account is revoked or has run out. The Client
	// works again by itself once the account is mended, or at once after SetInvite.
	ErrRevoked = pilot.ErrRevoked
	// ErrTooManyStreams means that MaxStreams streams are open or waiting.
	ErrTooManyStreams = errors.New("too many open streams")
	// ErrTooManyPacketConns means that MaxPacketConns are open.
	ErrTooManyPacketConns = errors.New("too many open UDP sockets")
)

// An Event is one line of the event log.
type Event = report.Event

// Status is a snapshot of a client.
type Status = report.Status

// A ResetError is the end of a stream that was cut. Read returns it after the
// last byte that arrived, so a cut stream never looks complete.
type ResetError struct {
	// Reason is one word, such as "refused" or "failover". docs/reference/status.md
	// lists them.
	Reason string
	report.Reset
}

func (e *ResetError) Error() string {
	bound := "at least"
	if e.UpExact {
		bound = "exactly"
	}
	return fmt.Sprintf("larchway: stream reset (%s): %s %d bytes delivered up, %d down",
		e.Reason, bound, e.UpDelivered, e.DownDelivered)
}

type sourceKey struct{}

// WithSource labels the streams dialled with the returned context. A proxy
// passes the address of the application that it serves. The label appears in
// the stream's ResetError and stream_reset event, and never leaves the client.
func WithSource(ctx context.Context, source string) context.Context {
	return context.WithValue(ctx, sourceKey{}, source)
}

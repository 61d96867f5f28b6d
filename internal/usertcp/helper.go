package usertcp

import (
	"errors"
	"log/slog"
)

// Config is the helper's.
type Config struct {
	// Double has connections without bulk send each resend twice. At 30% loss that
	// doubles the share of a call that reaches an unprivileged client on time. It is
	// off because the same segment twice in a row costs a censor one comparison to
	// find: turn it on where the loss is the link's and no censor's.
	// See journal/tcp-in-user-space.md.
	Double bool
	Log    *slog.Logger
}

// Errors of Adopt, after which the connection is still the kernel's.
var (
	ErrNoHelper = errors.New("no TCP helper is running")
	ErrBusy     = errors.New("the connection did not fall quiet")
)

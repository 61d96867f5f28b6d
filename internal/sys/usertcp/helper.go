package usertcp

import (
	"errors"
	"log/slog"
	"slices"
)

// Config is the helper's.
type Config struct {
	// Double has connections without bulk send each resend twice. At 30% loss that
	// doubles the share of a call that reaches an unprivileged client on time. It is
	// off because the same segment twice in a row costs a censor one comparison to
	// find: turn it on where the loss is the link's and no censor's.
	// See journal/tcp-in-user-space.md.
	Double bool
	// Users may use the helper, besides root and systemd's dynamic users. They must
	// be trusted not to tamper with a socket while the helper works on it.
	Users []uint32
	Log   *slog.Logger
}

func (c Config) serves(user uint32) bool {
	const firstDynamic, lastDynamic = 61184, 65519
	return user == 0 || firstDynamic <= user && user <= lastDynamic || slices.Contains(c.Users, user)
}

// Errors of Adopt, after which the connection is still the kernel's.
var (
	ErrNoHelper = errors.New("no TCP helper is running")
	ErrBusy     = errors.New("the connection did not fall quiet, or the helper is slow")
)

package usertcp

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
)

// Config is the helper's.
type Config struct {
	// Users may use the helper, besides root and systemd's dynamic users. They must
	// be trusted not to tamper with a socket while the helper works on it.
	Users []uint32
	Log   *slog.Logger
}

func (c Config) serves(user uint32) bool {
	const firstDynamic, lastDynamic = 61184, 65519
	return user == 0 || firstDynamic <= user && user <= lastDynamic || slices.Contains(c.Users, user)
}

// NoOwnHelper names the environment variable that, if it is not empty, makes [HelpSelf] do nothing.
const NoOwnHelper = "LARCHWAY_NO_OWN_TCP_HELPER"

var helpsItself atomic.Bool

// HelpSelf lets [Adopt] do the helper's work in this process, if no helper runs and the
// process has the helper's privileges. A separate process would then guard nothing.
func HelpSelf() { helpsItself.Store(os.Getenv(NoOwnHelper) == "") }

// Errors of Adopt, after which the connection is still the kernel's.
var (
	ErrNoHelper = errors.New("no TCP helper is running")
	ErrBusy     = errors.New("the connection did not fall quiet, or the helper is slow")
)

//go:build !linux

package bundle

import (
	"context"
	"errors"
)

// Run needs Linux.
func Run(context.Context, Config) error { return errors.New("bundling needs Linux") }

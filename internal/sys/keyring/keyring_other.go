//go:build !linux

package keyring

import (
	"errors"
	"time"
)

func load(string) []byte { return nil }

func store(string, []byte, time.Duration) error { return errors.ErrUnsupported }

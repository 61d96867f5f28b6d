//go:build !linux

package netns

import (
	"errors"
	"os/exec"
)

// New always fails on this system, so every Namespace is nil.
func New() (*Namespace, error) { return nil, errors.New("network namespaces need Linux") }

// Do calls f.
func (*Namespace) Do(f func() error) error { return f() }

// Start starts cmd.
func (*Namespace) Start(cmd *exec.Cmd) error { return cmd.Start() }

// Close does nothing.
func Close(...*Namespace) {}

//go:build !linux

package hop

import "errors"

func checkReplies(string) error { return errors.ErrUnsupported }

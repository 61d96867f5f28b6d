//go:build !linux

package testbed

func schedule(int, int, bool) {}

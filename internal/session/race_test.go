//go:build race

package session

// The race detector makes pools drop a quarter of what they are given, and more values escape.
func init() { poolAllocs = 3 }

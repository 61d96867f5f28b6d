// Package e2e holds only tests, which run whole networks of real processes.
// Each skips if it needs root or a program that the machine does not have.
package e2e

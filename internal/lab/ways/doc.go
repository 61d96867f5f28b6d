// Package ways holds only tests and a benchmark. They use each way into the
// tunnel as a person would: real programs, the real client and a whole fleet.
package ways

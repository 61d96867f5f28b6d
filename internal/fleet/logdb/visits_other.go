//go:build !linux

package logdb

// visits needs Linux. Elsewhere only the witness notices a copy that begins and ends within one commit.
type visits struct{}

func watchVisits(string) *visits { return new(visits) }

func (*visits) take() bool { return false }

func (*visits) close() {}

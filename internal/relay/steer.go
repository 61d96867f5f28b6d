package relay

import "larchway.example/larchway/internal/carrier"

// passReport sends a tls carrier's report to its exit, and reports whether the batch was one.
// It is no sign that the client has been heard, and so is not counted.
func (f *forwarder) passReport(batch []carrier.Envelope) bool {
	if len(batch) != 1 || batch[0].Type != carrier.Report {
		return false
	}
	f.trunks.Report(batch[0])
	return true
}

package fleet

import (
	"encoding/binary"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// An Outcome is how a client fared with a relay.
type Outcome uint8

// The outcomes. A client blames a relay only if its own link was up.
const (
	Worked      Outcome = iota // a carrier was proven
	Unreachable                // a dial got no answer, or a proven carrier died
	Froze                      // a carrier came up and went silent while on trial

	NumOutcomes
)

// A Report is the latest outcome of one kind of carrier to one relay.
type Report struct {
	Relay   NodeID
	Kind    carrier.Kind
	Outcome Outcome
}

// Reports travel as a format byte and then, for each,
//
//	relay (2) | kind (1) | outcome (1)
const (
	reportsFormat = 1
	reportSize    = 4

	// MaxReports is how many reports one note holds.
	MaxReports = 4 * RelaysPerAccount
)

// MarshalReports returns the body of a note with the first MaxReports reports.
func MarshalReports(reports []Report) []byte {
	p := []byte{reportsFormat}
	for _, r := range reports[:min(len(reports), MaxReports)] {
		p = append(binary.BigEndian.AppendUint16(p, r.Relay), byte(r.Kind), byte(r.Outcome))
	}
	return p
}

// ParseReports undoes MarshalReports. It skips kinds and outcomes from later releases.
func ParseReports(p []byte) ([]Report, error) {
	if len(p)%reportSize != 1 || len(p) > 1+MaxReports*reportSize || p[0] != reportsFormat {
		return nil, fmt.Errorf("reports on relays: %w", errMalformed)
	}
	var reports []Report
	for entry := range slices.Chunk(p[1:], reportSize) {
		r := Report{binary.BigEndian.Uint16(entry), carrier.Kind(entry[2]), Outcome(entry[3])}
		if r.Kind <= carrier.TLS && r.Outcome < NumOutcomes {
			reports = append(reports, r)
		}
	}
	return reports, nil
}

package api

import (
	"larchway.example/larchway/internal/fleet/visits"
)

// A Contact says when an account last reached the exits, with what, and why it was last refused.
type Contact struct {
	visits.Report
	// Partial says that some exit has not answered.
	Partial bool `json:"partial"`
}

// ContactOf returns that for an account that has been given its use. Exits forget contacts when
// they restart, so the hour of its last use stands in if that is later.
func ContactOf(u *User, report visits.Report, missed int) Contact {
	report.Merge(visits.Report{LastContact: u.OnlineAt})
	report.ClientSince = 0
	if report.Devices == nil {
		report.Devices = []visits.Device{}
	}
	return Contact{report, missed > 0}
}

func (s *server) contact(c *call) (any, error) {
	u, err := s.read(c)
	if err != nil {
		return nil, err
	}
	report, missed := s.service.Visits(c.Context(), u.account.ID)
	return ContactOf(u, report, missed), nil
}

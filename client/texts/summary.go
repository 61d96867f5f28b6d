package texts

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/fleet"
)

// A Summary is a client's status in plain words. Each field is a line that is ready to show, or empty.
type Summary struct {
	Headline string `json:"headline"`
	Detail   string `json:"detail"`
	Warning  string `json:"warning,omitempty"`
	DataLeft string `json:"data_left,omitempty"`
	DaysLeft string `json:"days_left,omitempty"`
}

// Describe puts st in plain words. The zero Status stands for a client that is turned off.
func (l *Language) Describe(st report.Status) Summary {
	state := "state_" + string(st.State)
	if st.State == "" || st.State == report.Closed {
		state = "state_off"
	}
	s := Summary{Headline: l.Text(state), Detail: l.Text(state + "_detail"), Warning: l.warning(st)}
	if a := st.Allowance; a.QuotaBytes > 0 {
		label := "data_left"
		if a.Monthly {
			label = "data_left_monthly"
		}
		s.DataLeft = l.Text(label) + ": " + l.Text("part_of", l.size(a.LeftBytes), l.size(a.QuotaBytes))
	}
	if end := st.Allowance.Expires; !end.IsZero() {
		s.DaysLeft = l.timeLeft(end.Sub(st.Time))
	}
	return s
}

// timeLeft shows 0 only if none is left.
func (l *Language) timeLeft(left time.Duration) string {
	if left > 0 && left < 12*time.Hour {
		return l.Text("hours_left") + ": " + l.number(max(left.Hours(), 0.1))
	}
	return l.Text("days_left") + ": " + l.number(max(left, 0).Hours()/24)
}

// warning translates a warning that the allowance explains. Any other stays in English, as it came.
func (l *Language) warning(st report.Status) string {
	if st.Warning == "" || l.Tag == "en" {
		return st.Warning
	}
	var sentences []string
	if end := st.Allowance.Expires; !end.IsZero() && end.Sub(st.Time) <= 7*24*time.Hour {
		sentences = append(sentences, l.Text("warning_days"))
	}
	if a := st.Allowance; a.QuotaBytes > 0 && a.LeftBytes <= a.QuotaBytes/5 {
		sentences = append(sentences, l.Text("warning_data"))
	}
	return cmp.Or(strings.Join(sentences, " "), st.Warning)
}

// LinkError says what is wrong with a link that could not be read, or a short address that gave none.
func (l *Language) LinkError(err error) string {
	var lapse fleet.LapseError
	switch {
	case errors.Is(err, fleet.ErrInviteDamaged):
		return l.Text("link_damaged")
	case errors.Is(err, fleet.ErrAddressUnknown):
		return l.Text("link_unknown")
	case errors.Is(err, fleet.ErrAddressUnreachable):
		return l.Text("link_unreachable") + "\n" + err.Error()
	case errors.As(err, &lapse):
		return l.Text(LapseKey(fleet.Lapse(lapse))) + "\n" + l.Text("account_ask")
	}
	return l.Text("link_invalid")
}

// LapseKey returns the key of the text that gives an account's state.
func LapseKey(lapse fleet.Lapse) string {
	switch lapse {
	case fleet.NoLapse:
		return "account_active"
	case fleet.LapseSuspended:
		return "account_suspended"
	case fleet.LapseExpired:
		return "account_expired"
	case fleet.LapseSpent:
		return "account_spent"
	}
	return "account_closed"
}

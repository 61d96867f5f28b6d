package api

import (
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

// A usageReport has one row for all exits, under the name of Marzban's own server.
type usageReport struct {
	Username string     `json:"username"`
	Usages   []usageRow `json:"usages"`
	AtLeast  bool       `json:"used_at_least,omitempty"`
}

type usageRow struct {
	NodeID      *int   `json:"node_id"`
	NodeName    string `json:"node_name"`
	UsedTraffic uint64 `json:"used_traffic"`
}

func (s *server) usage(c *call) (any, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	now := time.Now()
	asked, err := q.span(now, "start", "end")
	if err != nil {
		return nil, err
	}
	var u authority.User
	sums, err := s.do(c.Context(), func(w *service.Work) (err error) {
		if u, err = find(w.Registrar, c.username); err == nil {
			w.Ask(u.ID)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	bytes, err := usedIn(asked, now, u, sums[u.ID].Sum)
	return usageReport{u.Name, []usageRow{{NodeName: "Master", UsedTraffic: bytes}}, sums[u.ID].Behind}, err
}

// usedIn leaves out what came before the last reset, as Marzban does. The exits keep no history, so it fails for most spans.
func usedIn(asked span, now time.Time, u authority.User, sum usage.Sum) (uint64, error) {
	began := u.Created().Truncate(time.Second)
	if u.Reset.At != 0 {
		began = time.Unix(int64(u.Reset.At), 0)
	}
	ended := now
	if afterLast := (sum.Last + 1).Time(); sum.Last != sheet.Undated && afterLast.Before(now) {
		ended = afterLast
	}
	terms := u.Account
	switch {
	case asked.to.Before(began) || asked.from.After(ended):
		return 0, nil
	case asked.has(began) && asked.has(ended):
		terms.QuotaIsTotal = true
		return charged(terms, sum), nil
	case asked.from.Equal(sheet.HourOf(now).Month().From.Time()) && asked.has(ended):
		terms.QuotaIsTotal = false
		return charged(terms, sum), nil
	}
	return 0, errors.New("use is kept only for this month and since the last reset: give no end, and as start the first of this month or a time before the account was made")
}

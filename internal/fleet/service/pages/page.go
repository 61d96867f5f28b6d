package pages

import (
	"context"
	"net/http"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/texts"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/fleet/usage"
)

// policy allows no script, and nothing from another host.
const policy = "default-src 'none'; img-src data:; style-src 'unsafe-inline'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// useWait is how long a page waits for the exits' counts. It is then shown without them.
const useWait = 3 * time.Second

// A view is all that the page shows.
type view struct {
	*texts.Language
	authority.Pages
	Languages []*texts.Language

	State   string // the key of its headline
	Refused bool
	Closed  bool     // for good, so it cannot be renewed
	AtLimit bool     // a device has lately been turned away
	Left    []string // of data and days, as far as they are limited

	Address  string
	Link, QR string // empty if there is no link
}

func languageOf(r *http.Request) *texts.Language {
	return texts.Match(r.URL.Query().Get("lang"), r.Header.Get("Accept-Language"))
}

func (s *Server) servePage(w http.ResponseWriter, r *http.Request, account service.Snapshot) {
	v := view{Language: languageOf(r), Pages: account.Registrar.Pages(), Languages: texts.Languages()}
	v.describe(account.User, s.describe(r.Context(), account))
	v.AtLimit = !v.Refused && s.wasAtLimit(r.Context(), account.User)
	if link := s.reply(r.Context(), account).Link; link != "" {
		v.Address, v.Link = api.AddressOf(r, account.Registrar, account.User.Account), link
		v.QR = api.QRCode(v.Address)
	}
	w.Header().Set("Content-Security-Policy", policy)
	send(w, http.StatusOK, "text/html; charset=utf-8", v.render())
}

// describe returns the account as the API would, with its use if it has a quota and the exits answer.
func (s *Server) describe(ctx context.Context, account service.Snapshot) *api.User {
	u := api.Describe(account.Registrar, account.User)
	if u.DataLimit == nil || account.User.Revoked {
		return u
	}
	answer, _, _ := s.asking.Do(u.ID, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), useWait)
		defer cancel()
		if sum, known := s.Service.Use(ctx, account.User.ID); known {
			return sum, nil
		}
		return nil, ctx.Err()
	})
	if sum, known := answer.(usage.Holding); known {
		u.WithUse(sum.Sum, sum.Behind)
	}
	return u
}

// lately is how long the page tells of a device that was turned away.
const lately = 15 * time.Minute

func (s *Server) wasAtLimit(ctx context.Context, u authority.User) bool {
	if u.Devices == 0 && u.MaxSessions == 0 {
		return false
	}
	answer, _, _ := s.asking.Do("visits of "+u.ID.String(), func() (any, error) {
		report, _ := s.Service.Visits(context.WithoutCancel(ctx), u.ID) // the exits that answer will do
		last := report.LastRefusal
		return last != nil && last.AtLimit && time.Since(last.At) < lately, nil
	})
	return answer.(bool)
}

func (v *view) describe(account authority.User, u *api.User) {
	now, used := time.Now(), uint64(0)
	left := report.Allowance{Expires: account.Expires, Monthly: !account.QuotaIsTotal}
	if u.UsedTraffic != nil {
		used = *u.UsedTraffic
		left.QuotaBytes, left.LeftBytes = *u.DataLimit, *u.DataLimit-min(used, *u.DataLimit)
	}
	if u.HoldSeconds != nil && left.Expires.IsZero() {
		left.Expires = now.Add(time.Duration(*u.HoldSeconds) * time.Second)
	}
	lapse := account.Lapse(now, account.Revoked, used)
	v.State, v.Refused = texts.LapseKey(lapse), lapse != fleet.NoLapse
	if account.Revoked {
		v.Closed = true
		return
	}
	summary := v.Describe(report.Status{Time: now, Allowance: left})
	switch {
	case u.DataLimit == nil:
		summary.DataLeft = v.Text("account_no_quota")
	case u.UsedTraffic == nil:
		summary.DataLeft = v.Text("account_use_unknown")
	case u.AtLeast && left.LeftBytes > 0:
		summary.DataLeft += " " + v.Text("account_or_less")
	}
	if mayBeSpent := u.DataLimit != nil && u.UsedTraffic == nil; mayBeSpent && !v.Refused {
		v.State = "account_unknown"
	}
	if left.Expires.IsZero() {
		summary.DaysLeft = v.Text("account_no_expiry")
	}
	v.Left = []string{summary.DataLeft, summary.DaysLeft}
}

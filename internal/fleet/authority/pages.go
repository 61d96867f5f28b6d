package authority

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"larchway.example/larchway/internal/cover/identity"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Pages says where the accounts' short addresses are served, and what their pages offer. The zero value is nowhere.
type Pages struct {
	// Host has the base URL of every address. Links name it as a mirror.
	Host      fleet.Mirror
	Support   string     `json:",omitempty"` // a URL, as are the next
	Renew     string     `json:",omitempty"`
	Downloads []Download `json:",omitempty"`
	// Withheld is the URL of a self-signed host that setup has chosen by itself. While that is
	// the host, users are given links and not addresses, which a browser would show to whoever poses as the server.
	Withheld string `json:",omitempty"`
}

// IsWithheld reports whether the addresses serve only as the links' mirror.
func (p Pages) IsWithheld() bool { return p.Host.URL != "" && p.Withheld == p.Host.URL }

// A Download is an app that the operator offers.
type Download struct{ Label, URL string }

// Validate reports why the pages could not be served as they are described.
func (p Pages) Validate() error {
	const mostDownloads, longestLabel = 16, 100
	if p.Host != (fleet.Mirror{}) {
		if err := cmp.Or(p.Host.Validate(), fleet.CheckAddressBase(p.Host.URL)); err != nil {
			return err
		}
	}
	if len(p.Host.URL) > fleet.MaxAddressBase {
		return fmt.Errorf("%s has %d characters, and %d are the most that keep an address under 100", p.Host.URL, len(p.Host.URL), fleet.MaxAddressBase)
	}
	if len(p.Downloads) > mostDownloads {
		return fmt.Errorf("a page offers at most %d downloads", mostDownloads)
	}
	errs := []error{checkHref(p.Support), checkHref(p.Renew)}
	for _, d := range p.Downloads {
		if d.Label == "" || d.URL == "" || len(d.Label) > longestLabel {
			return fmt.Errorf("a download needs a label of at most %d bytes and a URL, as in Android=https://example.org/larchway.apk", longestLabel)
		}
		errs = append(errs, checkHref(d.URL))
	}
	return errors.Join(errs...)
}

// checkHref takes an empty text too.
func checkHref(text string) error {
	const longest = 500
	u, err := url.Parse(text)
	switch {
	case text == "":
		return nil
	case len(text) > longest:
		return fmt.Errorf("a URL may have %d characters", longest)
	case err != nil || strings.ContainsFunc(text, unicode.IsSpace):
	case u.Scheme == "mailto" && u.Opaque != "", (u.Scheme == "https" || u.Scheme == "http") && u.Host != "":
		return nil
	}
	return fmt.Errorf("%q is not a URL such as https://t.me/example or mailto:help@example.org", text)
}

// Pages returns the network's settings for them, which must not be changed.
func (a *Registrar) Pages() Pages { return a.pages }

// SetPages replaces those settings. Once there is a host, the log has every account's token, so that a delegated key can serve its link.
// A setting that is named as given counts as changed even if it had that value, since another copy of the folder may have given it another.
func (a *Authority) SetPages(p Pages, given ...string) error {
	if err := a.CheckMirrorAddr(p.Host.Addr.Addr()); err != nil && p.Host != a.pages.Host {
		return err
	}
	if err := p.Validate(); err != nil {
		return err
	}
	err := a.update(func(tx *logdb.Tx) error {
		a.openPages(tx, p.Host.Addr)
		return a.storePages(tx, p, given)
	})
	if err != nil {
		return err
	}
	return a.shareTokens()
}

// needsToken reports whether only the root key could make an account's token, and some service is to give it out.
func (a *Registrar) needsToken(u User) bool {
	return a.signer != nil && a.pages.Host.URL != "" && u.Link == (fleet.Link{}) && !u.Revoked && !entry.Cells(u.attached).Has(entry.Token)
}

func (a *Registrar) tokenCell(u User) entry.Cell {
	return entry.Cell{Field: entry.Token, Stamp: entry.Issued, Value: a.sealer.sealDetails(a.signer.SignToken(u.Account))}
}

// shareTokens logs the tokens of the accounts that were issued before there were pages.
func (a *Registrar) shareTokens() error {
	var lacking []User
	err := a.EachUser(func(u User) error {
		if a.needsToken(u) {
			lacking = append(lacking, u)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for users := range slices.Chunk(lacking, lastBatch) {
		rows := make([]entry.Row, len(users))
		inParallel(len(users), func(i int) {
			rows[i] = entry.Row{Key: uint64(users[i].ID), Cells: entry.NewCells(a.tokenCell(users[i]))}
		})
		err := a.update(func(tx *logdb.Tx) error {
			a.write(tx, entry.Accounts, rows)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addressKey derives from the key of links, which no exit has.
func (s secrets) addressKey() [32]byte { return fleet.DeriveKey(s.Secret("links"), "addresses") }

// Ticket returns the end of an account's short address.
func (s secrets) Ticket(account fleet.Account) fleet.Ticket {
	return fleet.TicketOf(s.addressKey(), account)
}

// Locate returns the account that a locator names, and reports whether this network has made it.
func (s secrets) Locate(l fleet.Locator) (fleet.AccountID, bool) { return l.Account(s.addressKey()) }

// MirrorKey returns the key of an account's file at every mirror.
func (s secrets) MirrorKey(account fleet.Account) fleet.MirrorKey {
	return fleet.MirrorKeyOf(s.Secret("mirror"), account)
}

// PagesSeed gives the key of the root of the pages' own certificates, which commands can therefore pin.
func (s secrets) PagesSeed() identity.Seed {
	return identity.Seed(fleet.DeriveKey(s.Secret("links"), "pages certificate"))
}

// Address returns an account's short address, or "" if the network has no host for pages.
func (a *Registrar) Address(account fleet.Account) string {
	if a.pages.Host.URL == "" {
		return ""
	}
	return fleet.Address{Base: a.pages.Host.URL, Ticket: a.Ticket(account)}.String()
}

// MirrorsOf returns those that an account's link names: its short address, which is never out of date, and then the latest others.
// An address that would be blocked with one of the link's relays takes no turn from a mirror that would not.
func (a *Registrar) MirrorsOf(account fleet.Account, relays []*fleet.Record) []fleet.Mirror {
	var own []fleet.Mirror
	m := a.pages.Host
	isBesideRelay := slices.ContainsFunc(relays, func(r *fleet.Record) bool { return r.Relay.Addr.Addr() == m.Addr.Addr() })
	if m.URL != "" && (!isBesideRelay || len(a.mirrors) == 0) {
		m.URL = fleet.Address{Base: m.URL, Ticket: a.Ticket(account)}.Folder()
		own = append(own, m)
	}
	return append(own, a.mirrors[max(0, len(own)+len(a.mirrors)-fleet.MaxMirrors):]...)
}

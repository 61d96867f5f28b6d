package api

import (
	"errors"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

// An Admin is the holder of a token. An account belongs to the one who has sold it, which only sorts accounts: every token reaches all.
type Admin struct {
	Username string `json:"username"`
	IsSudo   bool   `json:"is_sudo"`

	// These three are always null.
	TelegramID     *int64  `json:"telegram_id"`
	DiscordWebhook *string `json:"discord_webhook"`
	UsersUsage     *uint64 `json:"users_usage"`
}

func adminNamed(name string) *Admin {
	if name == "" {
		return nil
	}
	return &Admin{Username: name, IsSudo: true}
}

func (s *server) currentAdmin(c *call) (any, error) {
	return adminNamed(c.admin), s.refresh(c.Context())
}

func (s *server) admins(c *call) (any, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	w, err := q.window()
	if err != nil {
		return nil, err
	}
	admins := []*Admin{}
	for _, name := range s.service.Admins() {
		if strings.Contains(strings.ToLower(name), strings.ToLower(q.get("username"))) {
			admins = append(admins, adminNamed(name))
		}
	}
	return within(w, admins), s.refresh(c.Context())
}

func (s *server) setOwner(c *call) (any, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	owner := q.get("admin_username")
	if owner == "" {
		return nil, errors.New("give the new owner as admin_username")
	}
	c.body = []byte(owner) // which tells this request from another under the same key
	return s.alter(c, c.once(otherChanges, onHolder(func(r *authority.Registrar, u authority.User) error {
		if !slices.Contains(s.service.Admins(), owner) { // a repeat succeeds though that admin has gone since
			return errNoAdmin
		}
		return storeFact(r, u, entry.Owner, &owner)
	})))
}

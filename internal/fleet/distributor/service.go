package distributor

import (
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/service"
)

type serviceSource struct {
	*authority.Registrar
	service *service.Service
}

// FromService returns the Source that the accounts service is.
func FromService(s *service.Service) Source { return serviceSource{s.Registrar(), s} }

func (s serviceSource) Nodes() []*fleet.Record     { return s.service.Nodes().Nodes() }
func (s serviceSource) Exits() []*directory.Client { return s.service.Exits() }

func (s serviceSource) Version() (version entry.ID) {
	if s.service.Fault() != nil || s.DB().View(func(tx *logdb.Tx) error { version = tx.Digests().Sum(); return nil }) != nil {
		return entry.ID{}
	}
	return version
}

func (s serviceSource) Accounts() (accounts []fleet.Account, err error) {
	for u, err := range s.Users() {
		if err != nil {
			return nil, err
		} else if !u.Revoked {
			accounts = append(accounts, u.Account)
		}
	}
	return accounts, nil
}

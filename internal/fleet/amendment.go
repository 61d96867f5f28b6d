package fleet

import "golang.org/x/crypto/cryptobyte"

// An Amendment gives some accounts new terms, in place of those in their tokens
// and in any earlier amendment. Their invites stay as they are.
type Amendment struct {
	Terms    Account // with no ID
	Accounts []AccountID
}

// For returns the terms of one of the amendment's accounts.
func (m *Amendment) For(id AccountID) Account {
	a := m.Terms
	a.ID = id
	return a
}

func (m *Amendment) add(b *cryptobyte.Builder) {
	m.Terms.addTerms(b)
	b.AddUint32(m.Terms.QuotaMB)
	addAccounts(b, m.Accounts)
}

func (m *Amendment) read(s *cryptobyte.String) bool {
	return m.Terms.readTerms(s) && s.ReadUint32(&m.Terms.QuotaMB) && readAccounts(s, &m.Accounts)
}

func addAccounts(b *cryptobyte.Builder, ids []AccountID) {
	for _, id := range ids {
		b.AddUint64(uint64(id))
	}
}

// readAccounts reads ids to the end of s, one at least.
func readAccounts(s *cryptobyte.String, ids *[]AccountID) bool {
	for id := uint64(0); s.ReadUint64(&id); {
		*ids = append(*ids, AccountID(id))
	}
	return len(*ids) > 0
}

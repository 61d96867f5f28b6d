// Package dnsadvice lets a client that reaches no relay ask for the fleet's advice by one DNS query.
// It does no I/O and reads no clock.
//
//	client ─ query ─▶ its provider's resolver ─▶ a name server ─▶ an exit
//
// While it has a session, a client gets a [Pass] from its exit. It seals each [Question] afresh to the
// exits' public key by HPKE (RFC 9180), so that nobody on the way can tell whose it is. The answer is a
// fleet.BoxKey's box, under a key that comes from that one question. All questions have one size, and so
// have all answers.
//
//	question:  ephemeral key (32) | ChaCha20-Poly1305 of: network (4) | ticket
//	ticket:    account (8) | link (16) | expiry (4) | quota (4) | HMAC of these and the pool (12)
//	answer:    a box of: who was just heard (6) | length (1) | advice | zeros
package dnsadvice

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/fleet"
)

const (
	keySize, tagSize   = 32, 16
	termsSize, macSize = 8 + len(fleet.Link{}) + 4 + 4, 12
	ticketSize         = termsSize + macSize

	// QuestionSize and AnswerSize are before their encoding for the DNS.
	QuestionSize = keySize + 4 + ticketSize + tagSize
	AnswerSize   = fleet.BoxOverhead + plainSize

	questionUse, answerUse = "larchway dns question", "larchway dns answer"
)

// ErrForged reports an answer that no exit has given to this question.
var ErrForged = errors.New("the answer is not an exit's")

// A Pass is what a client needs in order to ask. It travels as
//
//	the exits' public key (32) | ticket | signed zone
type Pass struct {
	Zone   fleet.DNSZone
	key    hpke.PublicKey
	ticket []byte
}

// ParsePass checks that the authority has signed the zone.
func ParsePass(authority fleet.PublicKey, p []byte) (pass Pass, err error) {
	if len(p) < keySize+ticketSize {
		return Pass{}, advice.ErrMalformed
	}
	pass.key, err = hpke.DHKEM(ecdh.X25519()).NewPublicKey(p[:keySize])
	if err != nil {
		return Pass{}, err
	}
	pass.ticket = slices.Clone(p[keySize:][:ticketSize])
	pass.Zone, err = authority.VerifyDNSZone(p[keySize+ticketSize:])
	return pass, err
}

// A Question is asked once.
type Question struct {
	// Name is the one whose TXT record holds the answer.
	Name string
	key  fleet.BoxKey
}

// Ask returns a new question about the account's relays on a network.
func (p Pass) Ask(n advice.Network) (*Question, error) {
	ephemeral, sender, err := hpke.NewSender(p.key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(questionUse))
	if err != nil {
		return nil, err
	}
	sealed, sealErr := sender.Seal(nil, append(binary.BigEndian.AppendUint32(nil, uint32(n)), p.ticket...))
	key, keyErr := sender.Export(answerUse, keySize)
	if err := errors.Join(sealErr, keyErr); err != nil {
		return nil, err
	}
	return &Question{nameOf(slices.Concat(ephemeral, sealed), p.Zone.Name), fleet.BoxKey(key)}, nil
}

// Open returns the answer in the text of a TXT record. It is empty if the exit has none for the account.
func (q *Question) Open(text string) (Answer, error) {
	box, _ := textEncoding.DecodeString(text) // what is damaged does not open
	plain, ok := q.key.Open(box)
	if !ok {
		return Answer{}, ErrForged
	}
	return parseAnswer(plain)
}

// Keys are the exits' own. They are safe for concurrent use.
type Keys struct {
	private hpke.PrivateKey
	mac     [32]byte
}

// NewKeys derives them from a secret that all exits share.
func NewKeys(secret [32]byte) *Keys {
	seed := fleet.DeriveKey(secret, "dns question key")
	private, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(seed[:])
	if err != nil {
		panic(err) // every 32 bytes are a key
	}
	return &Keys{private, fleet.DeriveKey(secret, "dns ticket key")}
}

// Pass returns an account's, for ParsePass. Its ticket has the terms that only the account's token may state.
func (k *Keys) Pass(signedZone []byte, a fleet.Account) []byte {
	terms := append(binary.BigEndian.AppendUint64(nil, uint64(a.ID)), a.Link[:]...)
	terms = binary.BigEndian.AppendUint32(terms, uint32(max(a.Expires.Unix(), 0)))
	terms = binary.BigEndian.AppendUint32(terms, a.QuotaMB)
	return slices.Concat(k.private.PublicKey().Bytes(), terms, k.sign(terms, a.Pool), signedZone)
}

func (k *Keys) sign(terms []byte, pool string) []byte {
	mac := hmac.New(sha256.New, k.mac[:])
	mac.Write(terms)
	mac.Write([]byte(pool))
	return mac.Sum(nil)[:macSize]
}

// Answer returns nil for a question that was not sealed to k. It asks advise only about an account that has a
// ticket for one of the pools. Any other gets an empty answer that looks the same, so a replay reveals nothing.
func (k *Keys) Answer(question []byte, pools []string, advise func(fleet.Account, advice.Network) Answer) []byte {
	if len(question) != QuestionSize {
		return nil
	}
	recipient, err := hpke.NewRecipient(question[:keySize:keySize], k.private, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(questionUse))
	if err != nil {
		return nil
	}
	asked, openErr := recipient.Open(nil, question[keySize:])
	key, keyErr := recipient.Export(answerUse, keySize)
	if openErr != nil || keyErr != nil {
		return nil
	}
	var answer Answer
	if account, ok := k.holder(asked[4:], pools); ok {
		answer = advise(account, advice.Network(binary.BigEndian.Uint32(asked)))
	}
	return fleet.BoxKey(key).Seal(answer.marshal())
}

// holder finds the pool by trial, since its name would make some questions longer than others.
func (k *Keys) holder(ticket []byte, pools []string) (a fleet.Account, ok bool) {
	terms, mac := ticket[:termsSize], ticket[termsSize:]
	i := slices.IndexFunc(pools, func(pool string) bool { return hmac.Equal(mac, k.sign(terms, pool)) })
	if i < 0 {
		return a, false
	}
	a.ID, a.Pool = fleet.AccountID(binary.BigEndian.Uint64(terms)), pools[i]
	limits := terms[8+copy(a.Link[:], terms[8:]):]
	if expires := binary.BigEndian.Uint32(limits); expires != 0 {
		a.Expires = time.Unix(int64(expires), 0).UTC()
	}
	a.QuotaMB = binary.BigEndian.Uint32(limits[4:])
	return a, true
}

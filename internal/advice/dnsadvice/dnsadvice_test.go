package dnsadvice

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

const zone = "t.example.org"

var (
	signer     = fleet.NewSigner([32]byte{1})
	signedZone = signer.SignDNSZone(fleet.DNSZone{Serial: 1, Name: zone})
	keys       = NewKeys([32]byte{2})
	account    = fleet.Account{ID: 0x1122334455667788, Pool: "friends", Link: fleet.Link{3}, Expires: time.Unix(2e9, 0).UTC(), QuotaMB: 5}
	pools      = []string{"", "friends"}
	rated      = Answer{Advice: advice.Advice{{At: 0xa1b2c3d4, Rating: advice.Rating{Kinds: advice.Verdicts{advice.Works}, Weight: 9}}}, heard: [heardSize]byte{2}}
)

func ask(t *testing.T, pass []byte) (q *Question, sealed []byte) {
	q = testkit.Must(testkit.Must(ParsePass(signer.Public(), pass)).Ask(77))
	sealed, ok := QuestionIn(strings.ToUpper(q.Name)+".", zone)
	if !ok {
		t.Fatalf("no question is found in %s", q.Name)
	}
	return q, sealed
}

func always(fleet.Account, advice.Network) Answer { return rated }

func TestAnExitLearnsTheAccountAndTheClientItsAdvice(t *testing.T) {
	q, sealed := ask(t, keys.Pass(signedZone, account))
	answer := keys.Answer(sealed, pools, func(a fleet.Account, n advice.Network) Answer {
		if a != account || n != 77 {
			t.Errorf("the exit read %+v on network %d", a, n)
		}
		return rated
	})
	if got, err := q.Open(TextOf(answer)); err != nil || !reflect.DeepEqual(got, rated) {
		t.Errorf("the client read %v, %v", got, err)
	}
}

func TestTwoExchangesOfOneAccountShareNoBytes(t *testing.T) {
	var seen [2][]byte
	for i := range seen {
		_, sealed := ask(t, keys.Pass(signedZone, account))
		seen[i] = append(sealed, keys.Answer(sealed, pools, always)...)
	}
	const run = 5 // two random ones share that many once in ten million runs
	for i := range len(seen[0]) - run {
		if bytes.Contains(seen[1], seen[0][i:i+run]) {
			t.Fatalf("both have %x", seen[0][i:i+run])
		}
	}
}

func TestOnlyTheAnswerToThatVeryQuestionOpens(t *testing.T) {
	q, sealed := ask(t, keys.Pass(signedZone, account))
	_, earlier := ask(t, keys.Pass(signedZone, account))
	answer := keys.Answer(sealed, pools, always)
	forgeries := []string{"", "!", TextOf(keys.Answer(earlier, pools, always)), TextOf(answer[:len(answer)-1])}
	for i := range answer {
		changed := bytes.Clone(answer)
		changed[i] ^= 1
		forgeries = append(forgeries, TextOf(changed))
	}
	for _, text := range forgeries {
		if _, err := q.Open(text); err == nil {
			t.Errorf("%q opens", text)
		}
	}
}

func TestAChangedTicketGetsAnEmptyAnswerOfTheUsualSize(t *testing.T) {
	for i := range ticketSize {
		pass := keys.Pass(signedZone, account)
		pass[keySize+i] ^= 1
		q, sealed := ask(t, pass)
		answer := keys.Answer(sealed, pools, always)
		if got, err := q.Open(TextOf(answer)); len(answer) != AnswerSize || err != nil || len(got.Advice) > 0 {
			t.Errorf("byte %d: %d bytes hold %v, %v", i, len(answer), got, err)
		}
	}
}

func TestAQuestionThatIsNotSealedToTheExitsGetsNothing(t *testing.T) {
	_, foreign := ask(t, NewKeys([32]byte{9}).Pass(signedZone, account))
	for _, question := range [][]byte{nil, foreign, foreign[1:], make([]byte, QuestionSize)} {
		if answer := keys.Answer(question, pools, always); answer != nil {
			t.Errorf("%x is answered", question)
		}
	}
}

func TestAnExitCannotNameAZoneOfItsOwn(t *testing.T) {
	own := fleet.NewSigner([32]byte{9}).SignDNSZone(fleet.DNSZone{Serial: 2, Name: "marked.example"})
	for _, pass := range [][]byte{keys.Pass(own, account), keys.Pass(nil, account), nil} {
		if _, err := ParsePass(signer.Public(), pass); err == nil {
			t.Errorf("the pass %x is taken", pass)
		}
	}
}

package fleet

import (
	"errors"
	"testing"
)

func TestWordsMayMentionTheScheme(t *testing.T) {
	link := sampleInvite().String()
	for _, words := range []string{"Paste the larchway:// link below into the program, and keep it to yourself\n", "larchway://\n", "(larchway://...) "} {
		if got, err := ParseInvite(words + link + " or any larchway:// link"); err != nil || got.String() != link {
			t.Errorf("after %q: %v", words, err)
		}
	}
	if _, err := ParseInvite(link[:200] + "\n" + link); !errors.Is(err, ErrInviteDamaged) {
		t.Errorf("a damaged link before a whole one: %v", err)
	}
}

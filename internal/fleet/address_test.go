package fleet

import (
	"errors"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
)

var addressKey = [32]byte{7}

func TestAnAddressIsReadAsPeoplePasteIt(t *testing.T) {
	for _, base := range []string{"https://my-shop.example.org/", "https://203.0.113.1:30443/a-b/Sub/", "https://[2001:db8::1]:8443/"} {
		want := Address{base, TicketOf(addressKey, Account{ID: 99})}
		text := want.String()
		bare, cut := strings.TrimPrefix(text, "https://"), len(text)-20
		pastes := map[string]string{
			"plain": text, "with a newline": text + "\r\n", "quoted": `"` + text + `"`, "in angles": "<" + text + ">",
			"in a sentence": "Ваша ссылка: " + text + ". Спасибо!", "in markdown": "[my page](" + text + ")", "as code": "`" + text + "`",
			"after other links":   "See https://t.me/example and https://example.org/files/larchway.apk, then " + text,
			"beside the scheme":   "Not a larchway:// link, but " + text,
			"with a slash":        text + "/",
			"with a query":        text + "?lang=fa#top",
			"in JSON":             `{"subscription_url":"` + strings.ReplaceAll(text, "/", `\/`) + `"}`,
			"with marks":          "\ufeff\u200f" + text[:cut] + "\u00ad\u200b" + text[cut:] + "\u202c",
			"wrapped in a reply":  "> " + text[:cut] + "\n> " + text[cut:] + "\n> Thanks",
			"hyphenated":          text[:cut] + "-\n" + text[cut:],
			"behind a redirect":   "https://mail.example/url?q=" + url.QueryEscape(text) + "&sa=D",
			"with a capital":      "Https://" + bare,
			"with a loud ticket":  base + strings.ToUpper(want.Ticket.String()),
			"as PowerShell saves": "\xff\xfe" + strings.Join(strings.Split(text+"\r\n", ""), "\x00") + "\x00",
		}
		if !strings.Contains(base, "[") {
			pastes["with no scheme"] = "Your page: " + bare
		}
		for name, paste := range pastes {
			if got, err := ParsePasted(paste); err != nil || got.Address == nil || *got.Address != want {
				t.Errorf("%s, at %s: %+v, %v", name, base, got.Address, err)
			}
		}
	}
}

func TestADamagedAddressIsRefusedAndNotRepeated(t *testing.T) {
	ticket := TicketOf(addressKey, Account{ID: 99}).String()
	damaged := []string{ticket[:len(ticket)-1], ticket[:30]}
	for i := range ticket {
		for _, c := range "az1" {
			if rune(ticket[i]) != c {
				damaged = append(damaged, ticket[:i]+string(c)+ticket[i+1:])
			}
		}
	}
	for _, text := range damaged {
		if _, err := ParsePasted("https://example.org/" + text); !errors.Is(err, ErrInviteDamaged) || strings.Contains(err.Error(), text[:8]) {
			t.Errorf("%s: %v", text, err)
		}
	}
	if _, err := ParsePasted("https://example.org/about"); err == nil || errors.Is(err, ErrInviteDamaged) || !strings.Contains(err.Error(), "short address") {
		t.Errorf("another page: %v", err)
	}
}

func TestATicketNamesOneLinkOfOneAccountOfOneNetwork(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		a := Account{ID: AccountID(random.Uint64())}
		ticket := TicketOf(addressKey, a)
		if id, ok := ticket.Locator.Account(addressKey); !ok || id != a.ID {
			t.Fatalf("the locator of %v gives %v, %v", a.ID, id, ok)
		}
		if _, ok := ticket.Locator.Account([32]byte{8}); ok {
			t.Fatal("another network takes the locator")
		}
		a.Link[0]++
		replaced := TicketOf(addressKey, a)
		if replaced.Equal(ticket) || replaced.ReplyPath() == ticket.ReplyPath() {
			t.Fatal("a new link keeps the address")
		}
		if _, err := replaced.OpenReply(ticket.SealReply(AddressReply{})); err == nil {
			t.Fatal("one ticket opens another's reply")
		}
	}
}

func TestRepliesHaveTheSizeOfAMirrorsFile(t *testing.T) {
	ticket := TicketOf(addressKey, Account{ID: 99})
	for length := range 2 * MirrorFileSize {
		want := AddressReply{Link: strings.Repeat("A", length)}
		sealed := ticket.SealReply(want)
		got, err := ticket.OpenReply(sealed)
		if err != nil || got != want || len(sealed)%MirrorFileSize != 0 || length < 4000 && len(sealed) != MirrorFileSize {
			t.Fatalf("a link of %d characters: %d bytes, %v", length, len(sealed), err)
		}
	}
}

func FuzzParsePasted(f *testing.F) {
	f.Add(Address{"https://example.org/a/", TicketOf(addressKey, Account{ID: 99})}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if first, err := ParsePasted(text); err == nil {
			if again, err := ParsePasted(first.String()); err != nil || again.String() != first.String() {
				t.Errorf("%q is read again as %+v, %v", first, again, err)
			}
		}
	})
}

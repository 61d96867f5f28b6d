package authority

import (
	"slices"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestNamesFiles(t *testing.T) {
	read := func(text string) ([]string, error) {
		names, _, err := ReadNames(strings.NewReader(text))
		return names, err
	}
	for _, text := range []string{
		"\ufeff# staff\r\n ada \r\n\r\nBob Ray",
		"name\nada\nBob Ray\n",
		"User Name\rada\rBob\u00a0Ray\r",
		"\"Email\",\n\"ada\",\n,\n\"Bob Ray\",\n",
		"id;Name;team\n1;ada;x\n2;Bob Ray;y\n",
		"ada,larchway://AAAA\nBob Ray,larchway://BBBB\n",
		"approved by,name\ndee,ada\nbob;cy;dee,Bob Ray\n",
		"\"a, b\";name\nx,y;ada\n# a comment\n\"two\nlines\";Bob Ray\n",
		"name\tnote\nada\t1,2\n#cy\tleft out\nBob Ray\n",
	} {
		if got, err := read(text); !slices.Equal(got, []string{"ada", "Bob Ray"}) {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"ada\nbob,7\n":                 "line 2: the line has several columns",
		"Staff 2030\n\nname\nada\n":    "line 3: \"name\" looks like a heading",
		"email,phone\na@b.c,1\n":       "could each hold",
		"name,team\n,x\n":              "nothing under",
		"zo\xeb\n":                     "not UTF-8",
		"ticket,name\n1,ada\n#2,bob\n": "line 3: \"#2\" could start a comment or a row",
		"team,name\nx,y,ada\n":         "3 columns",
		"a,name,b\nada,x\n":            "2 columns",
		"a;b,name\nx,ada\n":            "either could part",
		"name,Name\nada,bob\n":         "could each hold",
		"name\n":                       "no names",
		strings.Repeat("\x00", 1<<20):  "too long",
	} {
		_, err := read(text)
		wantError(t, err, want)
	}
}

func TestAccountNamesAsPeopleWriteThem(t *testing.T) {
	a := newNetwork(t, 1)
	for given, typed := range map[string]string{
		"\u202a+15555550100\u202c": "+15555550100",
		"@alice":                   "@alice",
		"Alice  Smith ":            "Alice Smith",
		"Zoe\u0308 O'Neil":         "Zoë O'Neil",
	} {
		invite := testkit.Must(a.AddUser(given, fleet.Account{}))
		if u := testkit.Must(a.FindUsers(typed))[0]; u.ID != invite.Account.ID || u.Name != typed {
			t.Errorf("%q is stored as %+v", given, u)
		}
		_, err := a.AddUser(typed, fleet.Account{})
		wantError(t, err, "already an account")
	}
	for _, name := range []string{"", " ", "=1+1", "a,b", "+cmd|x", "#a", "a\x1b[2J"} {
		_, err := a.AddUser(name, fleet.Account{})
		wantError(t, err, "start with")
	}
}

func TestASheetsTitleIsNotTakenForItsHeading(t *testing.T) {
	for _, top := range []string{"Members,,\nNo,Name,Plan", "Users,,\nMarch,,\n,,\nNr,Vorname,Tarif", "Accounts,March,\nNo,Name,Plan"} {
		if names, _, err := ReadNames(strings.NewReader(top + "\n1,ada,gold\n2,bob,free\n")); err == nil || !strings.Contains(err.Error(), "title") {
			t.Errorf("%q gives %q, %v", top, names, err)
		}
	}
}

func TestAnotherColumnIsNotTakenForTheNames(t *testing.T) {
	for _, text := range []string{"ID,Kunde\n1,ada\n", "Customer name,Email\nada,a@b.c\n", "Telegram,Phone\n@ada,+15555550100\n", "имя,email\nada,a@b.c\n"} {
		if names, _, err := ReadNames(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), `"name"`) {
			t.Errorf("%q gives %q, %v", text, names, err)
		}
	}
	for text, want := range map[string]string{
		"id\n1\n": "1", "name,plan\n1,gold\n": "1", "user id,plan\n5550100123,gold\n": "5550100123",
		"No,Email,Plan\n1,a@b.c,gold\n": "a@b.c", "First name,Username\nAda,ada\n": "ada",
	} {
		if names, _, err := ReadNames(strings.NewReader(text)); !slices.Equal(names, []string{want}) {
			t.Errorf("%q gives %q, %v", text, names, err)
		}
	}
}

func TestAddressesAreNotTakenForNamesUnderAnUnknownHeading(t *testing.T) {
	for _, text := range []string{"Kunde,Email\nada,a@b.c\n", "Phone;Cliente;Tarifa\n+15555550100;Ada Ray;oro\n+15555550101;Bob;oro\n", ",Email\nada,a@b.c\n"} {
		if names, _, err := ReadNames(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), `"name"`) {
			t.Errorf("%q gives %q, %v", text, names, err)
		}
	}
	for _, text := range []string{
		"Tarif,Email\ngold,a@b.c\ngold,d@e.f\n", "email,plan\na@b.c,gold\nd@e.f,free\n", "Email,Bis,Menge\na@b.c,2030-01-01,5GB\nd@e.f,2031-01-01,9GB\n",
		"email,link\na@b.c,larchway://AAAA\nd@e.f,larchway://BBBB\n", "email,Bemerkung\na@b.c,neu\nd@e.f\n",
		"email,paid,reason,quota,expires\na@b.c,yes,spam,none,Jan 5 2030\nd@e.f,no,left,half,Feb 5 2030\n",
	} {
		if names, _, err := ReadNames(strings.NewReader(text)); !slices.Equal(names, []string{"a@b.c", "d@e.f"}) {
			t.Errorf("%q gives %q, %v", text, names, err)
		}
	}
}

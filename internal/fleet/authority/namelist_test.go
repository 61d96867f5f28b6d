package authority

import (
	"slices"
	"strings"
	"testing"
)

func TestAListMayDeclareItsSeparatorAsForExcel(t *testing.T) {
	for _, text := range []string{
		"sep=;\r\nname;plan\r\nada;a,b\r\nbob;c\r\n",
		"\ufeffSEP=|\nplan|name\nx|ada\ny|bob\n",
		"\"sep=,\"\nname,price;currency\nada,1;EUR\nbob,2;EUR\n",
		"sep=;;\nname;plan\nada;x\nbob;y\n",
		"sep=\t\nada\nbob\n",
	} {
		if names, _, err := ReadNames(strings.NewReader(text)); err != nil || !slices.Equal(names, []string{"ada", "bob"}) {
			t.Errorf("%q gives %q, %v", text, names, err)
		}
	}
	if _, _, err := ReadNames(strings.NewReader("sep=;\nname\n<ada>\n")); err == nil || !strings.Contains(err.Error(), "line 3") {
		t.Errorf("a bad name on the third line: %v", err)
	}
}

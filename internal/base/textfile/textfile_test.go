package textfile

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestLinesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	for _, text := range []string{"a\n\né\n", "\ufeffa\r\n\r\né", "a\r\ré\r", "a\r\r\n\r\r\né\r\r\n", "\xff\xfea\x00\n\x00\n\x00\xe9\x00"} {
		var lines []string
		err := EachLine(strings.NewReader(text), func(n int, line string) error {
			if lines = append(lines, line); n == 3 {
				return errors.New("third")
			}
			return nil
		})
		if !slices.Equal(lines, []string{"a", "", "é"}) || err == nil || err.Error() != "line 3: third" {
			t.Errorf("%q gave %q and %v", text, lines, err)
		}
	}
}

func TestALongTextIsAnErrorAndNeverCutShort(t *testing.T) {
	full := strings.Repeat("x", 1<<20)
	if text, err := ReadAll(strings.NewReader(full), 1); text != full || err != nil {
		t.Errorf("%d bytes and %v at the limit", len(text), err)
	}
	if _, err := ReadAll(strings.NewReader(full+"x"), 1); err == nil {
		t.Error("ReadAll passed its limit")
	}
	if err := EachLine(strings.NewReader(full), func(int, string) error { return nil }); err == nil {
		t.Error("EachLine passed over a line that is too long")
	}
}

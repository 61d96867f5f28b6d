package authority

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxName is checked apart from the patterns, where a count would cost every
// process megabytes when it starts.
const maxName = 64

var (
	// A node's name is also that of its file.
	nodeNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._@+-]*$`)
	// An account's name needs no quoting in a table, and cannot be a spreadsheet's
	// formula that reaches outside. Persian and Indic words need the two joiners.
	userNamePattern = regexp.MustCompile(`^[\pL\pN+@_(][\pL\pM\pN ._@+'’()\x{200c}\x{200d}-]*$`)
)

func checkNodeName(name string) error {
	if utf8.RuneCountInString(name) > maxName || !nodeNamePattern.MatchString(name) {
		return fmt.Errorf("name %q: start with a letter or digit, and use at most %d letters, digits and . _ @ + -", name, maxName)
	}
	return nil
}

func checkUserName(name string) error {
	if strings.ContainsRune(name, utf8.RuneError) {
		return fmt.Errorf("name %q: it is not UTF-8 text", name)
	}
	if utf8.RuneCountInString(name) > maxName || !userNamePattern.MatchString(name) {
		return fmt.Errorf("name %q: start with a letter, a digit, + or @, and use at most %d letters, digits, spaces and . _ @ + - ' ( )", name, maxName)
	}
	return nil
}

// cleanName gives one spelling to account names that look alike. A pasted
// telephone number, for one, often brings invisible marks of direction.
func cleanName(name string) string {
	if !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return name
	}
	name = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) && !unicode.Is(unicode.Join_Control, r) {
			return -1
		}
		return r
	}, name)
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

func cleanNames(names []string) []string {
	clean := make([]string, len(names))
	for i, name := range names {
		clean[i] = cleanName(name)
	}
	return clean
}

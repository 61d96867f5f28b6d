package api

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// fold gives one spelling to texts that a person who searches takes for the same. What an operator
// types and what a customer has sent often come from different keyboards.
func fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return strings.Map(foldRune, norm.NFKC.String(text))
}

func foldRune(r rune) rune {
	const tatweel = '\u0640' // it only stretches a word
	switch r = unicode.ToLower(r); {
	case r == tatweel || unicode.Is(unicode.Cf, r): // such as joiners, and marks of direction
		return -1
	case r >= '\u0660' && r <= '\u0669': // Arabic digits
		return '0' + r - '\u0660'
	case r >= '\u06f0' && r <= '\u06f9': // Persian digits
		return '0' + r - '\u06f0'
	case r == '\u064a' || r == '\u0649': // Arabic's two forms of the Persian yeh
		return '\u06cc'
	case r == '\u0643': // and its kaf
		return '\u06a9'
	case r == 'ё':
		return 'е'
	case r == 'ς':
		return 'σ'
	}
	return r
}

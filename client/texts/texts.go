// Package texts is the one catalogue of what the status page and the apps say, in
// English, Russian, Persian and Simplified Chinese. A language model made the translations.
//
// Each language is a JSON file beside this one. In a text, {0} and {1} stand for
// its arguments. To add a language, add its file and its row in Languages.
package texts

import (
	"embed"
	"encoding/json"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

//go:embed *.json
var files embed.FS

// A Language holds every text in one language. It must not be changed.
type Language struct {
	Tag   string            `json:"tag"` // as in BCP 47
	RTL   bool              `json:"rtl"` // it is written from right to left
	Texts map[string]string `json:"texts"`
}

var languages = sync.OnceValue(func() []*Language {
	all := []*Language{{Tag: "en"}, {Tag: "ru"}, {Tag: "fa", RTL: true}, {Tag: "zh"}}
	for _, l := range all {
		text, _ := files.ReadFile(l.Tag + ".json")
		if err := json.Unmarshal(text, &l.Texts); err != nil {
			panic("texts: " + l.Tag + ".json: " + err.Error())
		}
	}
	return all
})

// Languages returns every language, English first.
func Languages() []*Language { return languages() }

// Match returns the first of the preferred languages that there is, or else English.
// Each may be a tag such as "fa-IR", a locale such as "ru_RU.UTF-8", or a browser's
// Accept-Language list, which is taken in its order.
func Match(preferred ...string) *Language {
	for tag := range strings.SplitSeq(strings.Join(preferred, ","), ",") {
		parts := strings.FieldsFunc(tag, func(r rune) bool { return !unicode.IsLetter(r) })
		for _, l := range Languages() {
			if len(parts) > 0 && strings.EqualFold(parts[0], l.Tag) {
				return l
			}
		}
	}
	return Languages()[0]
}

// Text returns the text for key with its arguments filled in, or key itself if there is none.
func (l *Language) Text(key string, args ...string) string {
	text, ok := l.Texts[key]
	if !ok {
		return key
	}
	var pairs []string
	for i, arg := range args {
		pairs = append(pairs, "{"+strconv.Itoa(i)+"}", arg)
	}
	return strings.NewReplacer(pairs...).Replace(text)
}

// Count writes a whole number in the language's digits.
func (l *Language) Count(n int) string { return l.number(float64(n)) }

// number writes a value that is not negative, to one decimal place, in the language's digits.
func (l *Language) number(value float64) string {
	digits := []rune(l.Texts["digits"])
	plain := strings.TrimSuffix(strconv.FormatFloat(value, 'f', 1, 64), ".0")
	return strings.Map(func(r rune) rune { return digits[strings.IndexRune("0123456789.", r)] }, plain)
}

func (l *Language) size(bytes uint64) string {
	value, step := float64(bytes)/1000, 1
	for ; value >= 1000 && step < 3; step++ {
		value /= 1000
	}
	return l.Text("bytes_"+strconv.Itoa(step), l.number(value))
}

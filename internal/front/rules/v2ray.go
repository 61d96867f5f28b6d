package rules

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// V2Ray's lists (geosite) have more than domains: tags after an entry, other lists by
// name, keywords and regular expressions. Clash's have the last two as well.

// tagged matches the end of "a.example @cn @ads", and of "domain:a.example:@cn,@ads" as it is exported.
// A word with & adds the entry to another list, which is of no concern to this one.
var tagged = regexp.MustCompile(`(?:(?:[\s,]+|:)[@&][-!\w]+)+$`)

func cutTags(line string) (entry string, tags []string) {
	if !strings.ContainsAny(line, "@&") { // as nearly every line of a list
		return line, nil
	}
	end := tagged.FindString(line)
	for word := range strings.FieldsFuncSeq(end, func(c rune) bool { return strings.ContainsRune(" \t,:", c) }) {
		if tag, ok := strings.CutPrefix(strings.ToLower(word), "@"); ok {
			tags = append(tags, tag)
		}
	}
	return strings.TrimSuffix(line, end), tags
}

func (l list) wants(tags []string) bool {
	return !slices.ContainsFunc(l.wanted, func(wanted string) bool {
		tag, isBarred := strings.CutPrefix(wanted, "-")
		return slices.Contains(tags, tag) == isBarred
	})
}

// include reads those entries of another list that have the wanted tags.
func (l list) include(name string, wanted []string) error {
	switch {
	case l.folder == nil || strings.ContainsAny(name, `/\`):
		return errors.New("a list can include only a file that lies beside it")
	case slices.Contains(l.within, name):
		return fmt.Errorf("%q includes itself", name)
	}
	file, err := l.folder.Open(name)
	if err != nil {
		return fmt.Errorf("it includes the list %q, which must lie beside it: %w", name, err)
	}
	defer file.Close()
	l.within, l.wanted, l.clash = append(slices.Clip(l.within), name), slices.Concat(l.wanted, wanted), false
	if err := l.read(file); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// An expression is a rule for the names that it matches, which are in lower case with no final dot.
type expression struct {
	*regexp.Regexp
	action Action
}

var (
	keywordEntry = regexp.MustCompile(`^(?i:keyword:|domain-keyword,\s*)([-.\w]+)(?:\s*,\s*[-\w]+)?$`)
	regexpEntry  = regexp.MustCompile(`^(?:(?i:regexp:)(\S+)|(?i:domain-regex,)\s*((?:\{[\d,]+\}|\[[^\]\s]+\]|[^,\s])+)\s*(?:,[^.\\]+)?)$`)
)

// expressionIn returns the regular expression that an entry amounts to. Clash's may end with a policy and options.
func expressionIn(entry string) (string, bool) {
	if !strings.ContainsAny(entry, ":,") {
		return "", false
	}
	if m := keywordEntry.FindStringSubmatch(entry); m != nil {
		return regexp.QuoteMeta(strings.ToLower(m[1])), true
	}
	if m := regexpEntry.FindStringSubmatch(entry); m != nil {
		return m[1] + m[2], true
	}
	return "", false
}

func (s *Set) addExpression(action Action, text string) error {
	compiled, err := regexp.Compile("(?i)" + text)
	if err != nil {
		return err
	}
	if s.draft != nil {
		s.draft.LeftOut = append(s.draft.LeftOut, text)
		return nil
	}
	s.expressions = append(slices.DeleteFunc(s.expressions, func(e expression) bool { return e.String() == compiled.String() }), expression{compiled, action})
	return nil
}

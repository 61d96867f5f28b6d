package authority

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/fleet"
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
	// headingPattern is what people write above a column of names.
	headingPattern = regexp.MustCompile(`(?i)^((user|account|full|display|member|staff)[ _-]?)?(names?|ids?)$|` +
		`^(users?|accounts?|logins?|handles?|members?|e-?mails?|e-?mail[ _]address|phones?|phone[ _]number)$`)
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

// ReadNames reads a file of accounts' names, one a line, skipping empty lines
// and those that start with "#". It may be a spreadsheet's export. If its first
// line is a column's heading, that is returned apart, and picks the column.
func ReadNames(path string) (names []string, heading string, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, "", err
	}
	defer f.Close()
	var list nameList
	if err := textfile.EachLine(f, func(_ int, line string) error { return list.add(line) }); err != nil {
		return nil, "", fmt.Errorf("%s: %w", path, err)
	}
	if len(list.names) == 0 {
		return nil, "", fmt.Errorf("%s holds no names", path)
	}
	return list.names, list.heading, nil
}

type nameList struct {
	names   []string
	heading string
	column  int
}

func (l *nameList) add(line string) error {
	if strings.HasPrefix(strings.TrimSpace(line), "#") {
		return nil
	}
	cells, err := splitCells(line)
	filled := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool {
		return cell == "" || strings.HasPrefix(cell, fleet.InviteScheme) // as "user bulk" writes beside a name
	})
	if err != nil || len(filled) == 0 {
		return err
	}
	name := filled[0]
	switch {
	case l.heading == "" && len(l.names) == 0 && slices.ContainsFunc(filled, headingPattern.MatchString):
		return l.head(cells, filled)
	case l.heading != "" && l.column < len(cells) && cells[l.column] != "":
		name = cells[l.column]
	case l.heading != "":
		return fmt.Errorf("there is nothing under the heading %q", l.heading)
	case len(filled) > 1:
		return errors.New(`the line has several columns: keep one, or head the right one "name" in the first line`)
	}
	if headingPattern.MatchString(name) {
		return fmt.Errorf("%q looks like a heading: remove the lines above it, or if it is an account give it with --name", name)
	}
	l.names = append(l.names, name)
	return checkUserName(name)
}

// head picks the column that is headed "name", or else the only one that could be meant.
func (l *nameList) head(cells, filled []string) error {
	likely := slices.DeleteFunc(filled, func(cell string) bool { return !headingPattern.MatchString(cell) })
	if i := slices.IndexFunc(likely, func(cell string) bool { return strings.EqualFold(cell, "name") }); i >= 0 {
		likely = likely[i : i+1]
	}
	if len(likely) > 1 {
		return fmt.Errorf(`the columns %q could each hold the names: head the right one "name"`, likely)
	}
	l.heading, l.column = likely[0], slices.Index(cells, likely[0])
	return nil
}

// splitCells reads one line of CSV. No name holds any of the separators.
func splitCells(line string) ([]string, error) {
	at := strings.IndexAny(line, ",;\t")
	if at < 0 && !strings.Contains(line, `"`) {
		return []string{cleanName(line)}, nil
	}
	r := csv.NewReader(strings.NewReader(strings.Trim(line, " ")))
	if at >= 0 {
		r.Comma = rune(line[at])
	}
	cells, err := r.Read()
	if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
		err = syntax.Err
	}
	return cleanNames(cells), err
}

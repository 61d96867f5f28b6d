package authority

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/textfile"
	"larchway.example/larchway/internal/fleet"
)

var (
	// headingPattern is what people write above a column of names.
	headingPattern = regexp.MustCompile(`(?i)^((user|account|full|display|member|staff)[ _-]?)?(names?|ids?)$|` +
		`^(users?|accounts?|logins?|handles?|members?|e-?mails?|e-?mail[ _]address|phones?|phone[ _]number)$`)
	// A column with a heading of detailPattern holds the names only if none has one of
	// rivalPattern, which includes those in other scripts.
	detailPattern = regexp.MustCompile(`(?i)ids?$|mail|phone`)
	rivalPattern  = regexp.MustCompile(`(?i)name|^(customers?|clients?|subscribers?|telegram|nick)$|[^\p{Latin}\PL]`)
	// Under a heading that is not of otherPattern, a column whose cells are of namePattern and mostly differ is a rival too.
	otherPattern     = regexp.MustCompile(`(?i)^(plans?|tariffs?|pools?|teams?|groups?|departments?|roles?|status|country|city|notes?|comments?|reasons?|paid|active|quota|expires|expiry|dates?)$`)
	namePattern      = regexp.MustCompile(`^[\pL@]`)
	rowNumberPattern = regexp.MustCompile(`^\d{1,3}$`)

	// separatorLinePattern is the first line by which a file tells Excel its separator.
	separatorLinePattern = regexp.MustCompile(`(?i)^("?sep=([,;|:\t])"?[,;\t]*)\r?\n`)

	firstRowPattern = regexp.MustCompile(`(?m)^[ \t]*("[^"]*"|[^#\s])("[^"]*"|.)*`)
	quotedPattern   = regexp.MustCompile(`"[^"]*"`)
)

// ReadNames reads a list of accounts' names, one a line, skipping empty lines
// and those that start with "#". It may be a spreadsheet's export. If its first
// row has a column's heading, that is returned apart, and picks the column.
func ReadNames(r io.Reader) (names []string, heading string, err error) {
	plain := textfile.Plain(r)
	defer plain.Close()
	text := bufio.NewReaderSize(plain, 64<<10)
	start, _ := text.Peek(text.Size()) // the rows meet any error again
	rows := csv.NewReader(text)
	if declared := separatorLinePattern.FindSubmatch(start); declared != nil {
		rows.Comma = rune(declared[2][0])
		_, _ = text.Discard(len(declared[1])) // it has been read, and its end stays so that lines keep their numbers
	} else if rows.Comma, err = separatorOf(string(start)); err != nil {
		return nil, "", err
	}
	rows.Comment, rows.FieldsPerRecord, rows.TrimLeadingSpace = '#', -1, rows.Comma != '\t'
	var list nameList
	for {
		cells, err := rows.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, "", fmt.Errorf("line %d: %w", syntax.StartLine, syntax.Err)
		} else if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, "", err
		}
		if err := list.add(cleanNames(cells)); err != nil {
			line, _ := rows.FieldPos(0)
			return nil, "", fmt.Errorf("line %d: %w", line, err)
		}
		if list.column > 0 {
			rows.Comment = 0 // another column's cell may start with "#"
		}
	}
	if len(list.names) == 0 {
		return nil, "", errors.New("it holds no names")
	} else if rival, found := list.rival(); found {
		return nil, "", errRivals([]string{list.heading, rival})
	}
	return list.names, list.heading, nil
}

// separatorOf returns the separator of the first row, which holds for all.
func separatorOf(text string) (rune, error) {
	row := quotedPattern.ReplaceAllString(firstRowPattern.FindString(text), "")
	found := slices.DeleteFunc([]rune{',', ';', '\t'}, func(r rune) bool { return !strings.ContainsRune(row, r) })
	if len(found) > 1 {
		return 0, fmt.Errorf("the first row has both %q and %q, and either could part the columns: put its cells in quotes", found[0], found[1])
	}
	return append(found, ',')[0], nil
}

const sampleRows = 100

type nameList struct {
	names   []string
	heading string
	column  int  // of the heading
	width   int  // of the heading's row
	alone   bool // no other column has a heading
	// headings and sample, which has the first rows, are kept if the heading is of detailPattern.
	headings []string
	sample   [][]string
}

func isFilled(cell string) bool {
	return cell != "" && !strings.HasPrefix(cell, fleet.InviteScheme) // as "user bulk" writes beside a name
}

func (l *nameList) add(cells []string) error {
	filled := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isFilled(cell) })
	if len(filled) == 0 {
		return nil
	}
	name := filled[0]
	switch commented := strings.HasPrefix(cells[0], "#"); {
	case commented && (l.column == 0 || len(filled) == 1):
		return nil
	case commented:
		return fmt.Errorf(`%q could start a comment or a row: remove the line, or its "#"`, cells[0])
	case l.heading == "" && len(l.names) == 0 && slices.ContainsFunc(filled, headingPattern.MatchString):
		return l.head(cells, filled)
	case l.heading == "" && len(filled) > 1:
		return errors.New(`the line has several columns: keep one, or head the right one "name" in the first line`)
	case l.heading == "":
	case l.underTitle(cells, filled):
		return fmt.Errorf(`%q could be a title or the heading of the names: remove a title, and head the right column "name"`, l.heading)
	case l.column >= len(cells) || cells[l.column] == "":
		return fmt.Errorf("there is nothing under the heading %q", l.heading)
	case slices.ContainsFunc(cells[min(l.width, len(cells)):], isFilled) || l.column > 0 && len(cells) < l.width:
		return fmt.Errorf("the line has %d columns and the heading's has %d, so it is not clear which is the name", len(cells), l.width)
	case len(l.names) == 0 && len(filled) > 1 && detailPattern.MatchString(l.heading) && rowNumberPattern.MatchString(cells[l.column]):
		return fmt.Errorf(`the column %q seems to number the rows: head the right one "name"`, l.heading)
	default:
		if name = cells[l.column]; l.headings != nil && len(l.sample) < sampleRows {
			l.sample = append(l.sample, cells)
		}
	}
	if headingPattern.MatchString(name) {
		return fmt.Errorf("%q looks like a heading: remove the lines above it, or if it is an account give it with --name", name)
	}
	l.names = append(l.names, strings.Clone(name)) // and not the whole row
	return checkUserName(name)
}

// underTitle reports whether one of the first rows shows that the heading may be a sheet's title, such as "Members".
func (l *nameList) underTitle(cells, filled []string) bool {
	const firstRows = 3
	return len(l.names) < firstRows && !isName(l.heading) && (l.alone && len(filled) > 1 || slices.ContainsFunc(cells, isName))
}

func isName(cell string) bool { return strings.EqualFold(cell, "name") }

// head picks the column that is headed "name", or else the only one that could be meant.
func (l *nameList) head(cells, filled []string) error {
	l.alone = len(filled) == 1
	likely := slices.DeleteFunc(slices.Clone(filled), func(cell string) bool { return !headingPattern.MatchString(cell) })
	if exact := slices.DeleteFunc(slices.Clone(likely), func(cell string) bool { return !isName(cell) }); len(exact) > 0 {
		likely = exact
	} else if len(likely) == 1 && detailPattern.MatchString(likely[0]) {
		l.headings = cells
		likely = append(likely, slices.DeleteFunc(filled, func(cell string) bool { return !rivalPattern.MatchString(cell) })...)
	}
	if len(likely) > 1 {
		return errRivals(likely)
	}
	l.heading, l.column, l.width = likely[0], slices.Index(cells, likely[0]), len(cells)
	return nil
}

// rival returns the heading of another column that looks like one of names.
func (l *nameList) rival() (heading string, found bool) {
	for column, heading := range l.headings {
		names := map[string]bool{}
		for _, cells := range l.sample {
			if column < len(cells) && namePattern.MatchString(cells[column]) && checkUserName(cells[column]) == nil {
				names[cells[column]] = true
			}
		}
		if column != l.column && !otherPattern.MatchString(heading) && 2*len(names) > len(l.sample) {
			return heading, true
		}
	}
	return "", false
}

func errRivals(headings []string) error {
	return fmt.Errorf(`the columns %q could each hold the names: head only the right one "name"`, headings)
}

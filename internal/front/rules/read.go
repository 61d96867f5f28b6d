package rules

import (
	"errors"
	"io"
	"io/fs"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/publicsuffix"

	"larchway.example/larchway/internal/base/textfile"
)

var actions = map[string]Action{"tunnel": Tunnel, "direct": Direct, "block": Block}

// Read adds the rules in r: an action and a pattern a line, with # for comments.
func (s *Set) Read(r io.Reader) error {
	return eachLine(r, func(line string) error {
		words := strings.Fields(line)
		action, ok := actions[strings.ToLower(words[0])]
		switch {
		case !ok && len(words) == 1:
			return errors.New("it has no action; give a plain list to --direct-file, --block-file or --tunnel-file")
		case !ok || len(words) != 2:
			return errors.New("want direct, block or tunnel, and then one domain or range")
		}
		return s.Add(action, words[1])
	})
}

// ReadList gives one action to every entry of a published list. An entry is a pattern, or
// a line of a hosts file, an Adblock domain list, a V2Ray domain list, a Clash rule set or
// dnsmasq's configuration. The lists that it includes are sought in folder, if that is not nil.
func (s *Set) ReadList(action Action, r io.Reader, folder fs.FS) error {
	return list{set: s, action: action, folder: folder}.read(r)
}

// A list is one file that is being read.
type list struct {
	set    *Set
	action Action
	folder fs.FS
	within []string // the lists through which this one was included, and itself
	wanted []string // tags that an entry must have, or must lack if they begin with "-"
	begun  bool     // it has had an entry
	clash  bool     // it has shown itself to be a Clash rule set
	policy string   // of the latest Clash rule that had one
}

func (l list) read(r io.Reader) error {
	return eachLine(r, func(line string) error {
		line, tags := cutTags(line)
		if name, ok := strings.CutPrefix(line, "include:"); ok {
			return l.include(strings.TrimSpace(name), tags)
		}
		if !l.wants(tags) {
			return nil
		}
		return l.add(line)
	})
}

func (l *list) add(line string) error {
	s, action, isFirst := l.set, l.action, !l.begun
	l.begun = l.begun || namesAnything(unquote(line))
	if err := l.checkPolicy(unquote(line)); err != nil {
		return err
	}
	if expression, ok := expressionIn(unquote(line)); ok {
		return s.addExpression(action, expression)
	}
	line, err := cutNote(line)
	if err != nil {
		return err
	}
	l.clash = l.clash || line == "payload:"
	if line == "payload:" || line == "---" || strings.HasPrefix(line, "[Adblock") {
		return nil
	}
	entry := unquote(line)
	if isFirst && action == Direct && slices.Contains(headings, strings.ToLower(entry)) {
		return errors.New("it may be a heading, or a whole top-level domain; remove it, or put a dot before it")
	}
	if option, rest, ok := strings.Cut(entry, "=/"); ok && slices.Contains(dnsmasqOptions, option) {
		return s.addDnsmasq(action, rest)
	}
	words := strings.FieldsFunc(entry, isSeparator)
	if len(words) == 0 {
		return nil
	}
	if entry[0] == '-' {
		return errors.New("put a space after a dash that begins an item")
	}
	if ip, err := netip.ParseAddr(words[0]); err == nil && len(words) > 1 {
		return s.addColumns(action, ip, words[1:], strings.Contains(entry, ","))
	}
	kind, pattern, typed := strings.Cut(words[0], ":")
	options := words[1:]
	if len(words) > 1 && !typed {
		kind, pattern, options = words[0], words[1], words[2:]
	}
	switch kind = strings.ToLower(kind); kind {
	case "full", "domain", "domain-suffix", "ip-cidr", "ip-cidr6":
		if slices.ContainsFunc(options, func(word string) bool { return strings.ContainsAny(word, ".:") }) {
			return errOneALine
		}
		if kind == "full" || kind == "domain" && !typed { // V2Ray's domain means a suffix, and Clash's one host
			return s.addDomain(action, pattern, exact)
		}
		return s.add(action, pattern)
	}
	if domain, means := cutWildcard(entry); l.clash && !strings.ContainsAny(entry, ":/") && !isAddr(entry) {
		return s.addDomain(action, domain, means)
	}
	if start, ok := strings.CutPrefix(entry, "||"); ok && !strings.HasSuffix(start, "^") && (strings.HasSuffix(start, ".") || !strings.ContainsAny(start, ".:")) {
		return errors.New("it matches every name that begins so; give whole domains, as in ||example.com^")
	}
	return s.add(action, strings.TrimSuffix(strings.TrimPrefix(entry, "||"), "^"))
}

// headings are the top-level domains that a spreadsheet may have above its sites.
var headings = []string{"domains", "host", "link", "name", "network", "site", "website"}

// namesAnything is false for a title or an empty cell, which may stand above a heading.
func namesAnything(entry string) bool {
	_, isOfficial := publicsuffix.PublicSuffix(strings.ToLower(entry))
	return isOfficial || strings.ContainsAny(entry, ".:")
}

// cutNote removes what follows a semicolon. That begins a note in some lists, but a spreadsheet
// puts it between columns. So the entry must plainly be one, and the note plainly not.
func cutNote(line string) (string, error) {
	entry, note, _ := strings.Cut(line, ";")
	isSetOff := strings.HasSuffix(entry, " ") || strings.HasSuffix(entry, "\t")
	if entry = strings.TrimSpace(entry); strings.Trim(note, "; \t") == "" {
		return entry, nil
	}
	mayBeTitle := !strings.ContainsAny(entry, ".:"+otherDots)
	if mayBeTitle && !isSetOff {
		return "", errOneALine
	}
	for column := range strings.SplitSeq(note, ";") {
		words := strings.FieldsFunc(unquote(column), isSeparator)
		if len(words) > 0 && (isEntry(words[0]) || strings.Contains(words[0], "://") && (mayBeTitle || !isSetOff && !isRange(entry))) {
			return "", errOneALine
		}
	}
	return entry, nil
}

func isSeparator(c rune) bool { return c == ',' || c == ' ' || c == '\t' }

// isEntry reports whether a word names a site or a range, as a date, a number or a plain word does not.
func isEntry(word string) bool {
	if word = unquote(word); isRange(word) {
		return true
	}
	host, _, _ := strings.Cut(strings.TrimRight(word, "."), "/")
	dot := strings.LastIndexAny(host, "."+otherDots)
	return dot >= 0 && strings.ContainsFunc(host[dot:], unicode.IsLetter) && strings.Trim(host, "0123456789-:.TZ") != ""
}

func isRange(word string) bool {
	_, err := netip.ParsePrefix(word)
	return err == nil || isAddr(word)
}

// unquote takes the dash, the quotation marks and their escapes from an item of YAML.
func unquote(line string) string {
	line = strings.TrimSpace(strings.TrimPrefix(line, "- "))
	if strings.HasPrefix(line, `"`) {
		line = strings.ReplaceAll(line, `\\`, `\`)
	}
	return strings.TrimFunc(line, func(c rune) bool { return unicode.In(c, unicode.Quotation_Mark, unicode.White_Space) })
}

// dnsmasqOptions are those whose value is /DOMAIN/DOMAIN/SETTING.
var dnsmasqOptions = []string{"server", "local", "address", "ipset", "nftset"}

func (s *Set) addDnsmasq(action Action, value string) error {
	parts := strings.Split(value, "/")
	if len(parts) == 1 {
		return errors.New("want a domain between two slashes")
	}
	for _, domain := range parts[:len(parts)-1] {
		if err := s.addDomain(action, strings.TrimPrefix(domain, "."), suffix); err != nil {
			return err
		}
	}
	return nil
}

var errOneALine = errors.New("want one domain, address or range a line")

func isAddr(word string) bool {
	_, err := netip.ParseAddr(word)
	return err == nil
}

// addColumns takes a line that begins with an address and goes on. That is a hosts
// file's, unless commas or a number show it to be a table of addresses.
func (s *Set) addColumns(action Action, ip netip.Addr, rest []string, commas bool) error {
	if slices.ContainsFunc(rest, func(word string) bool { return isRange(unquote(word)) && word != ip.String() }) {
		return errOneALine
	}
	// A list sends its entries nowhere, and its other lines are the machine's own names.
	nowhere := !ip.IsGlobalUnicast() || ip.Is6() && ip.As16()[0] == 0xfe
	if !nowhere && (commas || strings.Trim(rest[0], "0123456789.-") == "") {
		if slices.ContainsFunc(rest, isEntry) {
			return errOneALine
		}
		if p, err := netip.ParsePrefix(ip.String() + "/" + rest[0]); err == nil && p == p.Masked() && p.Bits() <= ip.BitLen()-8 {
			return errors.New("it may be a range; put a slash before its length")
		}
		return s.add(action, ip.String())
	}
	names := slices.DeleteFunc(rest, func(word string) bool { return isAddr(word) || !strings.ContainsAny(word, "."+otherDots) })
	if len(names) == 0 && !nowhere && !ip.IsPrivate() {
		return errors.New("it may be an address with a note, or a host's name; put # before a note")
	}
	for _, name := range names {
		name, sc := cutWildcard(name)
		if sc != listed {
			sc = suffix
		}
		if err := s.addDomain(action, name, sc); err != nil {
			return err
		}
	}
	return nil
}

// eachLine calls use with each line that has more than a comment.
func eachLine(r io.Reader, use func(line string) error) error {
	return textfile.EachLine(r, func(_ int, line string) error {
		line, rest, hasMark := strings.Cut(line, "#")
		entry := strings.TrimSpace(line)
		if entry == "" || entry[0] == '!' || entry[0] == ';' {
			return nil
		}
		// Adblock's ##, #@#, #?#, #$# and their like follow a site's name at once.
		if strings.HasPrefix(strings.TrimLeft(rest, "@?$%"), "#") && strings.HasSuffix(line, entry) {
			return errors.New("it changes part of a page, which only a browser can do; use a list of domains")
		}
		if hasMark && strings.HasSuffix(line, "/") && (strings.HasPrefix(entry, "server=/") || strings.HasPrefix(entry, "local=/")) {
			return errException
		}
		return use(entry)
	})
}

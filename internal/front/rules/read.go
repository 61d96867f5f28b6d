package rules

import (
	"errors"
	"io"
	"net/netip"
	"strings"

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

// ReadList gives one action to every entry of a published list. An entry is a
// pattern, or a line of a hosts file, an Adblock domain list, a V2Ray domain list
// or a Clash rule set.
func (s *Set) ReadList(action Action, r io.Reader) error {
	return eachLine(r, func(line string) error {
		if line == "payload:" || strings.HasPrefix(line, "[Adblock") || strings.ContainsAny(line[:1], "!;") {
			return nil
		}
		entry := strings.Trim(strings.TrimPrefix(line, "- "), `"' `)
		words := strings.FieldsFunc(entry, func(r rune) bool { return r == ',' || r == ' ' || r == '\t' })
		if len(words) == 0 {
			return nil
		}
		if ip, err := netip.ParseAddr(words[0]); err == nil && len(words) > 1 {
			return s.addHosts(action, ip, words[1:])
		}
		kind, pattern, typed := strings.Cut(words[0], ":")
		if len(words) > 1 && !typed {
			kind, pattern = words[0], words[1]
		}
		switch strings.ToLower(kind) {
		case "full", "domain":
			if typed && kind == "domain" { // V2Ray's means a suffix, and Clash's one host
				return s.Add(action, pattern)
			}
			return s.addDomain(action, pattern, true)
		case "domain-suffix", "ip-cidr", "ip-cidr6":
			return s.Add(action, pattern)
		}
		return s.Add(action, strings.TrimSuffix(strings.TrimPrefix(entry, "||"), "^"))
	})
}

// addHosts takes the names on a line of a hosts file. A list sends its entries
// nowhere, and its other lines are the machine's own names.
func (s *Set) addHosts(action Action, ip netip.Addr, names []string) error {
	for _, name := range names {
		if _, err := netip.ParseAddr(name); err == nil && name != ip.String() {
			return errors.New("want one address or range a line")
		} else if err == nil || !strings.Contains(name, ".") {
			continue
		}
		if err := s.addDomain(action, name, true); err != nil {
			return err
		}
	}
	return nil
}

// eachLine calls use with each line that has more than a comment.
func eachLine(r io.Reader, use func(line string) error) error {
	return textfile.EachLine(r, func(_ int, line string) error {
		line, rest, _ := strings.Cut(line, "#")
		if strings.HasPrefix(rest, "#") && line != "" && strings.TrimSpace(line) == line {
			return errors.New("it hides part of a page, which only a browser can do; use a list of domains")
		}
		if line = strings.TrimSpace(line); line == "" {
			return nil
		}
		return use(line)
	})
}

package fleet

import (
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode"
)

var (
	webPattern = regexp.MustCompile(`(?i)https?://`)
	// placePattern is a host, perhaps a port, and the slash after them.
	placePattern = regexp.MustCompile(`(?i)^(\[[0-9a-f:.]+\]|[a-z0-9._-]+)(:[0-9]+)?/`)
	// innerSchemePattern ends a segment that is no folder, but the start of an address which follows another URL.
	innerSchemePattern = regexp.MustCompile(`(?i)https?:$`)
	// nearTicketPattern is a word that was most likely an address before it was mistyped or cut short.
	nearTicketPattern = regexp.MustCompile(`(?i)https?://\S+/[a-z0-9]{24}`)
	// redirected undoes what mail programs and social networks do to an address that they put in a link of their own.
	redirected = strings.NewReplacer("%3A", ":", "%3a", ":", "%2F", "/", "%2f", "/", "%5B", "[", "%5b", "[", "%5D", "]", "%5d", "]")
)

// Pasted is an invite in either of its forms. Just one of the fields is set.
type Pasted struct {
	Invite  *Invite
	Address *Address
}

// String returns it in its usual spelling.
func (p Pasted) String() string {
	if p.Address != nil {
		return p.Address.String()
	}
	return p.Invite.String()
}

// ParsePasted is ParseInvite, but takes a short address too. If the text has both, it returns the link.
func ParsePasted(text string) (Pasted, error) {
	invite, err := ParseInvite(text)
	if err == nil || len(text) > maxPastedLen || hasLink(text) {
		return Pasted{Invite: invite}, err
	}
	if address := findAddress(text); address != nil {
		return Pasted{Address: address}, nil
	}
	if nearTicketPattern.MatchString(text) {
		return Pasted{}, fmt.Errorf("%w: the address is mistyped or cut short; copy all of it again", ErrInviteDamaged)
	}
	if webPattern.MatchString(text) {
		return Pasted{}, fmt.Errorf("%w, or be an account's whole short address, which ends in %d letters and digits", err, ticketChars)
	}
	return Pasted{}, err
}

// hasLink reports whether text has a link, whole or not. A mere mention of the scheme is none.
func hasLink(text string) bool {
	links, err := findLinks(text)
	return err == nil && linkPattern.MatchString(links[0])
}

// findAddress returns the first short address in text, or nil.
func findAddress(text string) *Address {
	words := strings.Fields(strings.Map(dropQuoting, redirected.Replace(text)))
	// The last candidate is for an address that has been wrapped.
	for _, candidate := range append(words, strings.Join(words, "")) {
		for _, at := range webPattern.FindAllStringIndex(candidate, -1) {
			if address := addressAt(strings.ToLower(candidate[at[0]:at[1]]), candidate[at[1]:]); address != nil {
				return address
			}
		}
	}
	// Chat programs and browsers hide the scheme.
	for _, word := range words {
		host, _, _ := strings.Cut(word, "/")
		if address := addressAt("https://", strings.TrimLeft(word, "(<`'\"*_«“")); address != nil && strings.Contains(host, ".") {
			return address
		}
	}
	return nil
}

// dropQuoting is dropLayout, but keeps white space and hyphens, which end a word or belong to a host.
func dropQuoting(r rune) rune {
	if unicode.IsSpace(r) || r == '-' {
		return r
	}
	return dropLayout(r)
}

// addressAt returns the address whose host begins text, or nil. Anything may follow its ticket.
func addressAt(scheme, text string) *Address {
	const mostFolders = 8
	place := placePattern.FindString(text)
	if place == "" {
		return nil
	}
	base := scheme + strings.ToLower(place)
	for _, segment := range strings.SplitN(text[len(place):], "/", mostFolders+1) {
		unbroken := strings.ReplaceAll(segment, "-", "")
		if ticket, ok := ParseTicket(unbroken[:min(len(unbroken), ticketChars)]); ok {
			if _, err := url.Parse(base); err != nil {
				return nil
			}
			return &Address{base, ticket}
		}
		folder, ok := spellFolder(segment)
		if !ok {
			return nil
		}
		base += folder + "/"
	}
	return nil
}

// spellFolder returns a folder's name as a URL has it. Browsers and chat programs show the letters of other alphabets unescaped.
func spellFolder(segment string) (_ string, ok bool) {
	name, err := url.PathUnescape(segment)
	if err != nil || innerSchemePattern.MatchString(segment) || strings.ContainsAny(segment, `?#"<`) {
		return "", false
	}
	return (&url.URL{Path: name}).EscapedPath(), true
}

// CheckAddressBase returns an error unless clients would read the addresses that begin with a URL.
func CheckAddressBase(base string) error {
	example := Address{Base: base}
	if found := findAddress(example.String()); found == nil || !strings.EqualFold(found.Base, base) {
		return fmt.Errorf("clients could not read addresses that begin with %s; use only letters, digits and hyphens in its host and folders", base)
	}
	return nil
}

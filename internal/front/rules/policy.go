package rules

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var errException = errors.New("it is an exception to the list; remove it, and give that site a rule of its own")

var (
	isClashRule  = regexp.MustCompile(`(?i)^(domain|ip-cidr)[-\w]*\s*,`).MatchString
	clashNote    = regexp.MustCompile(`(;|//).*`)
	isOption     = regexp.MustCompile(`(?i)^(no-resolve|extended-matching|pre-matching|force-remote-dns|.*=.*|)$`).MatchString
	meansSource  = regexp.MustCompile(`(?i)^src$`).MatchString
	meansDirect  = regexp.MustCompile(`(?i)^direct$`).MatchString
	meansProxy   = regexp.MustCompile(`(?i)^prox(y|ies)$`).MatchString
	meansRefusal = regexp.MustCompile(`(?i)^reject`).MatchString
)

// settingsOf returns what follows a Clash rule's pattern: its policy, if it has one, and its options.
func settingsOf(rule string) (settings []string) {
	if !isClashRule(rule) {
		return nil
	}
	fields := strings.Split(clashNote.ReplaceAllString(rule, ""), ",")
	if expression, ok := expressionIn(rule); ok { // which may have commas
		fields = fields[min(strings.Count(expression, ","), len(fields)):]
	}
	for _, field := range fields[min(2, len(fields)):] {
		settings = append(settings, unquote(field))
	}
	return settings
}

// checkPolicy refuses a Clash rule that its author meant to fare otherwise than its list. Groups
// of servers can have any name, so in a direct list it takes only two policies that differ.
func (l *list) checkPolicy(rule string) error {
	settings := settingsOf(rule)
	if slices.ContainsFunc(settings, meansSource) {
		return errors.New("it is for the senders in that range, and a rule can only name destinations; remove it")
	}
	if settings = slices.DeleteFunc(settings, isOption); len(settings) == 0 {
		return nil
	}
	policy, earlier := settings[0], l.policy
	l.policy = policy
	passes := func(policy string) bool { return meansDirect(policy) || meansProxy(policy) }
	switch {
	case l.action == Direct && (meansProxy(policy) || meansRefusal(policy)):
		return errException
	case earlier == "" || strings.EqualFold(policy, earlier):
	case l.action == Direct, l.action == Block && passes(policy) != passes(earlier):
		return fmt.Errorf("its policy is %q, and an earlier rule's is %q; remove those that are exceptions to the list, and give their sites rules of their own", policy, earlier)
	}
	return nil
}

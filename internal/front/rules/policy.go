package rules

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

var errException = errors.New("it is an exception to the list; remove it, and give that site a rule of its own")

var (
	isClashRule  = regexp.MustCompile(`(?i)^(domain|ip-cidr)[-\w]*\s*,`).MatchString
	clashNote    = regexp.MustCompile(`(;|//).*`)
	isOption     = regexp.MustCompile(`(?i)^(no-resolve|extended-matching|pre-matching|force-remote-dns|src|.*=.*|)$`).MatchString
	meansDirect  = regexp.MustCompile(`(?i)^direct$`).MatchString
	meansProxy   = regexp.MustCompile(`(?i)^prox(y|ies)$`).MatchString
	meansRefusal = regexp.MustCompile(`(?i)^reject`).MatchString
)

// policyOf returns where a Clash rule itself sends its site, if it says.
func policyOf(rule string) string {
	if !isClashRule(rule) {
		return ""
	}
	fields := strings.Split(clashNote.ReplaceAllString(rule, ""), ",")
	if expression, ok := expressionIn(rule); ok { // which may have commas
		fields = fields[min(strings.Count(expression, ","), len(fields)):]
	}
	for _, field := range fields[min(2, len(fields)):] {
		if field = unquote(field); !isOption(field) {
			return field
		}
	}
	return ""
}

// checkPolicy refuses a Clash rule that its author meant to fare otherwise than its list. Groups
// of servers can have any name, so in a direct list it takes only two policies that differ.
func (l *list) checkPolicy(rule string) error {
	policy, earlier := policyOf(rule), l.policy
	if policy == "" {
		return nil
	}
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

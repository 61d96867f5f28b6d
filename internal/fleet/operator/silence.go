package operator

import (
	"errors"
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/sys/sockerr"
)

// errMayBeShutOut marks a silence or a refusal that the exit's firewall would explain as well as its death.
var errMayBeShutOut = errors.New("its firewall may not admit this computer's address")

// explain adds what the folder knows to the error of a call to an exit.
func explain(exit *authority.Node, err error) error {
	unheard := errors.Is(err, directory.ErrNoAnswer) || errors.Is(err, sockerr.ConnRefused)
	if !unheard {
		return err
	}
	if exit.Settings == nil { // a monitor and the accounts service do not have them
		return fmt.Errorf("%w; %w, if it has an operator-from", err, errMayBeShutOut)
	}
	admitted := firewall.Operators(exit.Settings)
	if admitted == nil {
		return err
	}
	return fmt.Errorf(`%w; %w, since its operator-from is %v. If your address has changed, run "larchway setup" again, or set %s to your own tunnel`,
		err, errMayBeShutOut, admitted, directory.ProxyVariable)
}

// healthOfUnanswering judges the i'th exit, which did not answer. One that may have shut us out
// counts as down only on the word of the exits that did answer.
func (o *Operator) healthOfUnanswering(i int, statuses []directory.Status, errs []error) string {
	if !errors.Is(errs[i], errMayBeShutOut) {
		return HealthDown
	}
	if slices.Contains(errs, nil) && !isSeen(o.exits[i], statuses) {
		return HealthDown
	}
	return HealthUnknown
}

// isSeen reports whether some exit has lately had an answer from this one.
func isSeen(exit *authority.Node, statuses []directory.Status) bool {
	return slices.ContainsFunc(statuses, func(s directory.Status) bool { return slices.Contains(s.Sees, exit.ID) })
}

// answered reports whether the rest of e is the exit's own word.
func (e ExitState) answered() bool { return e.Health != HealthDown && e.Health != HealthUnknown }

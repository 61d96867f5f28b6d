package testbed

import "os/exec"

// phoneRoute ends a phone's default route. Connections on it use CUBIC, whatever a program asks for.
const phoneRoute = " congctl lock cubic"

// ordinaryUser is the start of a command line that runs a program as the user nobody, with no privilege over the
// network or the scheduler. It keeps those over files, since the lab's folders and programs belong to root.
var ordinaryUser = []string{
	"--reuid=65534", "--regid=65534", "--clear-groups", "--pdeathsig=KILL",
	"--inh-caps=+dac_override,+fowner", "--ambient-caps=+dac_override,+fowner", "--",
}

// Command is exec.Command for a program that the host's user starts. On a phone that is an ordinary user.
func (h *Host) Command(program string, args ...string) *exec.Cmd {
	if !h.phone {
		return exec.Command(program, args...)
	}
	cmd := exec.Command("setpriv", ordinaryUser...)
	cmd.Args = append(append(cmd.Args, program), args...)
	return cmd
}

// defaultRoute returns the command of ip(8) that gives a subscriber's host its default route.
func (h *Host) defaultRoute(via string) string {
	route := "route add default " + via
	if h.phone {
		route += phoneRoute
	}
	return route
}

package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet/nodefile"
)

const hookTimeout = time.Minute

// findHook takes a relative path from the working folder, as the node's other paths
// are. A bare name that is not there may be that of a program on the PATH.
func findHook(name string) (string, error) {
	if _, err := os.Stat(name); err == nil && !filepath.IsAbs(name) {
		name = "./" + name
	}
	return exec.LookPath(name)
}

// runHook asks the operator's program for a new address, which must be the last
// word that it prints. The port stays as it is.
func runHook(ctx context.Context, node *nodefile.Node) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	var ranges []string
	var port uint16
	for _, d := range node.Delegations {
		if !d.Range.IsSingleIP() {
			ranges, port = append(ranges, d.Range.String()), d.Port
		}
	}
	hook, err := findHook(node.MoveHook)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("move-hook: %w", err)
	}
	cmd := exec.CommandContext(ctx, hook)
	cmd.WaitDelay = time.Second
	cmd.Env = append(os.Environ(),
		"LARCHWAY_RELAY="+node.Name, "LARCHWAY_OLD_IP="+node.Addr().Addr().String(), "LARCHWAY_WITHIN="+strings.Join(ranges, " "))
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return netip.AddrPort{}, fmt.Errorf("move-hook: %w: %.120s", cmp.Or(ctx.Err(), err), strings.TrimSpace(string(exit.Stderr)))
	} else if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return netip.AddrPort{}, fmt.Errorf("move-hook: %w", err)
	}
	words := append([]string{""}, strings.Fields(string(out))...)
	ip, err := netip.ParseAddr(words[len(words)-1])
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("move-hook: it must print an IP address last, not %.60q", words[len(words)-1])
	}
	return netip.AddrPortFrom(ip.Unmap(), port), nil
}

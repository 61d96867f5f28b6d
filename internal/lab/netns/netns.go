// Package netns makes Linux network namespaces and runs things in them.
//
// The namespaces have no names: each is held only by a descriptor of this
// process. So any number of programs can make them at once, and however this
// process ends, it leaves none behind. To look inside one by hand, give its
// Path to nsenter --net.
package netns

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// A Namespace is a network namespace. A nil one stands for the process's own.
type Namespace struct{ file *os.File }

// Path returns a name by which other programs can open the namespace.
func (n *Namespace) Path() string {
	if n == nil {
		return ""
	}
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd())
}

// IP runs lines of ip(8) commands in the namespace.
func (n *Namespace) IP(format string, args ...any) error {
	return n.feed(exec.Command("ip", "-batch", "-"), "iproute2", fmt.Sprintf(format, args...))
}

// NFT loads rules of nft(8) in the namespace.
func (n *Namespace) NFT(format string, args ...any) error {
	return n.feed(exec.Command("nft", "-f", "-"), "nftables", fmt.Sprintf(format, args...))
}

// feed gives a script to cmd, which comes with that package.
func (n *Namespace) feed(cmd *exec.Cmd, comesWith, script string) error {
	var out bytes.Buffer
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(script), &out, &out
	if err := n.Start(cmd); err != nil {
		return fmt.Errorf("%w (it comes with %s)", err, comesWith)
	}
	if cmd.Wait() != nil {
		return fmt.Errorf("%s: %s, in:\n%s", cmd.Args[0], bytes.TrimSpace(out.Bytes()), script)
	}
	return nil
}

// Sysctl sets kernel settings of the namespace, given as net/ipv4/ip_forward=1.
func (n *Namespace) Sysctl(settings ...string) error {
	return n.Do(func() error {
		for _, s := range settings {
			key, value, _ := strings.Cut(s, "=")
			if err := os.WriteFile("/proc/sys/"+key, []byte(value), 0); err != nil {
				return err
			}
		}
		return nil
	})
}

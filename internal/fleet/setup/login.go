// Package setup puts a network's nodes on a server, over one ssh login.
package setup

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/proxy"
)

// The server writes these lines among its other output.
const (
	asksPassword = "larchway-asks-password"
	endedWith    = "larchway-ended-with "
)

// staged ends the name of a file that is not yet in place. Each login has its own, and removes them when it ends.
const staged = ".staged-$$"

// rootShell is read by the user's own shell, which may be any, so all but a plain call is quoted.
const rootShell = `sh -c 'exec 2>&1; [ "$(id -u)" = 0 ] || set -- sudo -S -p "$(printf "` + asksPassword + `\n ")"; ` +
	`exec "$@" sh -c "echo; echo ` + endedWith + `0; connection=\"$SSH_CONNECTION\" LC_ALL=C PATH=/usr/sbin:/usr/bin:/sbin:/bin exec sh"'`

// A Target says how to log in.
type Target struct {
	Destination string // [USER@]HOST[:PORT]
	Identity    string // the file of a key, if ssh would not find it
	// Password is called each time that sudo asks for one, and is told if it has refused the last.
	Password func(again bool) ([]byte, error)
	// Messages gets what ssh itself says.
	Messages io.Writer
}

// args returns ssh's arguments up to the command.
func (t Target) args() ([]string, error) {
	text := strings.TrimPrefix(strings.TrimSpace(t.Destination), "ssh://")
	at := strings.LastIndex(text, "@") + 1
	user, host := text[:at], text[at:]
	var args []string
	if t.Identity != "" {
		args = []string{"-i", t.Identity}
	}
	if _, err := netip.ParseAddr(host); err != nil {
		u, err := url.Parse("//" + host)
		if err != nil || u.Host != host || u.Hostname() == "" {
			return nil, fmt.Errorf("%q is not a server to log in to, such as root@203.0.113.1 or ada@example.com:2222", t.Destination)
		}
		if host = u.Hostname(); u.Port() != "" {
			args = append(args, "-p", u.Port())
		}
	}
	return append(args, "--", user+host), nil
}

// Forward returns the command with which a user makes a port on the server's loopback their own.
func (t Target) Forward(addr netip.AddrPort) []string {
	args, _ := t.args() // it has logged in
	return slices.Concat([]string{"ssh", "-N", "-L", fmt.Sprintf("%d:%s", addr.Port(), addr)}, args)
}

// A login is a root shell on a server. It uses the system's ssh, so that the user's keys, known hosts
// and settings apply, and uses it once, so that each password is asked for once.
type login struct {
	ssh    *exec.Cmd
	input  io.WriteCloser
	output *bufio.Scanner
	// inside makes connections from the server, if its sshd allows that.
	inside proxy.ContextDialer
}

// reservePort returns a local address on which ssh can listen. It does so only once it has logged in, so until
// then a connection holds the port. That keeps the system from choosing it for another program, but stops no listener.
func reservePort() (addr string, release func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	defer listener.Close()
	addr = listener.Addr().String()
	caller, err := net.Dial("tcp", addr)
	if err != nil {
		return "", nil, err
	}
	holder, err := listener.Accept()
	if err != nil {
		caller.Close()
		return "", nil, err
	}
	return addr, func() { holder.Close(); caller.Close() }, nil
}

// planForwarding returns the options for an ssh that runs a command, and a dialer that makes connections from its server.
// The caller releases the port once ssh has logged in.
func planForwarding() (options []string, inside proxy.ContextDialer, release func(), _ error) {
	forwarder, release, err := reservePort()
	if err != nil {
		return nil, nil, nil, err
	}
	socks, err := proxy.SOCKS5("tcp", forwarder, nil, proxy.Direct)
	if err != nil {
		release()
		return nil, nil, nil, err
	}
	options = []string{"-T", "-D", forwarder, "-o", "LogLevel=error", "-o", "ConnectTimeout=20", "-o", "ServerAliveInterval=15", "-o", "RemoteCommand=none"}
	return options, socks.(proxy.ContextDialer), release, nil
}

func logIn(ctx context.Context, t Target, args []string) (*login, error) {
	own, inside, release, err := planForwarding()
	if err != nil {
		return nil, err
	}
	defer release()
	l := &login{ssh: exec.CommandContext(ctx, "ssh", slices.Concat(own, args, []string{rootShell})...), inside: inside}
	l.ssh.Stderr, l.ssh.WaitDelay = t.Messages, time.Second
	l.input, err = l.ssh.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := l.ssh.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := l.ssh.Start(); err != nil {
		return nil, err
	}
	l.output = bufio.NewScanner(output)
	if _, err := l.await(t.Password); err != nil {
		l.close()
		return nil, fmt.Errorf("could not log in and become root: %w", err)
	}
	fmt.Fprintf(l.input, "trap 'rm -f %[2]s%[1]s /etc/larchway/*%[1]s' EXIT; trap exit HUP PIPE\n", staged, programPath)
	return l, nil
}

func (l *login) close() {
	l.input.Close()
	_ = l.ssh.Process.Kill() // it would wait for idle forwarded connections
	_ = l.ssh.Wait()
}

// await returns what the server says until its command ends. If that fails, those words are the error.
func (l *login) await(password func(again bool) ([]byte, error)) (string, error) {
	var said strings.Builder
	var asked bool
	for l.output.Scan() {
		line := l.output.Text()
		switch status, ended := strings.CutPrefix(line, endedWith); {
		case ended && status == "0":
			return strings.TrimSpace(said.String()), nil
		case ended:
			return "", fmt.Errorf("the server says %q", strings.TrimSpace(said.String()))
		case password != nil && strings.HasSuffix(line, asksPassword):
			text, err := password(asked)
			if err != nil {
				return "", err
			}
			asked = true
			said.Reset()
			_, _ = l.input.Write(append(text, '\n')) // if ssh has ended, so will its output
		default:
			fmt.Fprintln(&said, line)
		}
	}
	if last := strings.TrimSpace(said.String()); last != "" {
		return "", fmt.Errorf("ssh ended after the server said %q", last)
	}
	return "", errors.New("ssh ended")
}

// run returns the output of a shell script, which stops at the first command that fails.
func (l *login) run(script string) (string, error) {
	fmt.Fprintf(l.input, "(set -e\n%s\n) </dev/null; printf '\\n%s%%d\\n' $?\n", script, endedWith)
	return l.await(nil)
}

// put replaces a file on the server whole, or not at all. The path is not quoted.
func (l *login) put(path, mode string, content []byte) error {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(content) // a buffer takes everything
	w.Close()
	// The shell says when it has stopped reading. All of the content is taken even
	// if the disk is full, since the shell would otherwise read the rest as commands.
	fmt.Fprintf(l.input, `echo %[1]s0; head -c %[2]d | (umask 077; part=%[3]s.part-$$; gzip -d >$part && chmod %[4]s $part && sync $part && mv $part %[3]s; `+
		`s=$?; cat >/dev/null; rm -f $part; exit $s); echo %[1]s$?`+"\n", endedWith, packed.Len(), path, mode)
	_, err := l.await(nil)
	if err == nil {
		_, _ = packed.WriteTo(l.input)
		_, err = l.await(nil)
	}
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	return nil
}

package setup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"debug/buildinfo"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime/debug"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/packaging"
)

const programPath, unitFolder = "/usr/bin/larchway", "/usr/lib/systemd/system/"

// processors has Go's word for each of uname's.
var processors = map[string]string{"x86_64": "amd64", "aarch64": "arm64", "armv7l": "arm", "armv8l": "arm", "i686": "386", "riscv64": "riscv64"}

// HasProgram reports whether some release is installed.
func (s *Server) HasProgram() bool { return s.facts["program"] != nil }

// ReadProgram returns the file at name, if it is a build of Larchway that the server can run.
func (s *Server) ReadProgram(name string) ([]byte, error) {
	processor := s.facts.at("processor", 0)
	arch := processors[processor]
	if arch == "" {
		return nil, fmt.Errorf("the server's processor, %q, is not supported", processor)
	}
	program, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	info, err := buildinfo.Read(bytes.NewReader(program))
	if err != nil || path.Base(info.Path) != "larchway" ||
		!slices.Contains(info.Settings, debug.BuildSetting{Key: "GOOS", Value: "linux"}) || !slices.Contains(info.Settings, debug.BuildSetting{Key: "GOARCH", Value: arch}) {
		return nil, fmt.Errorf("the server needs Larchway for linux-%s, which %s is not. Give --program the file from that archive, "+
			"or build it: CGO_ENABLED=0 GOOS=linux GOARCH=%[1]s go build -o larchway-%[1]s ./cmd/larchway", arch, name)
	}
	return program, nil
}

// installUnits writes the units that the server lacks, and the others too if replace is set.
func (s *Server) installUnits(replace bool) error {
	if _, err := s.run("mkdir -p " + unitFolder); err != nil {
		return err
	}
	units, _ := fs.Glob(packaging.Units, "systemd/*")
	for _, name := range units {
		if !replace && s.facts.has("unit", path.Base(name)) {
			continue
		}
		unit, _ := packaging.Units.ReadFile(name)
		if err := s.put(unitFolder+path.Base(name), "644", unit); err != nil {
			return err
		}
	}
	return nil
}

// Install puts the program and its units on the server. Nodes that run go on with the old program until Reload.
// With no program, it only puts back missing units.
func (s *Server) Install(program []byte) error {
	if err := s.installUnits(program != nil); err != nil {
		return err
	}
	if program == nil || s.facts.has("program", fmt.Sprintf("%x", sha256.Sum256(program))) {
		return nil
	}
	if err := s.put(programPath+staged, "755", program); err != nil {
		return err
	}
	if _, err := s.run(fmt.Sprintf("%[1]s --version; mv %[1]s %[2]s", programPath+staged, programPath)); err != nil {
		return fmt.Errorf("the program does not run there, so give --program one that was built with CGO_ENABLED=0: %w", err)
	}
	return nil
}

// addressUnit lets nodes behind a NAT call each other at their public address,
// though the NAT or the provider's firewall would not send that back.
const addressUnit = `[Unit]
Description=Larchway: keep traffic for this machine's public address on the machine
Before=network-online.target

[Service]
Type=oneshot
RemainAfterExit=yes
ExecStart=ip address replace %[1]s dev lo
ExecStop=ip address delete %[1]s/%[2]d dev lo

[Install]
WantedBy=multi-user.target
`

func (s *Server) keepAddress() error {
	if err := s.put("/etc/systemd/system/larchway-address.service", "644", fmt.Appendf(nil, addressUnit, s.Addr, s.Addr.BitLen())); err != nil {
		return err
	}
	_, err := s.run(alone + "systemctl daemon-reload; systemctl enable larchway-address; systemctl restart larchway-address")
	return err
}

// alone begins a script that two runs must take turns at. The lock is not held between
// scripts, since the server may keep the login of a lost connection for hours.
const alone = "exec 9</etc/larchway; flock 9\n"

// Start brings the nodes' files up to date, and starts those that do not run.
// It returns the names of those that keep their files, since the server's program is too old for new ones.
func (s *Server) Start(nodes []Node) (kept []string, err error) {
	_, err = s.run("mkdir -p -m 700 /etc/larchway")
	if err == nil && !s.facts.has("address", s.Addr.String()) {
		err = s.keepAddress()
	}
	if err != nil {
		return nil, err
	}
	for _, n := range nodes {
		file := "/etc/larchway/" + n.Name + ".toml.new"
		if err := s.put(file+staged, "600", n.file); err != nil {
			return kept, err
		}
		place := fmt.Sprintf("mv %s %s\n", file+staged, file)
		if fault := s.tryFile(n, file+staged); fault != nil && !s.facts.has("node", n.Name) {
			return kept, fmt.Errorf("the server's program cannot read the file of %s, so run this with --upgrade: %w", n.Name, fault)
		} else if fault != nil {
			kept, place = append(kept, n.Name), fmt.Sprintf("rm -f %s %s\n", file+staged, file)
		}
		if _, err := s.run(alone + place + n.script); err != nil {
			return kept, err
		}
	}
	return kept, nil
}

// tryFileScript has the installed program read a copy of a node's file that ends with a key which no
// release knows. So the node never starts, and the program names that key only if it knows all the others.
const tryFileScript = `umask 077; trial=$(mktemp -d); trap 'rm -rf "$trial"' EXIT
{ cat "$file"; echo zz-end-of-trial = 1; } >"$trial/node.toml"
said=$(/usr/bin/larchway "$role" --config "$trial/node.toml" --state "$trial/state" 2>&1) || true
case $said in *zz-end-of-trial*) ;; *'unknown key'* | *'reads version'*) echo "$said" | sed 's/.*node.toml[:0-9 ]*//; s/;.*//'; exit 1 ;; esac
`

// tryFile returns why the installed program would refuse a node's file, which is at path on the server.
func (s *Server) tryFile(n Node, path string) error {
	_, err := s.run(fmt.Sprintf("file=%s role=%s\n", path, n.Role) + tryFileScript)
	return err
}

// Reload has the nodes change to the installed program, one at a time, which breaks no stream.
// The TCP helper can only restart, so clients replace the carriers that it had taken.
func (s *Server) Reload(ctx context.Context, nodes []Node) error {
	for _, n := range nodes {
		if err := s.reload(ctx, n); err != nil {
			return fmt.Errorf("%s goes on with the old program, and the changelog may ask for a restart: %w", n.Name, err)
		}
	}
	_, err := s.run("systemctl try-restart larchway-tcp-helper")
	return err
}

// SettleTime lets a node finish a move or a reload before it is given another.
const SettleTime = 3 * directory.NewsTime

// reload gives a relay time to hear of the record that its new file has, since it refuses until then.
func (s *Server) reload(ctx context.Context, n Node) error {
	for start := time.Now(); ; {
		_, err := s.run(alone + "systemctl reload " + n.unit())
		if err == nil || n.Role != fleet.RoleRelay || time.Since(start) > SettleTime || !ctxtime.Sleep(ctx, directory.AnnounceInterval) {
			return err
		}
	}
}

// Restart has a node start afresh from its file.
func (s *Server) Restart(n Node) error {
	_, err := s.run(alone + "systemctl restart " + n.unit())
	return err
}

// LastWords returns the end of a node's log.
func (s *Server) LastWords(n Node) string { return s.lastWords(n.unit()) }

func (s *Server) lastWords(unit string) string {
	text, _ := s.run("journalctl --quiet --no-pager --output cat --lines 5 --unit " + unit)
	return text
}

func (n Node) unit() string { return fmt.Sprintf("larchway-%s@%s", n.Role, n.Name) }

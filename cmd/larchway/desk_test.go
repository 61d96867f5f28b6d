package main

import (
	"context"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/gossip"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/lab/lease"
)

var operatorCommands = map[string]func() *cobra.Command{
	"node add": nodeAddCommand, "node set": nodeSetCommand, "node bulk": nodeBulkCommand, "node list": nodeListCommand,
	"node drain": nodeDrainCommand, "node retire": nodeRetireCommand, "node users": nodeUsersCommand,
	"user add": userAddCommand, "user bulk": userBulkCommand, "user set": userSetCommand, "user revoke": userRevokeCommand,
	"user list": userListCommand, "user invite": userInviteCommand, "user reinvite": userReinviteCommand, "user usage": userUsageCommand, "user reset": userResetCommand,
	"fleet sync": fleetSyncCommand, "fleet status": fleetStatusCommand, "fleet monitor": fleetMonitorCommand, "fleet domestic": fleetDomesticCommand, "fleet dns-zone": fleetDNSZoneCommand,
	"mirror add": mirrorAddCommand, "mirror remove": mirrorRemoveCommand, "fleet deny": fleetDenyCommand, "admin add": adminAddCommand,
	"user replace-link": userReplaceLinkCommand, "key add": keyAddCommand, "key revoke": keyRevokeCommand, "key list": keyListCommand,
}

// A desk is where an operator types commands on the folder "net". In a command, ~ stands
// for the first three bytes of addresses on loopback that the test has to itself.
type desk struct {
	*testing.T
	prefix string
	said   string          // by the last command, on standard error
	ctx    context.Context // of the commands
}

func newDesk(t *testing.T) *desk {
	t.Chdir(t.TempDir())
	testkit.Check(t, testkit.Must(authority.Init("net")).Close())
	d := &desk{T: t, prefix: lease.For(t).Prefix(), ctx: context.Background()}
	probe, err := net.Listen("tcp", d.prefix+"1:0")
	if err != nil {
		t.Skipf("this system has only one loopback address: %v", err)
	}
	probe.Close()
	return d
}

// newLiveDesk has the exit e1, whose directory runs, and the relay r1.
func newLiveDesk(t *testing.T) (*desk, *gossip.Member) {
	d := newDesk(t)
	d.run("node add --role exit --name e1 --addr ~1:17000 --start-alone")
	exit := d.startExit("e1")
	d.run("node add --role relay --name r1 --addr ~11:17443 --spare ~12:17443")
	return d, exit
}

func (d *desk) startExit(name string) *gossip.Member { return d.startExitFrom(d.file(name + ".toml")) }

func (d *desk) startExitFrom(node *nodefile.Node) *gossip.Member {
	return d.startLoadedExit(node, d.TempDir(), noLoad)
}

func (d *desk) startExitIn(dir, name string) *gossip.Member {
	return d.startLoadedExit(d.file(name+".toml"), dir, noLoad)
}

func noLoad() directory.Load { return directory.Load{} }

func (d *desk) startLoadedExit(node *nodefile.Node, dir string, load func() directory.Load) *gossip.Member {
	m := testkit.Must(gossip.Start(gossip.Config{
		Node: node, StateDir: dir, Log: slog.New(slog.DiscardHandler),
		Load: load,
	}))
	d.Cleanup(func() { m.Close() })
	return m
}

// announce has a relay report to the exits until the test ends, and returns once one has heard it.
func (d *desk) announce(relay *nodefile.Node, load directory.Load) *directory.Watcher {
	w := testkit.Must(directory.Watch(directory.WatchConfig{
		Node: relay, StateDir: d.TempDir(), Log: slog.New(slog.DiscardHandler),
		Load: func() directory.Load { return load }, OnExits: func([]fleet.Exit) {},
	}))
	d.Cleanup(func() { w.Close() })
	testkit.Receive(d, w.Heard())
	return w
}

func (d *desk) execute(line string, out, said io.Writer) error {
	words := strings.Fields(strings.ReplaceAll(line, "~", d.prefix))
	cmd := operatorCommands[words[0]+" "+words[1]]()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(out)
	cmd.SetErr(said)
	cmd.SetArgs(append([]string{"net"}, words[2:]...))
	return cmd.ExecuteContext(d.ctx)
}

func (d *desk) try(line string) (string, error) {
	var out, said strings.Builder
	err := d.execute(line, &out, &said)
	d.said = said.String()
	return out.String(), err
}

func (d *desk) run(line string) string {
	d.Helper()
	out, err := d.try(line)
	if err != nil {
		d.Fatalf("%s: %v\n%s", line, err, d.said)
	}
	return out
}

func (d *desk) refuses(line, why string) {
	d.Helper()
	if _, err := d.try(line); err == nil || !strings.Contains(err.Error(), why) {
		d.Errorf("%s: got %v, want an error with %q", line, err, why)
	}
}

func (d *desk) contains(what, text, want string) {
	d.Helper()
	if want = strings.ReplaceAll(want, "~", d.prefix); !strings.Contains(text, want) {
		d.Errorf("%s lacks %q:\n%s", what, want, text)
	}
}

func (d *desk) file(path string) *nodefile.Node {
	return testkit.Must(nodefile.Load(path, nodefile.AnyRole))
}

func (d *desk) invite(line string) *fleet.Invite { return testkit.Must(fleet.ParseInvite(d.run(line))) }

func (d *desk) read(path string) string { return string(testkit.Must(os.ReadFile(path))) }

func (d *desk) write(path, text string) {
	testkit.Check(d, os.WriteFile(path, []byte(strings.ReplaceAll(text, "~", d.prefix)), 0o700))
}

func (d *desk) edit(path, from, to string) {
	d.Helper()
	d.contains(path, d.read(path), from)
	d.write(path, strings.Replace(d.read(path), from, to, 1))
}

// backup returns what loses the folder and puts this copy in its place.
func (d *desk) backup() (restore func()) {
	saved := d.TempDir()
	testkit.Check(d, os.CopyFS(saved, os.DirFS("net")))
	return func() {
		testkit.Check(d, os.RemoveAll("net"))
		testkit.Check(d, os.CopyFS("net", os.DirFS(saved)))
	}
}

// forget runs commands, and then restores the folder as it was before them.
func (d *desk) forget(lines ...string) {
	d.Helper()
	restore := d.backup()
	for _, line := range lines {
		d.run(line)
	}
	restore()
}

// introduce gives an exit what the node with this file brings when it starts.
func (d *desk) introduce(exit *gossip.Member, path string) {
	node := d.file(path)
	exit.Add(ledger.Marshal(ledger.ClaimOf(node.Record, node.Key)))
}

// forgetUntold is forget for commands that no exit is told of. The exit learns only what the node with this file then brings.
func (d *desk) forgetUntold(exit *gossip.Member, path string, lines ...string) {
	d.Helper()
	restore := d.backup()
	for _, line := range lines {
		d.run(line + " --offline")
	}
	d.introduce(exit, path)
	restore()
}

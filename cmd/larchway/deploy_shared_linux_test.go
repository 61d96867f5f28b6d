package main

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
)

func (d *desk) stopped(host string) bool {
	return strings.Contains(d.read(d.onServer(host, "calls")), "disable")
}

func TestAnExitsRulesSpareItsMachinesOtherAddresses(t *testing.T) {
	d := newDeployedDesk(t)
	served, rules := d.onServer("1", "etc/larchway/e1.toml"), d.onServer("1", "etc/larchway/e1.nft")
	for _, protocol := range []string{"tcp", "udp"} {
		d.contains("the rules", d.read(rules), "\tip daddr ~1 "+protocol+" dport 17000 drop\n")
	}
	d.write(d.onServer("1", "addresses"), "10.0.0.1\n2001:db8::1\n0.0.0.0\n::\n")
	d.write("bin/systemctl", "#!/bin/sh\n[ \"$1\" != is-active ]\n") // so each deployment starts it
	unedited := d.read(served)
	for listen, want := range map[string]string{
		`"10.0.0.1:17000"`: "ip daddr 10.0.0.1 ", `'[2001:db8::1]:17000' # edited`: "ip6 daddr 2001:db8::1 ",
		`"0.0.0.0:17000"`: "", `"[::]:17000"`: "", `"10.9.9.9:17000"`: "",
	} {
		d.write(served, strings.Replace(unedited, `listen = ""`, "listen = "+listen, 1))
		d.deploy(true, "e1")
		d.contains("the rules for "+listen, d.read(rules), "\t"+want+"udp dport 17000 drop\n")
	}
}

func TestAFileThatWasEditedOnItsServerLearnsOfNewExits(t *testing.T) {
	d := newDeployedDesk(t)
	served := d.onServer("11", "etc/larchway/r1.toml")
	d.edit(served, "max-carriers = 20000", "")
	d.write(served, d.read(served)+"max-carriers = 7 # a \\n small machine")
	for i, line := range []string{"e3 exit ~3:17000", "e4 exit ~4:17000"} {
		d.write("list", line)
		d.run(bulk)
		d.deploy(true)
		equal(t, "its exits and its edit", []int{len(d.file(served).Exits), d.file(served).MaxCarriers}, []int{3 + i, 7})
	}
	d.contains("the file", d.read(served), "# a \\n small machine\n")
	equal(t, "who else may read it", testkit.Must(os.Stat(served)).Mode().Perm()&0o077, 0)
	d.run("node set --name r1 --offline --out " + served)
	equal(t, "its edit after node set", d.file(served).MaxCarriers, 7)
}

func TestAnEditInTheKitCanBeUndoneThere(t *testing.T) {
	d := newDeployedDesk(t)
	served := d.onServer("2", "etc/larchway/e2.toml")
	d.edit("servers/e2.toml", "allow-smtp = false", "allow-smtp = true")
	d.deploy(true)
	equal(t, "the setting", d.file(served).AllowSMTP, true)
	d.edit("servers/e2.toml", "allow-smtp = true", "allow-smtp = false")
	d.run(bulk)
	d.deploy(true)
	equal(t, "the setting, once undone", d.file(served).AllowSMTP, false)
}

func TestAnEditInTheKitCanBeChangedThere(t *testing.T) {
	d := newDeployedDesk(t)
	served := d.onServer("2", "etc/larchway/e2.toml")
	d.edit("servers/e2.toml", "max-sessions = 0", "max-sessions = 7")
	d.deploy(true)
	for _, edit := range [][2]string{{"7", "8"}, {"8", "9"}} {
		d.edit("servers/e2.toml", "max-sessions = "+edit[0], "max-sessions = "+edit[1])
		d.run(bulk)
	}
	deployed := d.read(served)
	d.edit(served, "allow-smtp = false", "allow-smtp = true")
	d.deploy(false)
	d.write(served, deployed)
	d.deploy(true)
	equal(t, "the setting", d.file(served).MaxSessions, 9)
}

// To the server, this is the same as an edit that was made in the copy and lost with it.
func TestAnEditCanBeUndoneInAKitThatKeepsNoNote(t *testing.T) {
	testkit.KnownIssue(t, "an edit that was deployed from a kit that is read-only, or a copy, stays on the server when it is undone in the kit")
	d := newDeployedDesk(t)
	note := d.read("servers/e2.sent")
	d.edit("servers/e2.toml", "allow-smtp = false", "allow-smtp = true")
	d.deploy(true)
	d.write("servers/e2.sent", note)
	d.edit("servers/e2.toml", "allow-smtp = true", "allow-smtp = false")
	d.deploy(true)
	equal(t, "the setting, once undone", d.file(d.onServer("2", "etc/larchway/e2.toml")).AllowSMTP, false)
}

func TestAnEditThatWasDeployedOutlivesTheKit(t *testing.T) {
	for _, lost := range []string{"servers", "servers/e2.toml"} {
		t.Run(lost, func(t *testing.T) {
			d := newDeployedDesk(t)
			d.edit("servers/e2.toml", "allow-smtp = false", "allow-smtp = true")
			d.deploy(true)
			testkit.Check(t, os.RemoveAll(lost))
			d.run(bulk)
			d.deploy(true)
			equal(t, "the setting", d.file(d.onServer("2", "etc/larchway/e2.toml")).AllowSMTP, true)
		})
	}
}

func TestOnlyTheKitsLatestEditIsItsToUndo(t *testing.T) {
	const on, off = "allow-smtp = true", "allow-smtp = false"
	d := newDeployedDesk(t)
	served := d.onServer("2", "etc/larchway/e2.toml")
	d.edit("servers/e2.toml", off, on)
	d.deploy(true)
	d.edit("servers/e2.toml", on, off)
	d.deploy(true)
	d.edit(served, off, on)
	d.deploy(true)
	equal(t, "the same edit, made on the server", d.file(served).AllowSMTP, true)

	d.edit("servers/e1.toml", off, on)
	d.deploy(true)
	testkit.Check(t, os.Remove("servers/e1.toml"))
	d.run("node set --name e1 --offline --out servers/e1.toml")
	d.deploy(false)
	equal(t, "an edit that node set never saw", d.file(d.onServer("1", "etc/larchway/e1.toml")).AllowSMTP, true)
}

func TestAnExitsRulesFollowItToAnotherAddressOfItsMachine(t *testing.T) {
	d := newDeployedDesk(t)
	served, first := d.onServer("1", "etc/larchway/e1.toml"), d.rulesAtStart("1", "e1")
	d.contains("the rules that the unit loads", first, "\tip daddr ~1 udp dport 17000 drop\n")
	d.write(d.onServer("1", "addresses"), "~9\n2001:db8::1\n")
	d.run("node set --name e1 --addr ~9:17000 --offline --out " + served)
	moved := d.read(served)
	for _, step := range [][2]string{{"", "ip daddr " + d.prefix + "9 "}, {"[2001:db8::1]:17000", "ip6 daddr 2001:db8::1 "}, {"0.0.0.0:17000", ""}} {
		d.write(served, strings.Replace(moved, `listen = ""`, `listen = "`+step[0]+`"`, 1))
		equal(t, "the rules with listen "+step[0], d.rulesAtStart("1", "e1"), strings.ReplaceAll(first, "ip daddr "+d.prefix+"1 ", step[1]))
	}
}

func TestAnExitsRulesHaveThePortThatWasEditedOnItsServer(t *testing.T) {
	d := newDeployedDesk(t)
	d.run(bulk + " --operator-from 192.0.2.0/24")
	d.deploy(true)
	served, first := d.onServer("1", "etc/larchway/e1.toml"), d.rulesAtStart("1", "e1")
	d.contains("the rules", first, "tcp dport 17002 drop")
	want := strings.NewReplacer("17000", "17002", "17002", "17004").Replace(first)
	d.edit(served, `listen = ""`, `listen = "~1:17002"`)
	d.deploy(true)
	equal(t, "the rules of the exit that still runs", d.read(d.onServer("1", "etc/larchway/e1.nft")), first)
	for range 2 {
		equal(t, "the rules at a start", d.rulesAtStart("1", "e1"), want)
	}
	d.deploy(true)
	equal(t, "the rules after deploy.sh", d.read(d.onServer("1", "etc/larchway/e1.nft")), want)
	d.write(served, strings.ReplaceAll(d.read("servers/e1.toml"), "\n", "\r\n"))
	equal(t, "the rules for a file with CRLF", d.rulesAtStart("1", "e1"), first)
}

func TestARunningExitsRulesKeepTheAddressOfItsLastStart(t *testing.T) {
	d := newDeployedDesk(t)
	d.write(d.onServer("1", "addresses"), "~9\n2001:db8::1\n")
	served := d.onServer("1", "etc/larchway/e1.toml")
	unedited, running := d.read(served), d.rulesAtStart("1", "e1")
	for _, step := range [][2]string{{"~9", "ip daddr ~9 "}, {"[2001:db8::1]", "ip6 daddr 2001:db8::1 "}, {"0.0.0.0", ""}, {"~1", "ip daddr ~1 "}} {
		d.write(served, strings.Replace(unedited, `listen = ""`, `listen = "`+step[0]+`:17000"`, 1))
		d.deploy(true, "e1")
		equal(t, "the rules before a restart on "+step[0], d.read(d.onServer("1", "etc/larchway/e1.nft")), running)
		running = d.rulesAtStart("1", "e1")
		d.contains("the rules after it", running, "\t"+step[1]+"udp dport 17000 drop\n")
	}
}

func TestTheRulesHaveTheEditsThatTheKitHasJustTakenIn(t *testing.T) {
	d := newDeployedDesk(t)
	d.edit("servers/e1.toml", `listen = ""`, `listen = "~1:17100"`)
	d.edit("servers/r1.toml", `listen = ""`, `listen = "192.0.2.9:17443"`)
	d.run(bulk)
	d.contains("the exit's rules", d.read("servers/e1.nft"), "udp dport 17100 drop")
	d.contains("the exit's rules", d.read("servers/e1.nft"), "192.0.2.9/32")
}

func TestAnOlderKitUndoesNoLaterRules(t *testing.T) {
	testkit.KnownIssue(t, "the script of an older kit puts back rules that drop later nodes, and files that lack later exits")
	d := newDeployedDesk(t)
	testkit.Check(t, os.CopyFS("older", os.DirFS("servers")))
	d.write("list", firstNodes+"r2 relay 192.0.2.9:17443\n")
	d.run(bulk)
	d.deploy(true)
	t.Log(exec.Command("sh", "older/deploy.sh", os.DevNull).Run())
	d.contains("the exit's rules", d.read(d.onServer("1", "etc/larchway/e1.nft")), "192.0.2.9/32")
}

// rulesAtStart does what systemd does before it starts an exit, and returns the rules that are loaded.
func (d *desk) rulesAtStart(host, name string) string {
	d.Helper()
	calls, rules := d.onServer(host, "calls"), d.onServer(host, "etc/larchway/"+name+".nft")
	d.write(calls, "")
	for line := range strings.Lines(d.read(d.onServer(host, "etc/systemd/system/larchway-exit@"+name+".service.d/firewall.conf"))) {
		if command, found := strings.CutPrefix(line, "ExecStartPre="); found {
			command = strings.TrimPrefix(strings.TrimLeft(command, "-+"), "/usr/sbin/")
			if out, err := exec.Command("ssh", "root@"+d.prefix+host, command).CombinedOutput(); err != nil {
				d.Fatalf("%s: %v\n%s", command, err, out)
			}
		}
	}
	d.contains("the calls", d.read(calls), rules+"\n")
	return d.read(rules)
}

func TestASecondNetworkStopsNoNodeThatOnlyHasTheSameName(t *testing.T) {
	d := newDeployedDesk(t)
	served := d.onServer("2", "etc/larchway/e2.toml")
	stamped := d.read(served)
	unstamped, _, _ := strings.Cut(stamped, "# written for")
	testkit.Check(t, errors.Join(os.RemoveAll("net"), os.RemoveAll("servers")))
	testkit.Check(t, testkit.Must(authority.Init("net")).Close())
	d.write("list", "x1 exit ~3:17100\ne2 exit ~2:17100\n")
	d.run(bulk)
	for _, first := range []string{stamped, unstamped} {
		d.write(served, first)
		d.deploy(false, "e2")
		equal(t, "stopped, and its file kept", []bool{d.stopped("2"), d.read(served) == first}, []bool{false, true})
	}
}

func TestARelayThatHasMovedMakesWayOnItsOldMachine(t *testing.T) {
	d := newDeployedDesk(t)
	d.run("node set --name r1 --addr ~12:17443 --offline")
	d.write("list", firstNodes+"r2 relay ~11:17443\nr3 relay ~11:18443\n")
	d.run(bulk)
	d.deploy(true, "r3")
	equal(t, "stopped for a node on another port", d.stopped("11"), false)

	d.write(d.onServer("11", "addresses"), "~12\n")
	d.deploy(true, "r2")
	equal(t, "stopped though its new address is on that machine", d.stopped("11"), false)

	d.write(d.onServer("11", "addresses"), "")
	d.deploy(true)
	d.contains("the calls", d.read(d.onServer("11", "calls")), "disable --now larchway-relay@r1\n")
	equal(t, "stopped on its new machine", d.stopped("12"), false)
}

func TestAnEditInTheKitIsNotHeldBackInSilenceAfterARestore(t *testing.T) {
	d := newDeployedDesk(t)
	served, restore := d.onServer("2", "etc/larchway/e2.toml"), d.backup()
	d.run("node set --name e2 --allow-smtp --offline --out servers/e2.toml")
	d.deploy(true)
	restore()
	d.edit(served, "max-sessions = 0", "max-sessions = 9")
	d.edit("servers/e2.toml", "allow-smtp = true", "allow-smtp = false")
	for range 2 {
		d.run(bulk)
		d.deploy(false)
	}
	d.run("node set --name e2 --offline --allow-smtp=false --out " + served)
	d.run(bulk)
	d.deploy(true)
	equal(t, "both edits", []any{d.file(served).AllowSMTP, d.file(served).MaxSessions}, []any{false, 9})
}

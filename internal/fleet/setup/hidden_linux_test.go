package setup_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// showsCertificate reports whether a port does to a caller that knows how exits are named, and has no key.
func (w *world) showsCertificate(from, to string) (shown bool) {
	const mostNodes = 9
	for id := 1; id <= mostNodes; id++ {
		config := &tls.Config{ServerName: fmt.Sprintf("exit-%d.larchway.invalid", id), InsecureSkipVerify: true}
		config.VerifyConnection = func(tls.ConnectionState) error {
			shown = true
			return nil
		}
		var conn net.Conn
		err := w.desk.Do(func() (err error) {
			conn, err = (&net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", to)
			return err
		})
		if err != nil {
			return shown
		}
		_ = tls.Client(conn, config).HandshakeContext(w.Context())
		conn.Close()
	}
	return shown
}

// Its control port is open to all for a moment, so that exits which were added meanwhile can call.
func TestAServerThatWasDownShowsAStrangerNoCertificate(t *testing.T) {
	const stranger = "11.22.2.1"
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("ada@" + second)
	control := w.controlPort(second)
	w.replaceFirst("relay@r2", "exit@e3", "exit@e4")
	testkit.Eventually(t, "the port opens", func() bool { return w.reaches(stranger, control) })
	const longestOpen = 20 * time.Second // twice what the manual says
	for opened := time.Now(); w.reaches(stranger, control); time.Sleep(time.Second / 4) {
		if w.showsCertificate(stranger, control) {
			t.Fatal("a stranger was shown the certificate")
		}
		if time.Since(opened) > longestOpen {
			t.Fatal("the port stays open to a stranger")
		}
	}
	testkit.Eventually(t, "it calls the third server", w.callsThird)
	if !w.showsCertificate(site, control) {
		t.Error("a program of release 0.4, at the operator's address, is shown none")
	}
}

// The port stays open to that address, so that the retired exit can hear of its retirement.
func TestTheNextOwnerOfARetiredExitsAddressIsShownNoCertificate(t *testing.T) {
	const former = "11.22.1.1"
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	control, folder := w.controlPort(first), filepath.Join(w.folder, "larchway-net")
	w.must(bedtest.Binary(t), "node", "add", folder, "--role", "exit", "--name", "old", "--addr", former+":17000", "--out", filepath.Join(w.folder, "old.toml"))
	testkit.Eventually(t, "an exit of release 0.4 could call from there", func() bool { return w.showsCertificate(former, control) })
	w.must(bedtest.Binary(t), "node", "retire", folder, "--name", "old")
	testkit.Eventually(t, "the address is a stranger's", func() bool { return !w.showsCertificate(former, control) })
	if !w.reaches(former, control) {
		t.Error("the retired exit could not call")
	}
	w.must(bedtest.Binary(t), "node", "retire", folder, "--name", "old", "--seized")
	testkit.Eventually(t, "the port closes to that address", func() bool { return !w.reaches(former, control) })
}

package directory

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

type watchedConn struct {
	net.Conn
	reader io.Reader
}

func (c watchedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

// callWatched calls exit 1 at a server with a configuration. It returns what each connection has sent.
func callWatched(t *testing.T, caller *fleet.Identity, config *tls.Config) (sent [][]byte, _ error) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	served := make(chan struct{})
	go func() {
		defer close(served)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			var seen bytes.Buffer
			_ = tls.Server(watchedConn{conn, io.TeeReader(conn, &seen)}, config).Handshake() // the caller reports it
			sent = append(sent, seen.Bytes())
			conn.Close()
		}
	}()
	conn, err := dialAsOperator(caller, 1)(t.Context(), "tcp", listener.Addr().String())
	if err == nil {
		conn.Close()
	}
	listener.Close()
	<-served
	return sent, err
}

func memberOf(network byte, role fleet.Role, id fleet.NodeID) *fleet.Identity {
	return testkit.Must(testkit.Must(fleet.NewSigner([32]byte{network}).Issue(role, id, [32]byte{1})).Identity(role))
}

func TestAWatcherReadsNoNameInAnOperatorsCall(t *testing.T) {
	for _, role := range []fleet.Role{fleet.RoleOperator, fleet.RoleMonitor, fleet.RoleService} {
		sent, err := callWatched(t, memberOf(1, role, 0), memberOf(1, fleet.RoleExit, 1).ServerTLS(role))
		if err != nil || len(sent) != 1 || bytes.Contains(sent[0], []byte("larchway")) {
			t.Errorf("%s: %v, after sending %q", role, err, sent)
		}
	}
}

func TestAnOperatorStillCallsAnExitThatNeedsTheName(t *testing.T) {
	config := memberOf(1, fleet.RoleExit, 1).ServerTLS(fleet.RoleOperator)
	certificate := config.GetCertificate
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if hello.ServerName == "" {
			return nil, errors.New("release 0.5 knows no such hello")
		}
		return certificate(hello)
	}
	if sent, err := callWatched(t, memberOf(1, fleet.RoleOperator, 0), config); err != nil || len(sent) != 2 {
		t.Errorf("%v, after %d connections", err, len(sent))
	}
}

func TestANamelessCallAcceptsOnlyItsOwnExit(t *testing.T) {
	for what, impostor := range map[string]*fleet.Identity{
		"another exit":           memberOf(1, fleet.RoleExit, 2),
		"a relay":                memberOf(1, fleet.RoleRelay, 1),
		"another network's exit": memberOf(2, fleet.RoleExit, 1),
	} {
		config := &tls.Config{Certificates: impostor.ClientTLS(1).Certificates}
		if sent, err := callWatched(t, memberOf(1, fleet.RoleOperator, 0), config); err == nil || len(sent) != 1 {
			t.Errorf("%s: %v, after %d connections", what, err, len(sent))
		}
	}
}

package fleet

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

type callerAt struct {
	net.Conn
	from netip.Addr
}

func (c callerAt) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.from, 5000))
}

func TestOnlyTheNetworksOwnAreShownAnExitsCertificate(t *testing.T) {
	member := func(s Signer, role Role) *Identity {
		return testkit.Must(testkit.Must(s.Issue(role, 1, [32]byte{1})).Identity(role))
	}
	known, unknown := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	exit := member(signer, RoleExit).WithFamiliar(func(from netip.Addr) bool { return from == known })
	relay, operator, other := member(signer, RoleRelay), member(signer, RoleOperator), NewSigner([32]byte{99})
	for what, c := range map[string]struct {
		protocols []string
		from      netip.Addr
		shown     bool
	}{
		"a relay":                         {relay.ClientTLS(1).NextProtos, unknown, true},
		"the operator":                    {operator.Pass(1, time.Now()), unknown, true},
		"the operator with a wrong clock": {operator.Pass(1, time.Now().Add(-48*time.Hour)), unknown, true},
		"a node of release 0.4":           {nil, known, true},
		"a stranger with the right name":  {nil, unknown, false},
		"a knock for another exit":        {relay.ClientTLS(2).NextProtos, unknown, false},
		"another network's relay":         {member(other, RoleRelay).ClientTLS(1).NextProtos, unknown, false},
		"another network's operator":      {member(other, RoleOperator).Pass(1, time.Now()), unknown, false},
	} {
		near, far := net.Pipe()
		go func() { _ = tls.Server(callerAt{far, c.from}, exit.ServerTLS(RoleRelay)).Handshake() }()
		shown := false
		caller := &tls.Config{ServerName: tlsName(RoleExit, 1), NextProtos: c.protocols, InsecureSkipVerify: true}
		caller.VerifyConnection = func(tls.ConnectionState) error {
			shown = true
			return nil
		}
		_ = tls.Client(near, caller).Handshake() // it has no certificate of its own
		near.Close()
		if shown != c.shown {
			t.Errorf("%s is shown the certificate: %v", what, shown)
		}
	}
}

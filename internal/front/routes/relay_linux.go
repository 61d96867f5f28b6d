package routes

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// A socket that asks a link-local resolver is tied to that link, so no route can
// lead it to the device. The firewall turns its queries back to the address that
// they came from, where a lookUpRelay passes them to the device.
type lookUpRelay struct {
	udp  *net.UDPConn
	tcp  *net.TCPListener
	port uint16
	busy chan struct{} // a token for each exchange
}

const relayTimeout, maxRelayed = 10 * time.Second, 256

func listenForLookUps() (*lookUpRelay, error) {
	for {
		tcp, err := net.ListenTCP("tcp6", nil)
		if err != nil {
			return nil, err
		}
		port := tcp.Addr().(*net.TCPAddr).Port
		udp, err := net.ListenUDP("udp6", &net.UDPAddr{Port: port})
		if err == nil {
			return &lookUpRelay{udp, tcp, uint16(port), make(chan struct{}, maxRelayed)}, nil
		}
		if tcp.Close(); !errors.Is(err, unix.EADDRINUSE) {
			return nil, err
		}
	}
}

// chain returns the rules that lead here.
func (r *lookUpRelay) chain() chain {
	rules := []rule{accept("the client's own", isMarked())}
	for _, protocol := range []byte{unix.IPPROTO_UDP, unix.IPPROTO_TCP} {
		rules = append(rules, rule{"look-ups at a link-local resolver", slices.Concat(
			goesTo(netip.MustParsePrefix("fe80::/10")), isProtocol(protocol), goesToPort(dnsPort), []expr.Any{
				&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: 8, Len: 16}, // the source
				&expr.Immediate{Register: 2, Data: binary.BigEndian.AppendUint16(nil, r.port)},
				&expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV6, RegAddrMin: 1, RegProtoMin: 2, Specified: true},
			})})
	}
	return chain{nftables.Chain{Name: "lookups", Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityNATDest}, rules}
}

// serve runs until close. The firewall must keep other hosts away by then.
func (r *lookUpRelay) serve() {
	go r.serveTCP()
	for buf := make([]byte, 4096); ; {
		n, from, err := r.udp.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		query := slices.Clone(buf[:n])
		r.exchange("udp", func(resolver net.Conn) {
			_, _ = resolver.Write(query)
			reply := make([]byte, 4096)
			if n, err := resolver.Read(reply); err == nil {
				_, _ = r.udp.WriteToUDPAddrPort(reply[:n], from)
			}
		}, func() {})
	}
}

func (r *lookUpRelay) serveTCP() {
	for {
		asker, err := r.tcp.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Second)
			continue
		}
		r.exchange("tcp", func(resolver net.Conn) {
			go func() {
				_, _ = io.Copy(resolver, asker)
				_ = resolver.(*net.TCPConn).CloseWrite()
			}()
			_, _ = io.Copy(asker, resolver)
		}, func() { asker.Close() })
	}
}

// exchange calls talk in the background, if there is room and the device answers, and then done.
func (r *lookUpRelay) exchange(network string, talk func(resolver net.Conn), done func()) {
	select {
	case r.busy <- struct{}{}:
	default:
		done()
		return
	}
	go func() {
		defer func() { done(); <-r.busy }()
		if resolver, err := net.DialTimeout(network, deviceResolver.String(), relayTimeout); err == nil {
			defer resolver.Close()
			_ = resolver.SetDeadline(time.Now().Add(relayTimeout))
			talk(resolver)
		}
	}()
}

func (r *lookUpRelay) close() error { return errors.Join(r.udp.Close(), r.tcp.Close()) }

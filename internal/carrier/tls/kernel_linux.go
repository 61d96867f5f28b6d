package tls

import (
	"cmp"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/carrier"
)

const (
	// These are TCP_RTO_MAX_MS and TCP_RTO_MIN_US, from Linux 6.15.
	tcpRTOMaxMS, tcpRTOMinUS = 44, 45
	// maxSegment fits a 1280-byte IPv6 path.
	maxSegment = 1220
	// TCP_CA_Recovery is the state after a loss, and TCP_CA_Loss after a timeout.
	caRecovery, caLoss = 3, 4
	// Only in its start-up is BBR's pacing gain above 2, in its units.
	startupGain = 2 << 8
)

// tune readies a TCP socket for heavy loss. Each option is only an improvement,
// and a kernel or a sandbox may refuse any of them.
func tune(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) {
		set := func(option, value int) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) }
		// BBR does not take loss for congestion.
		_ = setCongestion(fd, "bbr")
		// Data that waits in our queue can still be dropped; in the kernel's it cannot.
		set(unix.TCP_NOTSENT_LOWAT, maxBundle)
		set(unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		set(tcpRTOMaxMS, 1000) // the least that the kernel allows
		// With that cap the kernel would give up after 15 s, on a carrier that
		// may yet come back, and so end an outage with no dial and no handshake.
		set(unix.TCP_USER_TIMEOUT, int(carrier.IdleTimeout.Milliseconds()))
	})
}

// limitSegments keeps both ends' packets small enough for a path that drops larger
// ones with no ICMP. It must come before the handshake, which tells the peer.
func limitSegments(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, maxSegment) })
}

func tcpInfo(raw syscall.RawConn) (info *unix.TCPInfo) {
	_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	return cmp.Or(info, new(unix.TCPInfo))
}

// losesFullSegments reports that a handshake's first segment, in either
// direction, keeps getting lost although the short one after it arrived.
func losesFullSegments(raw syscall.RawConn) bool {
	i := tcpInfo(raw)
	return i.Bytes_acked <= 1 && i.Sacked > 0 && i.Total_retrans >= 3 || i.Bytes_received == 0 && i.Rcv_ooopack > 0 && i.Last_data_sent > 1500+4*i.Rtt/1000
}

// settled reports that the peer has acknowledged all that it had the time to.
func settled(raw syscall.RawConn) bool {
	i := tcpInfo(raw)
	return i.Retransmits == 0 && i.Notsent_bytes == 0
}

func setCongestion(fd uintptr, name string) error {
	return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}

// limitRate has the kernel space its segments, resent ones too, to so many bytes
// a second. Zero lifts the limit.
func limitRate(raw syscall.RawConn, rate float64) {
	limit := -1
	if 0 < rate && rate < math.MaxInt32 {
		limit = int(rate)
	}
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit) })
}

// limitPatience sets the least that the kernel's timer waits beyond a round trip.
func limitPatience(raw syscall.RawConn, d time.Duration) {
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMinUS, int(d.Microseconds()))
	})
}

// undoBackoff keeps the kernel's next timeout from being longer than the one
// that it is waiting for. No option is meant for that, but recent kernels work
// the timeout out afresh when TCP_TX_DELAY changes. They also forget their least
// round trip. On older ones this does nothing.
func undoBackoff(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_TX_DELAY, 1) // microsecond
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_TX_DELAY, 0)
	})
}

// inspect reads a connection's state, if the system tells it.
func inspect(raw syscall.RawConn) (r reading, ok bool) {
	_ = raw.Control(func(fd uintptr) {
		i, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		// Before Linux 4.19 the later fields stay zero.
		if ok = err == nil && i.Rtt > 0 && i.Min_rtt > 0 && i.Snd_mss > 0 && i.Bytes_sent > 0; !ok {
			return
		}
		inFlight := i.Unacked - i.Sacked - i.Lost + i.Retrans
		r = reading{
			deviation:   time.Duration(i.Rttvar) * time.Microsecond,
			timeouts:    int(i.Retransmits),
			rtt:         time.Duration(i.Rtt) * time.Microsecond,
			minRTT:      time.Duration(min(i.Min_rtt, i.Rtt)) * time.Microsecond,
			segment:     int(i.Snd_mss),
			window:      int(i.Snd_cwnd),
			outstanding: int(i.Unacked) - int(i.Sacked),
			inFlight:    int((max(i.Bytes_sent-i.Bytes_retrans, i.Bytes_acked) - i.Bytes_acked) * uint64(i.Unacked-i.Sacked) / uint64(max(i.Unacked, 1))),
			delivered:   i.Delivered,
			lost:        i.Data_segs_out - i.Delivered - inFlight, // one resend can stand for many small ones
			arrived:     i.Data_segs_in,
			early:       i.Rcv_ooopack,
			acked:       i.Bytes_acked,
			received:    i.Bytes_received,
			unsent:      int(i.Notsent_bytes),
			written:     i.Bytes_sent - i.Bytes_retrans + uint64(i.Notsent_bytes),
			recovering:  i.Ca_state >= caRecovery,
			timedOut:    i.Ca_state == caLoss,
			troubled:    20*(i.Total_retrans+i.Rcv_ooopack) >= i.Data_segs_out+i.Data_segs_in,
		}
	})
	return r, ok
}

// restartBBR puts BBR back in its start-up phase if it has left it. Choosing
// an algorithm anew resets it, and keeps the congestion window.
func restartBBR(raw syscall.RawConn, anyway bool) (done bool) {
	_ = raw.Control(func(fd uintptr) {
		if name, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); err != nil || name != "bbr" {
			return
		}
		bbr, err := unix.GetsockoptTCPCCBBRInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CC_INFO)
		if err == nil && (anyway || bbr.Pacing_gain < startupGain) && setCongestion(fd, "reno") == nil {
			done = setCongestion(fd, "bbr") == nil
		}
	})
	return done
}

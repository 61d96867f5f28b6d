package routes

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/front/device"
)

// A crash strands the connections that guests had through the device. One that only waits would never learn of that.

const (
	// The kernel keeps a flow that has ended for endedFlowLasts at most, and an open one for longer.
	endedFlowLasts = 2 * time.Minute
	// prodWait allows for a guest whose radio is asleep.
	prodWait = time.Second
	// The answers to prodBatch prods fit in the device's queue, and are read for batchWait.
	prodBatch, batchWait = 200, 20 * time.Millisecond
)

// strandedFlows returns the guests' connections that have no NAT, and whose destinations isCarried.
func strandedFlows(isCarried func(net.IP) bool) (stranded []*netlink.ConntrackFlow, err error) {
	err = eachFamily(func(f family) error {
		flows, err := whole(func() ([]*netlink.ConntrackFlow, error) {
			return netlink.ConntrackTableList(netlink.ConntrackTable, netlink.InetFamily(f.id))
		})
		for _, flow := range flows {
			out := flow.Forward
			isGuests := flow.Mark != mark && !isDevices(out.SrcIP) && flow.Reverse.DstIP.Equal(out.SrcIP)
			if out.Protocol == unix.IPPROTO_TCP && isGuests && isCarried(out.DstIP) {
				stranded = append(stranded, flow)
			}
		}
		return err
	})
	return stranded, err
}

func leadsToDevice(to net.IP) bool {
	ways, _ := netlink.RouteGet(to) // with no route, it does not
	return len(ways) > 0 && isDevices(ways[0].Src)
}

// isOwn reports whether an address is the machine's. A connection from it may be older than the kill switch, and outlive it.
func isOwn(addr net.IP) bool {
	ways, _ := netlink.RouteGet(addr) // with no route, it is not
	return len(ways) > 0 && ways[0].Type == unix.RTN_LOCAL
}

func prodFor(flow *netlink.ConntrackFlow) []byte {
	out := flow.Forward
	return device.Prod(netip.AddrPortFrom(addrOf(out.DstIP), out.DstPort), netip.AddrPortFrom(addrOf(out.SrcIP), out.SrcPort))
}

// prodStranded has guests send on the connections that they had through an earlier device, so that the new one resets them.
func prodStranded(fd int) error {
	flows, err := strandedFlows(leadsToDevice)
	for _, flow := range flows {
		_, _ = unix.Write(fd, prodFor(flow)) // or it learns when it next sends
	}
	return err
}

// resetStranded is for a kill switch that is about to be lifted with no client. It makes a device for just as long as that takes.
func resetStranded() error {
	flows, err := strandedFlows(isKeptIn)
	var prods [][]byte
	for _, flow := range flows {
		isOpen := time.Duration(flow.TimeOut)*time.Second > endedFlowLasts
		if isOpen && !isOwn(flow.Forward.SrcIP) {
			prods = append(prods, prodFor(flow))
		}
	}
	if len(prods) == 0 {
		return err
	}
	fd, err := create()
	if err != nil {
		return err
	}
	err = unix.SetNonblock(fd, true)
	dev := os.NewFile(uintptr(fd), Device)
	defer dev.Close()
	routes, failed := summarize()
	if err := errors.Join(err, failed); err != nil {
		return err
	}
	if err := steer(routes, device.MTU); err != nil {
		return err
	}
	for batch := range slices.Chunk(prods, prodBatch) {
		for _, prod := range batch {
			_, _ = dev.Write(prod) // or it learns when it next sends
		}
		resetAnswers(dev, batchWait)
	}
	resetAnswers(dev, prodWait)
	return nil
}

func resetAnswers(dev *os.File, wait time.Duration) {
	_ = dev.SetReadDeadline(time.Now().Add(wait)) // a descriptor that does not block takes one
	for packet := make([]byte, device.MTU); ; {
		n, err := dev.Read(packet)
		if err != nil {
			return
		}
		if reset := device.ResetFor(packet[:n]); reset != nil {
			_, _ = dev.Write(reset) // likewise
		}
	}
}

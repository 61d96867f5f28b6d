package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"larchway.example/larchway/internal/lab/testbed"
)

// cpuSeconds returns the user and system time that running processes have taken.
func cpuSeconds(processes []*testbed.Process) (sum float64) {
	for _, p := range processes {
		if proc, err := procfs.NewProc(p.PID); err == nil && p.State() == nil {
			stat, _ := proc.Stat() // one that has just ended counts for nothing
			sum += stat.CPUTime()
		}
	}
	return sum
}

// awaitPort waits until a TCP or UDP port is bound in a process's namespace. It
// looks rather than knocks, since a tunnel would pass the knock on.
func awaitPort(ctx context.Context, p *testbed.Process, port uint16) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return p.Await(ctx, func() error {
		fs, err := procfs.NewFS(fmt.Sprint("/proc/", p.PID))
		if err != nil {
			return err
		}
		// A table that cannot be read, as without IPv6, has no sockets.
		tcp, _ := fs.NetTCP()
		tcp6, _ := fs.NetTCP6()
		udp, _ := fs.NetUDP()
		udp6, _ := fs.NetUDP6()
		for _, table := range []procfs.NetTCP{tcp, tcp6, procfs.NetTCP(udp), procfs.NetTCP(udp6)} {
			for _, socket := range table {
				if socket.LocalPort == uint64(port) {
					return nil
				}
			}
		}
		return fmt.Errorf("port %d is not open", port)
	})
}

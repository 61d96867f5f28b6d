package bench

import (
	"context"
	"fmt"
	"os"
	"regexp"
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
	bound := regexp.MustCompile(fmt.Sprintf(`: \w+:%04X `, port)) // the column after the row's number
	return p.Await(ctx, func() error {
		for _, protocol := range []string{"tcp", "tcp6", "udp", "udp6"} {
			// A table that cannot be read, as without IPv6, has no sockets.
			table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", p.PID, protocol))
			if bound.Match(table) {
				return nil
			}
		}
		return fmt.Errorf("port %d is not open", port)
	})
}

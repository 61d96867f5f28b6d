package uplink

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A PPP link may be a VPN unless something shows that it runs over a line.

var (
	pppoeTable = "/proc/net/pppoe"
	listLinks  = netlink.LinkList
	// pppd keeps a file with its process id for each link, and a lock with the same for the port that it uses.
	pidFolders  = []string{"/var/run", "/var/run/pppd"}
	lockFolders = []string{"/var/lock", "/var/run/pppd/lock"}
	pppdUser    = uint32(0)
)

// isAllPPPoE reports whether every PPP link but modems' surely runs straight over Ethernet. The kernel does not say
// which link has which session, so they are counted. Those with one peer may be bundled in one link.
func isAllPPPoE() bool {
	table, err1 := os.ReadFile(pppoeTable)
	links, err2 := listLinks()
	peers := map[string]bool{}
	for line := range strings.Lines(string(table)) {
		if f := strings.Fields(line); len(f) > 1 && f[0] != "Id" {
			peers[f[1]] = true
		}
	}
	links = slices.DeleteFunc(links, func(link netlink.Link) bool { return link.Attrs().EncapType != "ppp" || isModem(link) })
	return errors.Join(err1, err2) == nil && len(peers) > 0 && len(peers) == len(links)
}

// serialLock leaves out pseudo-terminals, which is how a VPN's program talks to pppd.
var serialLock = regexp.MustCompile(`^LCK\.\.(ttyUSB|ttyACM|ttyAMA|ttyS|rfcomm)\d+$`)

// isModem reports whether the process that runs a PPP link holds the lock of a serial port.
func isModem(link netlink.Link) bool {
	var owners []int
	for _, folder := range pidFolders {
		if pid := processIn(filepath.Join(folder, link.Attrs().Name+".pid")); pid > 0 {
			owners = append(owners, pid)
		}
	}
	if len(owners) != 1 { // of two, one is left over from another link
		return false
	}
	for _, folder := range lockFolders {
		locks, _ := os.ReadDir(folder)
		for _, lock := range locks {
			if serialLock.MatchString(lock.Name()) && processIn(filepath.Join(folder, lock.Name())) == owners[0] {
				return true
			}
		}
	}
	return false
}

// processIn returns the id in a file of pppd's if that process runs, or else zero. Any user can make a file in the folder of locks.
func processIn(path string) int {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0
	}
	defer file.Close()
	var stat unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || stat.Uid != pppdUser || stat.Nlink != 1 {
		return 0
	}
	text, _ := io.ReadAll(io.LimitReader(file, 32))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if pid <= 0 || errors.Is(unix.Kill(pid, 0), unix.ESRCH) {
		return 0
	}
	return pid
}

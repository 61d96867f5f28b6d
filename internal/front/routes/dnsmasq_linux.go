package routes

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// emptyForwarders has each dnsmasq of this network namespace drop its cache, as far as this process may
// signal it. A tunnelled name's real address, kept from before the start, would take it past its rule.
func emptyForwarders() {
	own, _ := os.Readlink("/proc/self/ns/net")
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		dir := "/proc/" + entry.Name()
		pid, err := strconv.Atoi(entry.Name())
		if err != nil || setting(dir+"/comm") != "dnsmasq" {
			continue
		}
		if its, err := os.Readlink(dir + "/ns/net"); err == nil && its == own {
			_ = unix.Kill(pid, unix.SIGHUP)
		}
	}
}

package testbed

import (
	"os"
	"sync"
)

// When hundreds of processes share a few cores, the kernel gives the middlebox no
// more time than any one client, though it must forward the packets of all. So
// each kind of process is ranked by how many others wait for it. At -20 a
// thread weighs as much as 87 clients, and at -10 as 9.
var niceness = map[string]int{"middlebox": -20, "exit": -10, "relay": -10, "hop": -10, "client": 0}

// crowded counts this process's open networks that are Crowded.
var crowded struct {
	sync.Mutex
	networks int
}

// rankSelf puts this process, which has the middlebox, ahead of the nodes until its last crowded network closes.
func (n *Network) rankSelf() {
	crowded.Lock()
	defer crowded.Unlock()
	crowded.networks++
	RankFirst()
	n.onClose(func() error {
		crowded.Lock()
		defer crowded.Unlock()
		crowded.networks--
		if crowded.networks == 0 {
			schedule(os.Getpid(), 0, false)
		}
		return nil
	})
}

// RankFirst puts this process, and all that it starts from now on, ahead of the machine's other work.
func RankFirst() { schedule(os.Getpid(), niceness["middlebox"], false) }

// crowdedEnv spares a node the threads that would only spin and wake each other.
// Exits, a hop and one client in ten keep two, so that their code still runs in parallel.
func (b *Bed) crowdedEnv(role string) string {
	if role == "exit" || role == "hop" || role == "client" && len(b.Clients)%10 == 0 {
		return "GOMAXPROCS=2"
	}
	return "GOMAXPROCS=1"
}

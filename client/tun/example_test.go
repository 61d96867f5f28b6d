package tun_test

import (
	"context"
	"log"
	"os"
	"syscall"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/tun"
)

// On Android these are ParcelFileDescriptor.detachFd and VpnService.protect.
var (
	descriptor int
	protect    func(fd uintptr)
)

func ExampleServe() {
	c, err := client.New(client.Config{
		Invite:   os.Getenv("LARCHWAY_INVITE"),
		StateDir: "state",
		Control:  func(_, _ string, socket syscall.RawConn) error { return socket.Control(protect) },
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if err := tun.Serve(context.Background(), c, descriptor, tun.Config{MTU: 9000}); err != nil {
		log.Print(err)
	}
}

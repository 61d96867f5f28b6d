package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"syscall"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
)

// Fetch a page through the tunnel with net/http.
func Example() {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "hello from beyond the exit")
	}))
	defer site.Close()

	c, err := client.New(client.Config{Invite: os.Getenv("LARCHWAY_INVITE")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	web := &http.Client{Transport: &http.Transport{DialContext: c.DialContext}}
	response, err := web.Get(site.URL)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	_, _ = io.Copy(os.Stdout, response.Body)
	// Output: hello from beyond the exit
}

// A stream that fails says why, and how far it got.
func ExampleResetError() {
	c, err := client.New(client.Config{Invite: os.Getenv("LARCHWAY_INVITE")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	// Dialling needs no round trip, so the exit's refusal comes from Read.
	conn, err := c.DialContext(context.Background(), "tcp", "127.0.0.1:25")
	if err != nil {
		log.Fatal(err)
	}
	defer conn.Close()
	_, err = io.ReadAll(conn)
	if reset, ok := errors.AsType[*client.ResetError](err); ok {
		fmt.Println(reset.Reason, reset.UpDelivered, reset.DownDelivered)
	}
	// Output: forbidden 0 0
}

// Exchange datagrams, asking again as any UDP client must.
func ExampleClient_ListenPacket() {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	defer server.Close()
	go func() {
		for buf := make([]byte, 100); ; {
			_, from, err := server.ReadFrom(buf)
			if err != nil {
				return
			}
			_, _ = server.WriteTo([]byte("pong"), from)
		}
	}()

	c, err := client.New(client.Config{Invite: os.Getenv("LARCHWAY_INVITE")})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	pc, err := c.ListenPacket(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	defer pc.Close()

	buf := make([]byte, 100)
	for range 60 {
		_, _ = pc.WriteTo([]byte("ping"), server.LocalAddr())
		_ = pc.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
		if n, _, err := pc.ReadFrom(buf); err == nil {
			fmt.Printf("%s\n", buf[:n])
			break
		}
	}
	// Output: pong
}

// A VPN app keeps the tunnel's own sockets out of the tunnel, and follows its events.
func ExampleConfig() {
	protect := func(fd uintptr) {} // on Android, VpnService.protect
	started := make(chan report.EventName, 1)

	c, err := client.New(client.Config{
		Invite:      os.Getenv("LARCHWAY_INVITE"),
		MemoryLimit: 8 << 20,
		Control:     func(_, _ string, socket syscall.RawConn) error { return socket.Control(protect) },
		OnEvent: func(e client.Event) {
			if e.Name == report.SessionStarted {
				started <- e.Name
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	fmt.Println(<-started, c.Status().State)
	// Output: session_started connected
}

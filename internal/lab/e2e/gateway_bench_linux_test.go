package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/stockapp"
)

// originVariable has the origin's address, in the process that plays the devices.
const originVariable = "LARCHWAY_DEVICES_ORIGIN"

// BenchmarkGateway has 200 devices browse for a minute. Some also call or watch a video. Then a lone client fetches on a link like theirs.
// The devices have a process of their own, since in the middlebox's they would delay its packets.
func BenchmarkGateway(b *testing.B) {
	if origin := os.Getenv(originVariable); origin != "" {
		var files []string
		testkit.Check(b, json.NewDecoder(os.Stdin).Decode(&files))
		playDevices(b, files, origin)
		return
	}
	h := newHousehold(b, "clean,rate-down=200M,rate-up=200M,loss=5%")
	var files []string
	for i := range 200 {
		files = append(files, h.command("gateway", "add", "--name", fmt.Sprint("device", i), "--address", gatewayPort))
	}
	devices := exec.CommandContext(b.Context(), must(os.Executable()), "-test.run=^$", "-test.bench=^BenchmarkGateway$", "-test.benchtime=1x", "-test.v")
	devices.Env = append(os.Environ(), originVariable+"="+h.bed.Origin.Addr())
	devices.Stdin, devices.Stdout = bytes.NewReader(must(json.Marshal(files))), b.Output()
	cost := h.gateway.Process.Meter()
	testkit.Check(b, h.gateway.Host.Run(devices))
	b.Logf("the gateway: %+v", cost())

	lone := must(h.bed.AddClient(b.Context())).User()
	testkit.Check(b, lone.Fetch(b.Context()))
	lone.Stats = new(load.Stats)
	lone.Run(b.Context(), load.Mix{Fetches: 20}, time.Minute, 1)
	b.Logf("a lone client: %+v", lone.Stats.Result().Waits)

	// The devices ask for about 35 Mbit/s. On a busy machine the link gives far less than its rate.
	lone.Stats = new(load.Stats)
	lone.Run(b.Context(), load.Mix{Downloads: 1}, 20*time.Second, 1)
	b.Logf("its download: %+v", lone.Stats.Result().Download)
}

func playDevices(b *testing.B, files []string, origin string) {
	var users []*load.User
	var connecting errgroup.Group
	connecting.SetLimit(10)
	for _, file := range files {
		d := must(stockapp.Start(file, new(net.Dialer).DialContext))
		b.Cleanup(d.Close)
		user := &load.User{Dial: d.DialContext, Origin: origin, Stats: new(load.Stats)}
		users = append(users, user)
		connecting.Go(func() error { return user.Fetch(b.Context()) })
	}
	testkit.Check(b, connecting.Wait())

	stats := new(load.Stats)
	var running sync.WaitGroup
	for i, user := range users {
		mix := load.Mix{Fetches: 0.2, Pages: 0.02, Chats: 3}
		switch i % 40 {
		case 0, 1:
			mix.Videos = 1
		case 2:
			mix.Calls = 1
		}
		user.Stats = stats
		running.Go(func() { user.Run(b.Context(), mix, time.Minute, uint64(i)) })
		time.Sleep(50 * time.Millisecond)
	}
	running.Wait()
	b.Logf("the devices: %+v", stats.Result())
}

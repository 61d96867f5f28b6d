package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

func TestARefusedCallIsLoggedAtOnceAndThenSeldom(t *testing.T) {
	w := newWorld(t, "clean", 1).settle()
	for _, x := range w.Exits {
		x.RunOutOfPorts()
	}
	datagram := dest.Addr{Name: "calls.example", Port: 3478}.Append(nil)
	call := func(d time.Duration) {
		for end := w.Now + d; w.Now < end; w.Run(20 * time.Millisecond) {
			testkit.Check(t, w.Pilot.SendDatagram(w.Clock(), 1, datagram))
			w.Drive()
		}
	}
	call(second)
	w.expect(report.FlowRefused, 1)
	call(7 * second)
	w.expect(report.FlowRefused, 2)
}

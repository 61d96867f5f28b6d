package ways

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// BenchmarkMemory measures the client's peak size under several loads. Run it with -benchtime 1x.
func BenchmarkMemory(b *testing.B) {
	const short = 8 * time.Second
	for _, row := range []struct {
		name, profile string
		attachment    testbed.Attachment
		phases        []phase
	}{
		{"idle", "open", testbed.Direct, nil},
		{"hostile", "hostile", testbed.TUN, []phase{{load.MainJob, time.Minute}}},
		{"one", "open", testbed.Direct, []phase{{load.Mix{Downloads: 1}, short}, {load.Mix{Uploads: 1}, short}}},
		{"six", "open", testbed.Direct, []phase{{load.Mix{Downloads: 3, Uploads: 3, Chats: 100, Fetches: 5, Pages: 1}, short}}},
		{"hundreds", "open", testbed.Direct, []phase{{load.Mix{Downloads: 100, Uploads: 100, Chats: 250}, short}}},
	} {
		for _, way := range []string{"socks5", "tun"} {
			b.Run(row.name+"/"+way, func(b *testing.B) {
				bed := bedtest.Fleet(b, row.profile, testbed.Config{NetworkConfig: testbed.NetworkConfig{Attachment: row.attachment}})
				c := clientFor(b, bed, way)
				var mbit float64
				for _, r := range playOn(b, bed, c, way, row.phases...) {
					mbit += (r.Download.Mbit + r.Upload.Mbit) / float64(len(row.phases))
				}
				process, err := procfs.NewProc(c.Process.PID)
				testkit.Check(b, err)
				status, err := process.NewStatus()
				testkit.Check(b, err)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(status.VmHWM)/1e6, "peak-MB")
				b.ReportMetric(float64(status.RssFile)/1e6, "file-MB")
				b.ReportMetric(mbit, "Mbit/s")
			})
		}
	}
}

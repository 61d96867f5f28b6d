package device

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestTheStackHoldsNoneOfAPausedDownload(t *testing.T) {
	want := noise(8 << 20)
	port := ft.Serve(t, func(ctx context.Context, c *front.Conn) {
		_, _ = c.Write(want)
		_ = c.CloseWrite()
		c.Drain(ctx)
	})
	app, ours := connect(t)
	far := testkit.Must(new(ft.Network).Dial(t.Context(), dest.Addr{Port: port}))
	go front.Splice(t.Context(), ours, far)
	var last uint64
	testkit.Eventually(t, "the download stops", func() bool {
		time.Sleep(3 * probeAfter)
		was := last
		last = ours.Written()
		return last > 0 && last == was
	})
	if p, _ := ours.Progress(); last-p.Acked > 1500 {
		t.Errorf("the stack holds %d bytes", last-p.Acked)
	}
	if got, err := io.ReadAll(app); !bytes.Equal(got, want) || err != nil {
		t.Errorf("read %d bytes, and %v", len(got), err)
	}
}

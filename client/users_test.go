package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"larchway.example/larchway/client"
)

func TestAUserLeavesOthersAsManySocketsAsItHas(t *testing.T) {
	c := start(t, client.Config{})
	openAll := func(ctx context.Context) (n int) {
		for {
			pc, err := c.ListenPacket(ctx)
			if errors.Is(err, client.ErrTooManyPacketConns) {
				return n
			} else if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { pc.Close() })
			n++
		}
	}
	first, second := openAll(client.WithUser(t.Context(), 1)), openAll(client.WithUser(t.Context(), 2))
	if first != client.MaxPacketConns/2 || second != client.MaxPacketConns/4 {
		t.Errorf("two users got %d and %d of %d", first, second, client.MaxPacketConns)
	}
	if warning := c.Status().Warning; !strings.Contains(warning, "one user's") {
		t.Errorf("the status warns %q", warning)
	}
	openAll(t.Context())
	if warning := c.Status().Warning; !strings.Contains(warning, "the limit of 2048") {
		t.Errorf("the status warns %q", warning)
	}
}

func TestMoreMemoryAllowsMoreStreams(t *testing.T) {
	for memory, want := range map[int64]int{1 << 20: 2048, 0: 2048, 40 << 20: 4096, 256 << 20: 20480} {
		if got := start(t, client.Config{MemoryLimit: memory}).StreamLimit(); got != want {
			t.Errorf("%d bytes allow %d streams, want %d", memory, got, want)
		}
	}
}

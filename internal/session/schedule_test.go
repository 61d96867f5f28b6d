package session_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/model"
)

func TestOldUploadsMoveBesideYoungerOnes(t *testing.T) {
	t.Parallel()
	for _, old := range []int{1, 4} {
		t.Run(fmt.Sprint(old), func(t *testing.T) {
			t.Parallel()
			w := world(t, "clean,queue=500ms", 1)
			p := w.Connect(2)
			var uploads []*model.Transfer
			for range old {
				uploads = append(uploads, p.Transfer(true))
			}
			w.Run(time.Duration(old) * 3 * time.Second) // until each counts as bulk
			if err := w.Fault("set rate-up=500k"); err != nil {
				t.Fatal(err)
			}
			var young func()
			young = func() {
				p.Open().Ask(100_000, 1, young)
				p.Client.Flush()
			}
			for range 3 {
				young()
			}
			w.Run(5 * time.Second)
			for range 4 {
				before := uploads[0].Read
				w.Run(5 * time.Second)
				if moved := uploads[0].Read - before; moved < 12_000 {
					t.Errorf("an old upload moved %d bytes in 5 s", moved)
				}
			}
		})
	}
}

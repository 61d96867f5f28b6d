package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

func TestEveryUploadMovesUnderAnAccountsRate(t *testing.T) {
	testkit.KnownIssue(t, "on an account with a rate, a stream can stand for over 5 s beside many uploads")
	w := world(t, "clean,rtt=200ms,loss=5%", 1)
	w.AccountRate = 250_000
	p := w.ConnectBy(session.Unordered, 4)
	w.Run(time.Second)
	uploads := make([]*model.Transfer, 25)
	for i := range uploads {
		uploads[i] = p.Transfer(true)
	}
	w.Run(time.Minute)
	for i, u := range uploads {
		if u.Read == 0 || u.Stall > 5*time.Second {
			t.Errorf("upload %d moved %d bytes, and stood for %v", i, u.Read, u.Stall)
		}
	}
}

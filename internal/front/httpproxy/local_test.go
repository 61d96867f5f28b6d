package httpproxy

import (
	"context"
	"net/http"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestAStopEndsARequestForTheClientsOwnPage(t *testing.T) {
	running, stop := context.WithCancel(t.Context())
	ended := make(chan bool, 1)
	server := &Server{Local: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		stop()
		select {
		case <-r.Context().Done():
			ended <- true
		case <-t.Context().Done():
		}
	})}
	c := ft.Dial(t, ft.Serve(t, func(_ context.Context, c *front.Conn) { server.Serve(running, c) }))
	ft.Send(t, c, "GET /domestic.txt HTTP/1.1\r\nHost: localhost\r\n\r\n")
	testkit.Receive(t, ended)
}

package tls

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"

	"larchway.example/larchway/internal/carrier"
)

// maxHead bounds what a server that nobody trusts may send before a file.
const maxHead = 16 << 10

// A StatusError is an answer other than the file.
type StatusError int

func (e StatusError) Error() string {
	if e >= http.StatusMultipleChoices && e < http.StatusBadRequest {
		return fmt.Sprintf("the server answered with status %d, and a client follows no redirect", int(e))
	}
	return fmt.Sprintf("the server answered with status %d", int(e))
}

// Get fetches at most limit bytes from an ordinary web server at t.Addr, with a
// carrier's hello. It makes one new flow, looks up no name and follows no redirect.
func Get(ctx context.Context, t carrier.Target, o carrier.Options, url string, limit int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", "Mozilla/5.0")
	t.ServerName = request.URL.Hostname()
	socket, err := connect(ctx, t.Addr, o, o.Lean)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	var conn io.ReadWriter = socket
	if request.URL.Scheme != "http" {
		if conn, err = handshake(socket, t, o, false); err != nil {
			return nil, err
		}
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxHead+limit)), request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	defer socket.Close() // first, or closing the body would wait for the rest of it
	if response.StatusCode != http.StatusOK {
		return nil, StatusError(response.StatusCode)
	}
	return io.ReadAll(io.LimitReader(response.Body, limit))
}

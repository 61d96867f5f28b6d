package cover

import "crypto/tls"

// A Caller is a connection that can tell, once its hello has been read, whether it is going to ask for a WebSocket.
type Caller interface {
	WantsHTTP1() bool
}

// heedCallers has config choose HTTP/1.1 for such a connection, even if its hello offers HTTP/2.
func heedCallers(config *tls.Config) {
	forWebSockets := config.Clone()
	forWebSockets.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c, ok := hello.Conn.(Caller); ok && c.WantsHTTP1() {
			return forWebSockets, nil
		}
		return nil, nil
	}
}

package endpoint

import (
	"testing"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/cdn"
)

func TestBehindAKnownProxyTheFirstCarrierIsAWebSocket(t *testing.T) {
	teachOffer(t, false)
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", WebSockets: true, Rules: "if ($http_upgrade = '') { return 403; }"})
	to.CDNHost, to.ServerName, to.BehindProxy = "", cdn.Host, true
	dial(t, to, carrier.Options{}).echo(t, "hello")
}

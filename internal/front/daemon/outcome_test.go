package daemon

import (
	"net/http"

	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/proxy"
)

// proxyWithOutcomes is the proxy port as Connect needs it.
func proxyWithOutcomes(password front.Password) front.Handler {
	return outcomesOf(&ft.Network{}, password)
}

func outcomesOf(network front.Network, password front.Password) front.Handler {
	var ends outcomes
	return ends.track(proxy.Handler(network, password, ends.serve(http.NotFoundHandler(), password)))
}

package advice

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// Only an exit knows who its voters are, so it can invent any number.
func TestOneExitAloneCannotCondemnARelay(t *testing.T) {
	testkit.KnownIssue(t, `blocked and burned false, want works`, "a seized exit that is not yet retired can skew advice")
	c := newCrowd(t)
	c.succeed(here, carrier.QUIC, 5)
	c.complain(here, carrier.QUIC, 100)
	c.pass(2 * ReviewEvery)
	c.want(here, Works, false)
}

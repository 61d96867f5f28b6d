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
	c.succeed(here+1, carrier.QUIC, 5)
	c.pass(ReviewEvery)
	if v := c.verdicts(here)[carrier.QUIC]; v != Works {
		t.Fatalf("before the lie, the verdict is %v", v)
	}
	c.complain(here, carrier.QUIC, 100)
	c.pass(2 * ReviewEvery)
	if v := c.verdicts(here + 1)[carrier.QUIC]; v != Works {
		t.Errorf("on a network of which no lie was told, the verdict is %v", v)
	}
	c.want(here, Works, false)
}

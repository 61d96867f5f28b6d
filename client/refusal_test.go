package client_test

import (
	"strings"
	"testing"

	"larchway.example/larchway/client"
)

func TestTheStatusShowsThatTheExitRefusesAConnection(t *testing.T) {
	c := start(t, client.Config{})
	conn, _ := pipe(t, c)
	conn.RefuseAsExit()
	if warning := c.Status().Warning; !strings.Contains(warning, "the exit is refusing") {
		t.Errorf("the status warns %q", warning)
	}
}

package front_test

import (
	"io"
	"net"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
)

func TestAWriteAfterACutFailsThoughMuchIsUnread(t *testing.T) {
	testkit.KnownIssue(t, `a write succeeded`, "a program that has read over 16 KiB and left over 1 KiB unread learns of a cut only once it reads on, or at its second write")
	c, _, p := paired(t)
	needSockDiag(t, c)
	testkit.Check(t, c.SetDeadline(time.Now().Add(time.Minute)))
	testkit.Must(p.Down().Write(make([]byte, 32_000)))
	testkit.Must(io.CopyN(io.Discard, c, 30_000))
	cut := make(chan struct{})
	go func() { p.Cut(); close(cut) }()
	select {
	case <-cut:
	case <-time.After(3 * time.Second):
	}
	if _, err := io.WriteString(c, "message"); err == nil {
		t.Error("a write succeeded 3 s after the cut")
	}
	c.Close()
	testkit.Receive(t, cut)
}

func TestAResetDoesNotWaitForAGreetingThatHasJustCome(t *testing.T) {
	testkit.KnownIssue(t, `a write would have succeeded`, "a write after a cut succeeds if all that its program has left unread came in the last 200 ms")
	if took := quickestCut(t, 0); took >= 100*time.Millisecond {
		t.Errorf("a write would have succeeded for %v", took)
	}
}

// A contained connection is one whose program's socket the client cannot see.
type contained struct{ *front.Conn }

func (contained) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 1} }

func pairedWithAContainer(t *testing.T) (*net.TCPConn, *front.Conn, *front.Pair) {
	return pairedAs(t, func(c *front.Conn) front.App { return contained{c} })
}

func TestAGreetingDoesNotCostAContainersClosedUploadItsEnd(t *testing.T) {
	testkit.KnownIssue(t, `bytes came, and then`, "an answer that comes after a container's program has closed makes its kernel drop the rest of the upload")
	c, app, p := pairedWithAContainer(t)
	greetAClosedUpload(t, c, app, p)
}

func TestAResetWaitsUntilAContainerHasReadItsDownload(t *testing.T) {
	testkit.KnownIssue(t, `the reset came behind unread bytes`, "Node.js in a container or on another machine can take a cut for a clean end")
	c, _, p := pairedWithAContainer(t)
	cutAHalfReadDownload(t, c, p)
}

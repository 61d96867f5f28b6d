package setup_test

import (
	"regexp"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

const besideFirst = "11.22.1.3"

func TestSitesSeeAServersSecondAddressAndNotTheRelays(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).IP("addr add %s/24 dev eth0\n", besideFirst))
	testkit.Check(t, w.desk.IP("route add %s dev to1 src %s\n", besideFirst, site))
	link, _ := w.setUp("ada@" + first)
	w.connect(link)
	if from := w.fetch(); from != besideFirst {
		t.Errorf("the site saw %s", from)
	}
	_, said := w.setUp("ada@" + first)
	thirdExit := regexp.MustCompile(`\be3\b`) // a random short address can hold those letters too
	if strings.Contains(said, "Warning") || thirdExit.MatchString(said) || !strings.Contains(said, "The exits are at "+besideFirst) {
		t.Error("a second run does not find the nodes as they were")
	}
}

func TestExitsTakeNoSecondAddressThatIsNotRouted(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).IP("addr add 11.22.77.3/32 dev eth0\n"))
	w.refuses("ada@"+first+" --exit-addr "+besideFirst, "on the server's interfaces")
	link, said := w.setUp("ada@" + first)
	w.connect(link)
	if from := w.fetch(); from != first || !strings.Contains(said, "any app") {
		t.Errorf("the site saw %s, or nothing says what is at stake", from)
	}
}

//go:build unix

package accounts

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// The exits deny the origin, so a fetch succeeds only if it goes direct.
func TestALargeDomesticListReachesRunningClientsAndOutlastsTheExits(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	// A list cannot name loopback, so the hosts need namespaces.
	r := &rig{T: t, ctx: t.Context(), bed: bedtest.Fleet(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 2}})}
	origin := r.bed.OriginHost.Addr.String()
	r.operate("fleet deny --add " + origin)
	chooser := device{testkit.Must(r.bed.AddClient(r.ctx, "--domestic")), r}
	other := device{testkit.Must(r.bed.AddClient(r.ctx)), r}

	list, random := []byte(origin+"\r\n"), rand.New(rand.NewPCG(1, 2))
	for i := range 100_000 {
		list = fmt.Appendf(list, "Site%s.RU\r\n", strconv.FormatUint(random.Uint64()>>24, 36))
		if i < 20_000 {
			list = fmt.Appendf(list, "5.%d.%d.0/24\r\n", i>>8, i&255)
		}
	}
	path := filepath.Join(r.bed.Dir, "domestic.txt")
	testkit.Check(t, os.WriteFile(path, list, 0o600))
	r.operate("fleet domestic --file", path)
	published := r.operate("fleet domestic")
	for _, d := range []device{chooser, other} {
		r.await("the user to see the list", func() bool {
			seen := string(testkit.Must(d.Host.Output(r.ctx, d.Binary, "status", "--domestic", "--state", d.StateDir)))
			return strings.HasSuffix(seen, " has 100000 names and 20001 address ranges.\n"+published+"\n")
		})
	}
	if chooser.works(); other.fetch() == nil {
		t.Error("a user who only looked at the list goes direct")
	}

	for _, exit := range r.bed.Exits {
		exit.Kill()
	}
	chooser.Kill()
	testkit.Check(t, chooser.Start())
	chooser.works()
}

package carrier_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// trialKinds are edits that add an unordered kind and an ordered one to kind.go. Each text goes before its key.
var trialKinds = map[string]string{
	"\n\t// NumKinds is": "\tthird\n\tfourth\n",
	"\tTLS: {\n": `
	third: {name: "third", transport: UDP, handshake: 2000, leanHandshake: 2000, roundTrips: 2, firstRepeat: time.Second},
	fourth: {name: "fourth", transport: TCP, ordered: true, handshake: 6200, leanHandshake: 2100, roundTrips: 3, firstRepeat: time.Second},
`,
}

// TestANewKindIsOneRow compiles the simulator with two more kinds and no other change, and has a client get through by each.
func TestANewKindIsOneRow(t *testing.T) {
	testkit.Slow(t)
	source := string(testkit.Must(os.ReadFile("kind.go")))
	for before, text := range trialKinds {
		if strings.Count(source, before) != 1 {
			t.Fatalf("kind.go no longer has one %q", before)
		}
		source = strings.Replace(source, before, text+before, 1)
	}
	edited, overlay := filepath.Join(t.TempDir(), "kind.go"), filepath.Join(t.TempDir(), "overlay.json")
	replace := map[string]map[string]string{"Replace": {testkit.Must(filepath.Abs("kind.go")): edited}}
	for path, text := range map[string][]byte{edited: []byte(source), overlay: testkit.Must(json.Marshal(replace))} {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	goTest := func(args ...string) string {
		args = append([]string{"test", "-vet=off", "-overlay", overlay}, args...)
		cmd := exec.CommandContext(t.Context(), "go", args...)
		cmd.Env = append(os.Environ(), "LARCHWAY_SLOW=", "LARCHWAY_LONG=")
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return string(out)
	}
	goTest("../advice", "../fleet", "../pilot/dialer")
	const story = "TestAClientGetsThroughByAnyKindThatAloneIsLeft"
	out := goTest("-v", "-run", story+"|TestAnID|TestEveryID|TestTheIDs|WholeRow", ".", "../pilot")
	for _, kind := range []string{"third", "fourth"} {
		if !strings.Contains(out, "--- PASS: "+story+"/"+kind) {
			t.Errorf("no client got through by the %s kind:\n%s", kind, out)
		}
	}
}

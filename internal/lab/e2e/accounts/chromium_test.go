//go:build unix

package accounts

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

type object = map[string]any

// A tab is Chromium on a narrow phone. It fails the test if a script throws, or the page breaks its own policy.
type tab struct {
	t        *testing.T
	commands *os.File
	answers  *os.File
	reader   *bufio.Reader
	lastID   int
	session  any
}

const (
	phoneWidth, phoneHeight = 320, 640
	// browserPatience is long, since a browser starts slowly on a busy machine.
	browserPatience = 2 * time.Minute
)

func chromiumProgram(t *testing.T) string {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("needs chromium")
	}
	return program
}

// openTab starts a browser that can reach only 127.0.0.1.
func openTab(t *testing.T) *tab {
	home := testkit.Must(os.MkdirTemp("", "browser")) // its path must be short enough for a socket
	cmd := exec.Command(chromiumProgram(t), "--headless", "--disable-gpu", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--no-proxy-server", "--remote-debugging-pipe", "--user-data-dir="+home)
	if os.Geteuid() == 0 {
		cmd.Args = append(cmd.Args, "--no-sandbox")
	}
	in, commands, err := os.Pipe()
	testkit.Check(t, err)
	answers, out, err := os.Pipe()
	testkit.Check(t, err)
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{in, out}, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(os.Environ(), "TMPDIR="+home)
	testkit.Check(t, cmd.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
		for _, pipe := range []*os.File{in, commands, answers, out} {
			pipe.Close()
		}
		_ = os.RemoveAll(home)
	})
	b := &tab{t: t, commands: commands, answers: answers, reader: bufio.NewReader(answers)}
	target := b.call("Target.createTarget", object{"url": "about:blank"})["targetId"]
	b.session = b.call("Target.attachToTarget", object{"targetId": target, "flatten": true})["sessionId"]
	b.call("Runtime.enable", object{})
	b.call("Log.enable", object{})
	b.call("Emulation.setDeviceMetricsOverride", object{"width": phoneWidth, "height": phoneHeight, "deviceScaleFactor": 1, "mobile": true})
	return b
}

func (b *tab) call(method string, params object) object {
	b.t.Helper()
	b.lastID++
	command := object{"id": b.lastID, "method": method, "params": params}
	if b.session != nil {
		command["sessionId"] = b.session
	}
	testkit.Must(b.commands.Write(append(testkit.Must(json.Marshal(command)), 0)))
	testkit.Check(b.t, b.answers.SetReadDeadline(time.Now().Add(browserPatience)))
	for {
		text, err := b.reader.ReadString(0)
		testkit.Check(b.t, err)
		var m struct {
			ID            int
			Method        string
			Result, Error object
		}
		testkit.Check(b.t, json.Unmarshal([]byte(strings.TrimSuffix(text, "\x00")), &m))
		if m.Method == "Runtime.exceptionThrown" || strings.Contains(text, `"source":"security"`) {
			b.t.Error(text)
		}
		if m.ID == b.lastID && m.Error != nil {
			b.t.Fatal(method, m.Error)
		} else if m.ID == b.lastID {
			return m.Result
		}
	}
}

// evaluate returns the value of a script, or nil if that throws. The texts are put in as strings.
func (b *tab) evaluate(script string, texts ...string) any {
	b.t.Helper()
	var quoted []any
	for _, text := range texts {
		quoted = append(quoted, testkit.Must(json.Marshal(text)))
	}
	answer := b.call("Runtime.evaluate", object{"expression": fmt.Sprintf(script, quoted...), "awaitPromise": true, "returnByValue": true})
	return answer["result"].(object)["value"]
}

func (b *tab) await(script string, texts ...string) {
	b.t.Helper()
	for end := time.Now().Add(time.Minute); b.evaluate(script, texts...) != true; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			b.t.Fatalf("gave up waiting for %s with %q. The page has:\n%s", script, texts, b.evaluate("document.body.innerText"))
		}
	}
}

// visit loads a page afresh, even if only its fragment differs.
func (b *tab) visit(url string) {
	b.call("Page.navigate", object{"url": "about:blank"})
	b.call("Page.navigate", object{"url": url})
}

func (b *tab) shows(texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.await("document.body.innerText.includes(%s)", text)
	}
}

// click uses the mouse, so many times in a row.
func (b *tab) click(selector string, times int) {
	b.t.Helper()
	b.await("document.querySelector(%s).offsetWidth > 0", selector)
	at := b.evaluate(`{ const e = document.querySelector(%s); e.scrollIntoView({block: "center"}); e.getBoundingClientRect().toJSON() }`, selector).(object)
	for count := range times {
		for _, kind := range []string{"mousePressed", "mouseReleased"} {
			b.call("Input.dispatchMouseEvent", object{"type": kind, "button": "left", "clickCount": count + 1, "x": at["x"].(float64) + 8, "y": at["y"].(float64) + 8})
		}
	}
}

// fill types in place of what a field has.
func (b *tab) fill(selector, text string) {
	b.t.Helper()
	b.click(selector, 1)
	b.evaluate("document.querySelector(%s).select()", selector)
	b.call("Input.insertText", object{"text": text})
}

// fits checks that nothing is wider than the phone. If $LARCHWAY_SCREENSHOTS names a folder, a picture goes there.
func (b *tab) fits(name string) {
	b.t.Helper()
	size := b.evaluate("[document.documentElement.scrollWidth, document.documentElement.scrollHeight]").([]any)
	if size[0] != float64(phoneWidth) {
		b.t.Errorf("the view %q is %v pixels wide", name, size[0])
	}
	if dir := os.Getenv("LARCHWAY_SCREENSHOTS"); dir != "" {
		whole := object{"x": 0, "y": 0, "width": size[0], "height": size[1], "scale": 1}
		picture := b.call("Page.captureScreenshot", object{"captureBeyondViewport": true, "clip": whole})["data"].(string)
		testkit.Check(b.t, os.WriteFile(filepath.Join(dir, name+".png"), testkit.Must(base64.StdEncoding.DecodeString(picture)), 0o600))
	}
}

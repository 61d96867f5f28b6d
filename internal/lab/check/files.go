package check

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
)

// AddFiles reads files in parallel, each as AddFrom does. NAME=PATH names the
// client whose event log PATH is; without it, the path is the name.
func (k *Checker) AddFiles(args ...string) error {
	var g errgroup.Group
	g.SetLimit(runtime.GOMAXPROCS(0))
	for _, arg := range args {
		g.Go(func() error {
			name, path, named := strings.Cut(arg, "=")
			if _, err := os.Stat(arg); err == nil || !named {
				name, path = arg, arg
			}
			f, err := os.Open(path)
			if err != nil {
				return err
			}
			defer f.Close()
			if err := k.AddFrom(name, f); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return g.Wait()
}

// AddFrom reads a history, a middlebox's log or the named client's event log,
// and tells which by the first line.
func (k *Checker) AddFrom(client string, from io.Reader) error {
	r := bufio.NewReaderSize(from, 64<<10)
	start, _ := r.Peek(r.Size()) // a read error comes back below
	line, _, _ := bytes.Cut(start, []byte("\n"))
	var first struct{ Event any }
	_ = json.Unmarshal(line, &first) // likewise
	switch first.Event {
	case nil:
		return history.Read(r, k.Add)
	case middlebox.EventStart, middlebox.EventFault, middlebox.EventFlowStart, middlebox.EventBurn:
		return history.EachLine(r, func(line []byte) error {
			var e middlebox.Event
			if err := json.Unmarshal(line, &e); err != nil {
				return err
			}
			if e.Version != middlebox.LogVersion {
				return fmt.Errorf("the middlebox's log has version %d, and this build reads version %d", e.Version, middlebox.LogVersion)
			}
			k.Add(e.Record())
			return nil
		})
	}
	return history.ReadEvents(client, r, k.Add)
}

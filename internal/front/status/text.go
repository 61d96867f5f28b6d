package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/front"
)

// FetchTimeout is how long a client may take to give its status.
const FetchTimeout = 5 * time.Second

// Fetch asks the client that listens on addr for its status.
func Fetch(ctx context.Context, addr string, password front.Password) (st report.Status, err error) {
	resp, err := get(ctx, addr, Path, password, FetchTimeout)
	if err != nil {
		return st, err
	}
	defer resp.Body.Close()
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(&st) != nil || st.State == "" {
		return st, fmt.Errorf("what listens on %s gave no status (%s)", addr, resp.Status)
	}
	return st, nil
}

func get(ctx context.Context, addr, path string, password front.Password, timeout time.Duration) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+path, nil)
	if err != nil {
		return nil, err
	}
	req.SetBasicAuth("", string(password))
	// A Transport of its own, to ignore any proxy that the environment names.
	resp, err := (&http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true}}).Do(req)
	if err != nil {
		return nil, fmt.Errorf("no client answers on %s: %w", addr, errors.Unwrap(err))
	}
	if resp.StatusCode == http.StatusUnauthorized {
		resp.Body.Close()
		return nil, fmt.Errorf("the client on %s wants its password", addr)
	}
	return resp, nil
}

// Headline returns the state and its explanation on one line.
func Headline(st report.Status) string {
	state := strings.ReplaceAll(string(st.State), "_", " ")
	if strings.EqualFold(state+".", st.Detail) {
		return state
	}
	return state + ": " + st.Detail
}

// WriteText writes st for a person at a terminal.
func WriteText(out io.Writer, st report.Status) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%s\n\n", Headline(st))
	if st.Warning != "" {
		fmt.Fprintf(w, "warning\t%s\n", st.Warning)
	}
	writeAllowance(w, st.Time, st.Allowance)
	if st.ResumeBy.After(st.Time) {
		fmt.Fprintf(w, "resume\t%s\n", deadline(st.Time, st.ResumeBy, "streams wait until"))
	}
	fmt.Fprintf(w, "session\texit %s, standby %s, streams %d\n", node(st.Exit), node(st.Standby), st.Streams)
	if st.SameMachine {
		fmt.Fprint(w, "\tboth exits run on one machine, so its loss would end the session\n")
	}
	fmt.Fprintf(w, "traffic\t%s down, %s up\n", size(st.BytesReceived), size(st.BytesSent))
	fmt.Fprintf(w, "path\t%d ms round trip, %.0f%% loss\n", st.RTT.Milliseconds(), 100*st.Loss)
	fmt.Fprintf(w, "dials\t%d of %d in the last minute", len(st.Gate.Recent), st.Gate.Limit)
	if st.Gate.Next.After(st.Time) {
		fmt.Fprintf(w, "; %s", deadline(st.Time, st.Gate.Next, "the next at"))
	}
	fmt.Fprint(w, "\n\nCARRIER\tRELAY\tKIND\tSTATE\tRTT\tLOSS\tDOWN\tUP\n")
	for _, c := range st.Carriers {
		if c.State != report.Gone {
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%d ms\t%.0f%%\t%s\t%s\n",
				c.ID, cmp.Or(c.Relay, "hidden"), c.Kind, c.State, c.RTT.Milliseconds(), 100*c.Loss, size(c.BytesReceived), size(c.BytesSent))
		}
	}
	return w.Flush()
}

func deadline(now, t time.Time, words string) string {
	return fmt.Sprintf("%s %s (in %v)", words, t.Local().Format(time.TimeOnly), t.Sub(now).Round(time.Second))
}

func node(id uint16) string {
	if id == 0 {
		return "none"
	}
	return fmt.Sprint(id)
}

func size(n uint64) string {
	value, unit := float64(n)/1000, 0
	for ; value >= 1000 && unit < 3; unit++ {
		value /= 1000
	}
	return fmt.Sprintf("%.1f %cB", value, "kMGT"[unit])
}

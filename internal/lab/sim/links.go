package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/internal/lab/floor"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
)

const (
	// A link trial runs the main job for linkTrialLength.
	linkTrialLength = 30 * second
	// floorFetches are as many as the main job makes in that time.
	floorFetches = 150
	// browsingMbit is about what its fetches, pages and call take from the download.
	browsingMbit = 3.2
)

// A LinkTrial is how the main job fared on a steady link, beside what that link allows.
type LinkTrial struct {
	Seed    uint64
	Network string

	Fetch, Floor    time.Duration // that 95 fetches in 100 kept to
	Page            time.Duration // the median
	Download, Limit float64       // Mbit/s
}

// DrawLink returns a steady link whose rate, round trip, jitter, reordering, bursts and loss each way are all drawn.
func DrawLink(seed uint64) string {
	r := rand.New(rand.NewPCG(seed, 6))
	byDoublings := func(low, high float64) float64 { return low * math.Pow(high/low, r.Float64()) }
	// sometimes is zero for half of all links.
	sometimes := func(most int) int { return r.IntN(2) * (1 + r.IntN(most)) }

	down := byDoublings(10, 100)
	network := fmt.Sprintf("clean,rate-down=%.0fM,rate-up=%.0fM,rtt=%.0fms,queue=%.0fms,loss-down=%d%%,loss-up=%d%%,jitter=%dms",
		down, down/byDoublings(2, 8), byDoublings(30, 400), byDoublings(50, 1000), sometimes(30), sometimes(30), sometimes(60))
	if r.IntN(2) == 0 {
		network += ",jitter-passes=true"
	}
	if share := sometimes(30); share > 0 {
		network += fmt.Sprintf(",reorder=%d%%,reorder-delay=%dms", share, 1+r.IntN(40))
	}
	if burst := sometimes(4); burst > 1 {
		network += fmt.Sprintf(",burst=%d", burst)
	}
	return network
}

// TryLink runs the main job on the link that a seed draws. An error means that a promise was broken.
func TryLink(seed uint64) (LinkTrial, error) {
	t := LinkTrial{Seed: seed, Network: DrawLink(seed)}
	r, err := model.Measure(t.Network, "main-after-idle", 4, linkTrialLength, seed)
	if err != nil {
		return t, fmt.Errorf("seed %d: %w", seed, err)
	}
	t.Fetch, t.Page, t.Download = r.Fetches.Percentile(0.95), r.Pages.Percentile(0.5), r.Transfer

	policy := must(middlebox.Parse(t.Network))
	starts := make([]time.Duration, floorFetches)
	for i := range starts {
		starts[i] = linkTrialLength * time.Duration(i) / floorFetches
	}
	link := floor.Link{Policy: policy, Seed: seed, Subscriber: netip.MustParseAddr("198.18.0.1")}
	t.Floor = model.Waits(link.Fetches(starts, load.DefaultTimeout)).Percentile(0.95)
	t.Limit = policy.Rate[middlebox.Down]*(1-policy.Loss[middlebox.Down])/1e6 - browsingMbit
	return t, nil
}

// Shortfall returns how many times worse than its limit the fetches' wait or the download is, whichever is more.
func (t LinkTrial) Shortfall() float64 {
	return max(t.Fetch.Seconds()/t.Floor.Seconds(), t.Limit/t.Download)
}

// LinkTrials are many of them, the worst first.
type LinkTrials []LinkTrial

// TryLinks runs so many seeds from first, on that many goroutines.
func TryLinks(ctx context.Context, first uint64, links, workers int) (LinkTrials, error) {
	trials := make(LinkTrials, links)
	runs, failed := errgroup.WithContext(ctx)
	runs.SetLimit(workers)
	for i := 0; i < links && failed.Err() == nil; i++ {
		runs.Go(func() (err error) {
			trials[i], err = TryLink(first + uint64(i))
			return err
		})
	}
	if err := cmp.Or(runs.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	slices.SortStableFunc(trials, func(a, b LinkTrial) int { return cmp.Compare(b.Shortfall(), a.Shortfall()) })
	return trials, nil
}

// Print writes the worst few, and the shortfall of the rest.
func (trials LinkTrials) Print(out io.Writer, shown int) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "seed\tshortfall\tfetch p95\tits floor\tpage p50\tdownload\tits limit\tlink")
	for _, t := range trials[:min(shown, len(trials))] {
		fmt.Fprintf(table, "%d\t%.2f\t%v\t%v\t%v\t%.1f Mbit/s\t%.1f Mbit/s\t%s\n",
			t.Seed, t.Shortfall(), load.Wait(t.Fetch), load.Wait(t.Floor), load.Wait(t.Page), t.Download, t.Limit, t.Network)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "\nshortfall: %.2f at the median, and %.2f for one link in ten\n", trials[len(trials)/2].Shortfall(), trials[len(trials)/10].Shortfall())
	return err
}

package sim

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// playSeeds plays so many seeds from first, on that many goroutines, and returns the results in order.
func playSeeds[Result any](ctx context.Context, first uint64, seeds, workers int, play func(seed uint64) (Result, error)) ([]Result, error) {
	results := make([]Result, seeds)
	playing, failed := errgroup.WithContext(ctx)
	playing.SetLimit(workers)
	for i := 0; i < seeds && failed.Err() == nil; i++ {
		playing.Go(func() (err error) {
			results[i], err = play(first + uint64(i))
			return err
		})
	}
	if err := cmp.Or(playing.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	return results, nil
}

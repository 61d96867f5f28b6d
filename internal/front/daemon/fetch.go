package daemon

import (
	"context"
	"errors"
	"log"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front/core"
)

// The wait between two fetches of a short address doubles from the first of these to the last.
const firstRefetch, lastRefetch = 2 * time.Second, 30 * time.Second

func isAddress(invite string) bool {
	pasted, _ := fleet.ParsePasted(invite) // one that is unreadable is no address
	return pasted.Address != nil
}

// startClient goes on trying a short address that does not answer, since a router starts before its link is up.
// It returns no Keeper and no error if ctx ends meanwhile.
func startClient(ctx context.Context, config client.Config, log *log.Logger) (*core.Keeper, error) {
	for wait := firstRefetch; ; wait = min(2*wait, lastRefetch) {
		keeper, err := core.StartClient(ctx, config)
		if !errors.Is(err, client.ErrAddressUnreachable) {
			return keeper, err
		}
		if ctx.Err() == nil {
			log.Printf("%v; trying again in %v", err, wait)
		}
		if !ctxtime.Sleep(ctx, wait) {
			return nil, nil
		}
	}
}

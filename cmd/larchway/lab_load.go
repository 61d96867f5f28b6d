package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

func init() {
	var (
		user               = load.User{Stats: new(load.Stats)}
		mix                load.Mix
		proxy, historyFile string
		duration           time.Duration
		seed               uint64
		asJSON             bool
	)
	cmd := &cobra.Command{
		Use:   "load",
		Short: "Send checked traffic through any proxy and report the waits",
		Long: `Send traffic through a proxy to a lab origin, check every byte, and report the
waits, the goodput and the call's quality. With no activity named it plays the
main job: 5 fetches and 1 page a second, a call and a download.

The exit status is 0 only if every byte was right and nothing broke or failed.`,
		Example: `  larchway lab load --proxy 127.0.0.1:1080 --origin 198.18.3.1:8000 --for 200s
  larchway lab load --proxy direct --uploads 1 --fetches 20 --json`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if mix == (load.Mix{HalfCloseDelay: mix.HalfCloseDelay}) {
				mix = load.MainJob
			}
			if err := mix.Validate(); err != nil {
				return err
			}
			if duration <= 0 || duration > 24*time.Hour || user.Timeout <= 0 || user.OneWay < 0 {
				return errors.New("--for must be above 0 and at most 24h, --timeout above 0, and --one-way not negative")
			}
			if _, _, err := net.SplitHostPort(user.Origin); err != nil {
				return fmt.Errorf("--origin: %w", err)
			}
			user.Dial, err = load.ParseProxy(proxy)
			if err != nil {
				return err
			}
			user.History, err = history.Create(historyFile)
			if err != nil {
				return err
			}
			user.Run(cmd.Context(), mix, duration, seed)
			result := user.Stats.Result()
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			} else {
				err = result.Table(cmd.OutOrStdout())
			}
			return errors.Join(err, user.History.Close(), result.Err())
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&proxy, "proxy", "socks5://127.0.0.1:1080", "socks5://HOST:PORT, http://HOST:PORT or direct")
	f.StringVar(&user.Origin, "origin", "127.0.0.1:8000", "the lab origin's `address`, as the far end reaches it")
	f.DurationVar(&duration, "for", 30*time.Second, "how long new requests arrive")
	f.Float64Var(&mix.Fetches, "fetches", 0, "10 KB fetches a second")
	f.Float64Var(&mix.Pages, "pages", 0, "300 KB pages a second")
	f.Float64Var(&mix.BigPages, "big-pages", 0, "2.2 MB pages a second")
	f.Float64Var(&mix.Echoes, "echoes", 0, "100 KB echoes a second")
	f.Float64Var(&mix.HalfCloses, "half-closes", 0, "100 KB uploads a second that close and then wait for a reply")
	f.DurationVar(&mix.HalfCloseDelay, "half-close-delay", time.Second, "how long that reply takes")
	f.IntVar(&mix.Calls, "calls", 0, "calls at once")
	f.IntVar(&mix.VideoCalls, "video-calls", 0, "video calls at once")
	f.IntVar(&mix.Downloads, "downloads", 0, "endless downloads at once")
	f.IntVar(&mix.Uploads, "uploads", 0, "endless uploads at once")
	f.IntVar(&mix.Videos, "videos", 0, "2 Mbit/s videos at once")
	f.IntVar(&mix.Chats, "chats", 0, "idle connections with a small message every 20 s or so")
	f.DurationVar(&user.Timeout, "timeout", load.DefaultTimeout, "when a fetch or a page fails")
	f.DurationVar(&user.OneWay, "one-way", 0, "the path's one-way delay, for judging calls (default: the least seen)")
	f.Uint64Var(&seed, "seed", 1, "seed of the arrival times and the pages' shapes")
	f.BoolVar(&asJSON, "json", false, "print the result as JSON")
	f.StringVar(&historyFile, "history", "", "record every stream and call in this `file`, for lab check")
	f.StringVar(&user.Name, "client", "u1", "the subscriber's `name` in the history")
	lab.AddCommand(cmd)
}

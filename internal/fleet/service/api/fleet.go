package api

import (
	"cmp"
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet/service/watch"
)

// fleet does not wait for the exits, since it matters most when they are down.
func (s *server) fleet(c *call) (any, error) {
	q, err := c.query()
	if err != nil {
		return nil, err
	}
	span, err := time.ParseDuration(cmp.Or(q.get("span"), "1h"))
	if err != nil || span <= 0 || span > watch.Memory {
		return nil, errors.New("span is a time of up to 24h, such as 90m")
	}
	return s.watcher.View(c.Context(), span)
}

package api

import (
	"encoding/json"
	"fmt"
	"math"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// textOf returns a JSON string without its quotes, and any other value as it is written.
func textOf(value []byte) string {
	var text string
	if json.Unmarshal(value, &text) != nil {
		return string(value)
	}
	return strings.TrimSpace(text)
}

// An amount is bytes or seconds. Bots work those out in floating point, so it may have a fraction, which is dropped.
// They also take them from forms, so it may come as text.
type amount uint64

func (a *amount) UnmarshalJSON(value []byte) error {
	if string(value) == "null" {
		return nil
	}
	f, err := strconv.ParseFloat(textOf(value), 64)
	if err != nil || math.IsNaN(f) {
		return fmt.Errorf("%s is not a number", value)
	} else if f < 0 || f >= 1<<53 {
		return fmt.Errorf("%s is negative or too large", value)
	}
	*a = amount(f)
	return nil
}

// A moment is written as parseMoment takes it.
type moment time.Time

func (m *moment) UnmarshalJSON(value []byte) error {
	if string(value) == "null" {
		return nil
	}
	t, err := parseMoment(textOf(value))
	if err == nil && t.Unix() > math.MaxUint32 {
		return fmt.Errorf("%s is after 2106", value)
	}
	*m = moment(t)
	return err
}

// Marzban takes a number above this for milliseconds.
const latestInSeconds = 2e10

// parseMoment reads Unix time, or a date or time in ISO 8601 that is in UTC unless it says otherwise. The number 0 is the zero time.
func parseMoment(text string) (time.Time, error) {
	var n amount
	if n.UnmarshalJSON([]byte(text)) == nil {
		switch {
		case n == 0:
			return time.Time{}, nil
		case n > latestInSeconds:
			return time.UnixMilli(int64(n)).UTC(), nil
		}
		return time.Unix(int64(n), 0).UTC(), nil
	}
	for _, clock := range []string{"T15:04:05", " 15:04:05", "T15:04", " 15:04", ""} {
		for _, zone := range []string{"", "Z07:00", "Z0700"} {
			if t, err := time.Parse(time.DateOnly+clock+zone, text); err == nil {
				return t.UTC(), nil
			}
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time; write it as 2030-12-31T12:00:00", text)
}

// A query is a request's parameters.
type query url.Values

// query fails if a parameter cannot be read. To pass over one would widen a list.
func (c *call) query() (query, error) {
	values, err := url.ParseQuery(c.URL.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the query cannot be read: %w", err)
	}
	return query(values), nil
}

// get returns a parameter's last value, as Marzban does.
func (q query) get(name string) string {
	if len(q[name]) == 0 {
		return ""
	}
	return q[name][len(q[name])-1]
}

// A span is the time between two moments, both included.
type span struct{ from, to time.Time }

func (s span) has(t time.Time) bool { return !t.Before(s.from) && !t.After(s.to) }

// span reads two parameters. Without them it is the last 30 days, as in Marzban.
func (q query) span(now time.Time, fromName, toName string) (s span, err error) {
	s = span{now.AddDate(0, 0, -30), now}
	if text := q.get(fromName); text != "" {
		s.from, err = parseMoment(text)
		if err != nil {
			return s, fmt.Errorf("%s: %w", fromName, err)
		}
	}
	if text := q.get(toName); text != "" {
		s.to, err = parseMoment(text)
		if err != nil {
			return s, fmt.Errorf("%s: %w", toName, err)
		} else if s.to.Before(s.from) {
			return s, errDates
		}
	}
	return s, nil
}

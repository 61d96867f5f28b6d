package authority

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// ParseExpiry reads a time from now ("90d", "12h"), a date, which means its
// first instant in UTC, or an RFC 3339 time. Empty text is no expiry.
func ParseExpiry(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	var at time.Time
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		at = now.UTC().AddDate(0, 0, int(days))
	} else if d, err := time.ParseDuration(text); err == nil {
		at = now.Add(d)
	} else if at, err = time.Parse(time.DateOnly, text); err != nil {
		if at, err = time.Parse(time.RFC3339, text); err != nil {
			return time.Time{}, fmt.Errorf("expiry %q: write it as 90d, 12h, 2030-12-31 or 2030-12-31T18:00:00Z", text)
		}
	}
	if !at.After(now) {
		return time.Time{}, fmt.Errorf("expiry %q: it is not in the future", text)
	}
	return at, nil
}

// ParseQuota reads a size such as "50GB" into megabytes. Empty text is no limit.
func ParseQuota(text string) (uint32, error) {
	if text == "" {
		return 0, nil
	}
	n, err := humanize.ParseBytes(text)
	if err != nil || strings.Contains(text, ",") || n < 1e6 || n/1e6 > math.MaxUint32 { // 1,5GB would be read as 15
		return 0, fmt.Errorf("quota %q: write it as 500MB, 50GB or 1.5TB", text)
	}
	return uint32(n / 1e6), nil
}

// ParseSessions reads a limit on an account's sessions. Empty text is none of its own.
func ParseSessions(text string) (uint16, error) {
	n, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 16)
	if err != nil {
		return 0, fmt.Errorf("max-sessions %q: write a whole number up to %d", text, math.MaxUint16)
	}
	return uint16(n), nil
}

// A rate must say "bit": 20MB and 20Mb differ eightfold.
var ratePattern = regexp.MustCompile(`(?i)^(\d+(?:\.\d+)?) ?([kmg])bit(?:/s)?$`)

// ParseRate reads a rate such as "20mbit" into kbit/s. Empty text is no limit.
func ParseRate(text string) (uint32, error) {
	if text == "" {
		return 0, nil
	}
	if m := ratePattern.FindStringSubmatch(text); m != nil {
		n, err := strconv.ParseFloat(m[1], 64)
		kbit := math.Round(n * math.Pow(1000, float64(strings.Index("kmg", strings.ToLower(m[2])))))
		if err == nil && kbit >= 1 && kbit <= math.MaxUint32 {
			return uint32(kbit), nil
		}
	}
	return 0, fmt.Errorf("rate %q: write it as 500kbit, 20mbit or 1.5gbit", text)
}

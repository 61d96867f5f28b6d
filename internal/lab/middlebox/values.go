package middlebox

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// This file reads the values of settings and faults. The bounds keep the
// engine's arithmetic from overflowing.
const (
	maxDuration = 1000 * time.Hour
	maxNumber   = 1e12
)

var errUnknownKey = errors.New("unknown key")

func fields(s string) []string {
	return strings.FieldsFunc(s, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
}

func parseDuration(dst *time.Duration, s string) error {
	d, err := time.ParseDuration(s)
	if err != nil || d < 0 || d > maxDuration {
		return errors.New("want a duration such as 100ms")
	}
	*dst = d
	return nil
}

// parseNumber reads a number of at least least, with an optional decimal k, M or G.
func parseNumber(dst *float64, s string, least float64, want string) error {
	scale := 1.0
	if i := strings.IndexAny(s, "kKMG"); i >= 0 && i == len(s)-1 {
		scale = map[byte]float64{'k': 1e3, 'K': 1e3, 'M': 1e6, 'G': 1e9}[s[i]]
		s = s[:i]
	}
	f, err := strconv.ParseFloat(s, 64)
	if f *= scale; err != nil || !(f >= least && f <= maxNumber) {
		return errors.New("want " + want)
	}
	*dst = f
	return nil
}

func parseRate(dst *float64, s string) error {
	if s == "0" {
		*dst = 0
		return nil
	}
	return parseNumber(dst, strings.TrimSuffix(s, "bit"), 1e3, "bits a second, such as 128k or 20M, or 0 for no limit")
}

func parseShare(dst *float64, s string) error {
	number, percent := strings.CutSuffix(s, "%")
	f, err := strconv.ParseFloat(number, 64)
	if percent {
		f /= 100
	}
	if err != nil || !(f >= 0 && f <= 1) {
		return errors.New("want a share such as 0.3 or 30%")
	}
	*dst = f
	return nil
}

func parseCount(dst *int, s string, least int) error {
	var f float64
	err := parseNumber(&f, strings.TrimSuffix(s, "B"), float64(least), fmt.Sprintf("a number of at least %d", least))
	*dst = int(min(f, math.MaxInt32))
	return err
}

func parseRange(dst *Range, s string) error {
	low, high, ok := strings.Cut(s, "-")
	if !ok {
		high = low
	}
	if err := checkUnits(low, high); err != nil {
		return err
	}
	if parseCount(&dst.Min, low, 1) != nil || parseCount(&dst.Max, high, dst.Min) != nil {
		return errors.New("want a number, or a range such as 16KB-20KB")
	}
	return nil
}

// checkUnits refuses a range such as 16-20KB or 1-30%. People mean the unit for
// both ends, and without it the first would be 16 bytes, or 100%.
func checkUnits(low, high string) error {
	const digits = "0123456789."
	if unit := strings.TrimLeft(high, digits); unit != "" && unit != "B" && strings.Trim(low, "0.") != "" && strings.Trim(low, digits) == "" {
		return fmt.Errorf("give both ends a unit, as in %s%s-%s", low, unit, high)
	}
	return nil
}

// parseList reads values joined by +, or the word that stands for an empty list.
func parseList[L ~[]T, T any](dst *L, s, empty string, parse func(*T, string) error) error {
	*dst = nil
	if s == empty {
		return nil
	}
	for word := range strings.SplitSeq(s, "+") {
		var v T
		if err := parse(&v, word); err != nil {
			return fmt.Errorf("%w, or %s", err, empty)
		}
		*dst = append(*dst, v)
	}
	return nil
}

func parseBool(dst *bool, s string) (err error) {
	*dst, err = strconv.ParseBool(s)
	if err != nil {
		return errors.New("want true or false")
	}
	return nil
}

func parseDirs(dst *Dirs, s string) error {
	for _, d := range []Dirs{Both, UpOnly, DownOnly} {
		if s == d.String() {
			*dst = d
			return nil
		}
	}
	return errors.New("want up, down or both")
}

// namesRelay reports whether s is a relay's position, or an address and port.
func namesRelay(s string) bool {
	n, _ := strconv.Atoi(s)
	_, err := netip.ParseAddrPort(s)
	return n > 0 || err == nil
}

package schedule

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

func anHour(seed uint64, faults ...string) Config {
	c := Config{Clients: 100, For: time.Hour, Faults: faults, Pace: 1}
	c.Exits, c.Relays, c.Seed = 4, 12, seed
	return c
}

func TestASeedDecidesThePlan(t *testing.T) {
	plan := anHour(1, Classes...).Plan()
	if !reflect.DeepEqual(plan, anHour(1, Classes...).Plan()) || reflect.DeepEqual(plan, anHour(2, Classes...).Plan()) {
		t.Error("the plan does not follow the seed")
	}
	cuts := slices.DeleteFunc(plan, func(s Step) bool { return s.Action != Cut })
	if !reflect.DeepEqual(cuts, anHour(1, "partitions").Plan()) {
		t.Error("leaving the other faults out changed the partitions")
	}
}

func TestAnHourHasEveryFault(t *testing.T) {
	var kinds []string
	for _, s := range anHour(1, Classes...).Plan() {
		kinds = append(kinds, fmt.Sprintf("%.1s %s %s", s.Node, s.Action, s.Arg))
		if s.At+s.For > time.Hour {
			t.Errorf("%v outlasts the run", s)
		}
	}
	want := []string{"r fault burn", "u rebind", "u move", "u clock -", " weather mtu", "e cut to", "e cut from", "e cut both"}
	for _, fault := range []string{"freeze", "hold", "throttle", "reset", "blackout", "clear"} {
		want = append(want, "u fault "+fault)
	}
	for _, role := range []string{"e", "r", "u"} {
		want = append(want, role+" kill same", role+" kill empty", role+" kill old", role+" pause", role+" stop")
	}
	for _, w := range want {
		if !slices.ContainsFunc(kinds, func(k string) bool { return strings.HasPrefix(k, w) }) {
			t.Errorf("no step is %q", w)
		}
	}
}

func TestWeatherIsUndone(t *testing.T) {
	for _, profile := range []string{"open", "lossy,burst=5", "tcp-only,burst=20ms,police=1M"} {
		want, err := middlebox.Parse(profile)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range anHour(1, "weather").Plan() {
			got := want
			if err := got.Set(s.Arg + " " + want.Usual()); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s after %v: %+v, %v", profile, s, got, err)
			}
		}
	}
}

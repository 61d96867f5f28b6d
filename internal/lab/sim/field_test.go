package sim

import (
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

func TestASeedDecidesAVisitWhereverItRuns(t *testing.T) {
	t.Parallel()
	field := must(BrowseField(t.Context(), FieldNetwork, 1, 3, 2))
	alone := must(Browse(FieldNetwork, 3, nil))
	if len(alone.Fetches) == 0 || !reflect.DeepEqual(field[2].Fetches, alone.Fetches) {
		t.Errorf("among others %v, and alone %v", field[2].Fetches, alone.Fetches)
	}
	if field[0].Link.RTT == field[1].Link.RTT {
		t.Errorf("two users drew %v", field[0].Link)
	}
}

func TestOnASteadyLinkAFetchIsJustAboveItsFloor(t *testing.T) {
	t.Parallel()
	figures := Field{must(Browse("clean", 1, nil))}.Fetches(newcomerFor, visitLength)
	floor, wait := figures.Floor.P50.Milliseconds(), figures.Wait.P50.Milliseconds()
	if floor < 205 || floor > 210 || wait < floor || wait > floor+30 {
		t.Errorf("the median fetch took %.0f ms, and its floor is %.0f", wait, floor)
	}
}

func TestFetchesThatNeverEndHaveFailed(t *testing.T) {
	t.Parallel()
	field := Field{must(Browse("clean; 30s: blackout for=10m", 1, nil))}
	early, late := field.Fetches(0, newcomerFor), field.Fetches(31*second, visitLength)
	if early.Wait.Failed > 0 || late.Wait.Count == 0 || late.OverFloor.Failed != late.Wait.Count {
		t.Errorf("before the blackout %+v, and in it %+v", early, late)
	}
}

func TestTheSimulatorRefusesBoxesThatItCannotModel(t *testing.T) {
	if _, err := Browse("tcp-only,tcp-reassemble=true", 1, nil); !errors.Is(err, middlebox.ErrNeedsPackets) {
		t.Errorf("got %v", err)
	}
}

func TestTheFieldReportTakesEachFetchOverItsOwnFloor(t *testing.T) {
	const ms = load.Wait(time.Millisecond)
	field := Field{
		{Seed: 7, Fetches: []TimedFetch{{Start: second, Wait: 900 * ms, Floor: 200 * ms}}},
		{Seed: 8, Fetches: []TimedFetch{{Start: minute, Wait: 1000 * ms, Floor: 950 * ms}}},
	}
	var out strings.Builder
	if err := field.Print(&out); err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{"each over its floor 2 0 50 ms 700 ms", "first 20s 1 0 900 ms", "later fetches 1 0 1000 ms", "seed 8: slowest fetch 1000 ms"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
}

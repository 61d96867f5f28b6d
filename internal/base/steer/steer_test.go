package steer

import (
	"reflect"
	"testing"
)

func TestAReportSurvivesItsEncodingWhereNumbersWrap(t *testing.T) {
	want := Report{
		Serial: 1, Flags: HasSample | HasThrough, Clock: 2, Least: 3, Taken: 4, Room: 5, TakenAt: 6, Through: 7,
		Sample: Sample{8, 9, 10}, Counts: Counts{11, 12, 13, 14, 15}, Firsts: []First{{1<<32 - 9, true}, {4, false}},
	}
	var got Report
	b := want.Append(nil)
	if !got.Parse(b) || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if got.Parse(b[:len(b)-1]) || got.Parse(b[:10]) {
		t.Error("part of a report was taken")
	}
}

package history

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestConcatenatedHistoriesReadBack(t *testing.T) {
	at := time.Date(2026, 3, 1, 12, 0, 0, 123456789, time.UTC)
	want := []Record{
		{Time: at, Client: "u1", Stream: &Stream{Side: App, ID: 1<<64 - 1, Start: at, Read: 5, WrongAt: new(int64(0))}},
		{Time: at, Datagrams: &Datagrams{Side: Dest, ID: 7, Start: at, Duplicates: 1}},
		{Time: at, Client: "u1", Flow: &Flow{What: FlowOpen, Proto: "udp", Src: "a:1", Dst: "b:2"}},
		{Time: at, Fault: &Fault{Kind: Kill, Role: "exit", Target: "e1"}},
	}
	var file bytes.Buffer
	for _, r := range want {
		w := NewWriter(&file)
		w.Add(r)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	var got []Record
	if err := Read(&file, func(r Record) { got = append(got, r) }); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v, want %+v", got, want)
	}
}

func TestParseEvent(t *testing.T) {
	r, err := ParseEvent("u1", []byte(`{"time":"2026-03-01T12:00:00.5Z","event":"stream_reset","stream":4,"up_delivered":9,"up_exact":true,"other":1}`))
	want := Event{Name: "stream_reset", Stream: 4, UpDelivered: 9, UpExact: true}
	if err != nil || r.Client != "u1" || *r.Event != want {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestBadFilesAreNamed(t *testing.T) {
	const head = `{"larchway_history":1}` + "\n"
	for file, want := range map[string]string{
		"":                                       "not a history",
		`{"event":"dial"}`:                       "not a history",
		`{"larchway_history":2}`:                 "version 2",
		head + `{"time":`:                        "line 2",
		head + `{"time":"2026-03-01T12:00:00Z"}`: "exactly one",
		head + `{"fault":{}}`:                    "no time",
	} {
		if err := Read(strings.NewReader(file), func(Record) {}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", file, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(`{"larchway_history":1}` + "\n" + `{"time":"2026-03-01T12:00:00Z","stream":{"side":"app","id":"1"}}`)
	f.Add(`{"time":"2026-03-01T12:00:00Z","event":"dial"}`)
	f.Fuzz(func(t *testing.T, file string) {
		valid := func(r Record) {
			if err := r.validate(); err != nil {
				t.Error(err)
			}
		}
		_ = Read(strings.NewReader(file), valid)
		_ = ReadEvents("u1", strings.NewReader(file), valid)
	})
}

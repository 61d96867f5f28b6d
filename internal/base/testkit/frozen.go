package testkit

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"
)

// Frozen returns what a file of JSON holds, and fails the test unless T reads
// every field of it. So a format that has been released stays readable.
func Frozen[T any](t testing.TB, path string) (v T) {
	t.Helper()
	d := json.NewDecoder(bytes.NewReader(Must(os.ReadFile(path))))
	d.DisallowUnknownFields()
	Check(t, d.Decode(&v))
	return v
}

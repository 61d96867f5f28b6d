package model

import (
	"reflect"
	"testing"
	"time"
)

func TestASeedDecidesARun(t *testing.T) {
	measure := func(seed uint64) Result {
		r, err := Measure("hostile,rate-down=8M", "main-upload", 4, 8*time.Second, seed)
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	first := measure(1)
	if first.Transfer == 0 || first.Fetches.Percentile(1) > time.Minute {
		t.Errorf("the job did not run: %+v", first)
	}
	if !reflect.DeepEqual(first, measure(1)) || reflect.DeepEqual(first, measure(2)) {
		t.Error("the same seed gave another run, or another seed the same")
	}
}

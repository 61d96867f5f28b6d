package recent

import "testing"

func TestKeepsTheLatestAndNoMoreThanTwice(t *testing.T) {
	const keep = 5
	var m Map[int, int]
	for i := range 100 {
		m.Put(i, -i, keep)
		for key := range i + 1 {
			value, ok := m.Get(key)
			if age := i - key; age < keep && (!ok || value != -key) || age >= 2*keep && ok {
				t.Fatalf("after %d, key %d gives %d, %v", i, key, value, ok)
			}
		}
	}
}

package identity

import (
	"regexp"
	"testing"
)

func TestNamesHaveNoCommonShape(t *testing.T) {
	const n = 5000
	host := regexp.MustCompile(`^([a-z0-9]+(-[a-z0-9]+)*\.)+[a-z]+$`)
	alternating := regexp.MustCompile(`^(www\.|cdn\.|app\.|api\.)?([^aeiou][aeiou]){3}([^aeiou][aeiou]?)?\.[a-z]+$`)
	vowels, consonants := regexp.MustCompile(`[aeiou]`), regexp.MustCompile(`[b-z]`)
	shapes, caught := map[string]int{}, 0
	for i := range n {
		name := Seed{byte(i), byte(i >> 8)}.Name()
		if !host.MatchString(name) || len(name) > maxName {
			t.Fatalf("%q is no short host name", name)
		}
		if alternating.MatchString(name) {
			caught++
		}
		shape := consonants.ReplaceAllString(vowels.ReplaceAllString(name, "a"), "b")
		if shapes[shape]++; shapes[shape] == n/100 {
			t.Errorf("one name in a hundred has the shape %s", shape)
		}
		if i < 12 {
			t.Log(name)
		}
	}
	if t.Logf("%d shapes; %d names alternate consonants and vowels", len(shapes), caught); caught > n/20 {
		t.Error("that is too many")
	}
}

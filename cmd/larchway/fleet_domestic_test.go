package main

import (
	"os"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestARefusedDomesticListLeavesTheEarlierOne(t *testing.T) {
	d := newDesk(t)
	for name, text := range map[string]string{"names": "\ufeffBank.RU\r\nрф\r\n", "ranges": "5.8.0.0/16\n10.0.0.0/8\n", "wide": "a.ru\n\n0.0.0.0/0\n", "empty": "# none\n"} {
		testkit.Check(t, os.WriteFile(name, []byte(text), 0o600))
	}
	d.run("fleet domestic --offline --file names --file ranges")
	d.contains("the warning", d.said, "10.0.0.0/8")
	d.contains("the summary", d.said, "2 names and 1 address ranges. It includes every site under: рф.")
	d.refuses("fleet domestic --offline --file wide", "wide: line 3: 0.0.0.0/0 is wider")
	d.refuses("fleet domestic --offline --file empty", "names no site")
	equal(t, "the list", d.run("fleet domestic --offline"), "5.8.0.0/16\nbank.ru\nxn--p1ai\n")
	d.run("fleet domestic --offline --withdraw")
	equal(t, "the list", d.run("fleet domestic --offline"), "")
}

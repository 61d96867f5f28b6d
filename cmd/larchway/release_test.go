//go:build linux

package main

import (
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
)

func TestAReleasesDownloadsSuitThePages(t *testing.T) {
	const version, base = "1.2.3-rc1+git1", "https://example.org/get/"
	dist := t.TempDir()
	gather := func() ([]byte, error) {
		cmd := exec.Command("../../packaging/release/gather.sh", version, dist, base)
		cmd.Env = append(os.Environ(), "KEYSTORE=key")
		return cmd.Output()
	}
	if _, err := gather(); err == nil {
		t.Error("a release was made of nothing")
	}
	const build = `mkdir openwrt entware; for v in $1 1.2.2; do touch larchway-$v{,-test}.apk larchway-setup-$v-{amd,arm}64.exe larchway-$v-{linux,darwin}-{amd,arm}64.tar.gz \
		larchway-$v-windows-amd64.zip larchway_${v}_amd64.deb openwrt/larchway-client_${v}_{arm,arm64,mipsle}.{ipk,apk} entware/larchway-client_${v}_entware-{aarch64,mips,mipsel}.ipk; done`
	inFolder := func(dir string, command ...string) string {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = dir
		return string(testkit.Must(cmd.Output()))
	}
	inFolder(dist, "bash", "-c", build, "bash", version)

	var flags []string
	for _, match := range regexp.MustCompile(`--download '(.*)'`).FindAllSubmatch(testkit.Must(gather()), -1) {
		flags = append(flags, string(match[1]))
	}
	pages := authority.Pages{Downloads: parseDownloads(flags)}
	testkit.Check(t, pages.Validate())
	equal(t, "the downloads", len(pages.Downloads), 14)
	for _, d := range pages.Downloads {
		testkit.Must(os.Stat(filepath.Join(dist, "release", testkit.Must(url.PathUnescape(strings.TrimPrefix(d.URL, base))))))
	}
	checked := inFolder(filepath.Join(dist, "release", version), "sha256sum", "--check", "SHA256SUMS")
	equal(t, "this version's files, with VERSION", strings.Count(checked, ": OK"), 19)

	testkit.Check(t, os.Remove(filepath.Join(dist, "larchway_"+version+"_amd64.deb")))
	if _, err := gather(); err == nil {
		t.Error("a release was made without its Debian packages")
	}
}

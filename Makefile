# "make" builds ./larchway, "make test" runs the tests, and "make dist" writes
# archives and Debian packages to dist/. They need Go; dist also needs tar and zip.
# "make release" builds those, both apps and the routers' packages.

# A tag such as v1.2.3 gives the version; otherwise it is the commit's time and hash.
VERSION ?= $(or $(patsubst v%,%,$(shell git describe --tags --exact-match --match 'v[0-9]*' 2>/dev/null)), \
	$(shell TZ=UTC git log -1 --date=format-local:%Y%m%d%H%M --format=0.0.0+git%cd.%h 2>/dev/null),0.0.0)
TARGETS ?= linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64 windows-arm64
NFPM    ?= go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0

version  := $(strip $(VERSION))
build    := CGO_ENABLED=0 go build -trimpath -ldflags '-s -w -X main.version=$(version)'
# The client speaks no HTTP/2 through net/http, and makes few repairs (journal/a-smaller-client.md).
client   := -tags nethttpomithttp2,singlerepair ./cmd/larchway-client
manual   := $(wildcard README.md CHANGELOG.md LICENSE docs)
archives := $(TARGETS:%=archive-%)
debs     := $(patsubst linux-%,deb-%,$(filter linux-%,$(TARGETS)))

.PHONY: larchway larchway-client test dist clean completions $(archives) $(debs)

larchway:
	$(build) -o $@ ./cmd/larchway

larchway-client:
	$(build) -o $@ $(client)

test:
	go test ./...

dist: $(archives) $(debs)
	cd dist && $(if $(shell command -v sha256sum),sha256sum,shasum -a 256) larchway[-_]$(version)[-_]* > SHA256SUMS

completions:
	mkdir -p dist/stage/completions
	$(build) -o dist/stage/larchway ./cmd/larchway
	for shell in bash zsh fish; do dist/stage/larchway completion $$shell > dist/stage/completions/larchway.$$shell || exit; done

$(archives): name = larchway-$(version)-$*
$(archives): target = GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) GOARM=7
$(archives): archive-%: completions
	rm -rf dist/stage/$(name) dist/$(name).*
	$(target) $(build) -o dist/stage/$(name)/ ./cmd/larchway
	$(target) $(build) -o dist/stage/$(name)/ $(client)
	cp -R $(manual) dist/stage/completions packaging/recipes $(if $(filter linux-%,$*),packaging/systemd packaging/sysctl.conf packaging/move-hook.sample) dist/stage/$(name)/
	cd dist/stage && $(if $(filter windows-%,$*),zip -qr ../$(name).zip,tar -czf ../$(name).tar.gz) $(name)

$(debs): deb-%: archive-linux-%
	VERSION=$(version) ARCH=$(patsubst arm,arm7,$*) STAGE=dist/stage/larchway-$(version)-linux-$* \
		$(NFPM) package --config packaging/nfpm.yaml --packager deb --target dist/

clean:
	rm -rf larchway larchway-client dist

include packaging/*/*.mk

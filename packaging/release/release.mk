# "make release" builds every download, and gathers them in dist/release/VERSION. See docs/operate/clients.md.

# The address at which dist/release will be served.
DOWNLOADS_URL ?= https://example.org/larchway

.PHONY: release
release:
	$(MAKE) VERSION=$(version) DIST=dist apk windows dist openwrt entware
	$(MAKE) VERSION=$(version) DIST=dist windows WINDOWS_ARCH=arm64
	packaging/release/gather.sh $(version) dist '$(DOWNLOADS_URL)'

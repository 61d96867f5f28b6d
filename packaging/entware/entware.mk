# "make entware" writes the client's packages for Keenetic routers to dist/entware. See docs/operate/clients.md.

DIST ?= dist
KEENETICS ?= aarch64 mips mipsel

keenetics := $(KEENETICS:%=entware-%)

.PHONY: entware $(keenetics)
entware: $(keenetics)

# The files have Entware's names for the processors. No MIPS model has a floating-point unit.
$(keenetics): export PROGRAM = $(DIST)/stage/entware-$*/larchway-client
$(keenetics): entware-%:
	GOOS=linux GOARCH=$(subst aarch64,arm64,$(subst mipsel,mipsle,$*)) GOMIPS=softfloat $(build) -o $(PROGRAM) $(client)
	mkdir -p $(DIST)/entware
	VERSION=$(version) $(NFPM) package --config packaging/entware/nfpm.yaml --target $(DIST)/entware/larchway-client_$(version)_entware-$*.ipk

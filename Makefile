GOLANGCI_LINT_VERSION := 2.12.2
MODULE := github.com/kovarra-orbital/passvpn

.PHONY: build dist guest-kernel test test-32bit test-arm64 test-guest test-known-bugs test-known-bugs-slow test-mutations test-race lint tools

build:
	go build -o bin/ ./cmd/...

PACKAGES = $(filter-out $(MODULE)/test,$(shell go list -e ./...))
PARALLELISM ?= $(shell echo $$((4 + $$(getconf _NPROCESSORS_ONLN) / 4)))
# The seed of the property tests. With 0, each run takes another.
export RAPID_SEED ?= 1

# The acceptance tests run clusters in real time, so they get the machine to themselves.
test:
	go test -p $(PARALLELISM) $(TEST_FLAGS) $(PACKAGES)
	go test -count 1 -parallel $(PARALLELISM) -timeout 30m $(TEST_FLAGS) ./test

# The race detector takes minutes on these packages, whose tests share no memory between goroutines, except for one that test-race names.
SEQUENTIAL_PACKAGES := bench/command bench/generate control custody custody/statemachine link node/linkdriver orbit replication sim/deterministic
RACE_PACKAGES = $(filter-out $(SEQUENTIAL_PACKAGES:%=$(MODULE)/internal/%),$(PACKAGES))
# These acceptance tests run again with the race detector in every node process.
RACE_TESTS := TestToolsWithoutRootThroughConnectAndProxy|TestConnectionSurvivesRestartOfEachNodeOnItsPath|TestPassReportsAndUsageSurviveGatewayCrashes

# The tests of cli/filecmd run one after another, for several minutes with the race detector, so two processes divide them.
RUN_RACE = go test -race -vet off -timeout 30m $(TEST_FLAGS)
FIRST_FILE_TESTS := ^Test[A-O]

test-race:
	$(RUN_RACE) -run '$(FIRST_FILE_TESTS)' ./internal/cli/filecmd & first=$$!; \
	$(RUN_RACE) -skip '$(FIRST_FILE_TESTS)' ./internal/cli/filecmd & second=$$!; \
	$(RUN_RACE) -p $(PARALLELISM) $(filter-out $(MODULE)/internal/cli/filecmd,$(RACE_PACKAGES)); status=$$?; \
	wait $$first || status=1; wait $$second || status=1; exit $$status
	$(RUN_RACE) -run TestViewIgnoresLaterCommands ./internal/custody/statemachine
	go test -race -vet off -count 1 -run '$(RACE_TESTS)' $(TEST_FLAGS) ./test

# Flight computers are often 32-bit. The packages that count bytes run natively as 386, and the ARM executable runs under qemu-arm.
ONBOARD_PACKAGES := link hop segment segmentcache custody admission shard history wal replication tcp filetransfer agent delta update node/modem

test-32bit:
	GOARCH=386 go test -p $(PARALLELISM) $(TEST_FLAGS) $(ONBOARD_PACKAGES:%=./internal/%/...)
	CGO_ENABLED=0 GOARCH=arm go build -o bin/arm/ ./cmd/passvpn ./cmd/passvpn-spacecraft
	go test -count 1 -run TestFileCrossesUDPModems $(TEST_FLAGS) ./test -arm-executable $(CURDIR)/bin/arm/passvpn

# The packages with arm64 assembly run under qemu-aarch64.
test-arm64:
	GOARCH=arm64 go test -exec qemu-aarch64 $(TEST_FLAGS) $$(GOARCH=arm64 go list -f '{{if .SFiles}}{{.ImportPath}}{{end}}' ./...)

# The tests with Linux in their names run again on Debian's kernel, under QEMU.
GUEST_KERNEL ?= $(HOME)/.cache/passvpn/guest-kernel
GUEST_TESTS ?= -run Linux ./internal/tcp ./internal/edge ./internal/connect

test-guest:
	go test -count 1 -exec 'go run $(MODULE)/internal/guest $(GUEST_KERNEL)' $(TEST_FLAGS) $(GUEST_TESTS)

# Unpacks the kernel without installing it.
guest-kernel:
	mkdir -p $(GUEST_KERNEL)
	cd $(GUEST_KERNEL) && rm -rf boot lib && \
		apt-get download -qq $$(apt-cache depends linux-image-amd64 | awk '/Depends:/ {print $$2}') && \
		dpkg-deb --fsys-tarfile *.deb | tar -x --wildcards ./boot '*/kernel/net' '*/kernel/lib' '*/kernel/crypto' \
			'*/fs/9p' '*/fs/netfs' '*/fs/fscache' '*/drivers/virtio' '*/tun.ko' '*/veth.ko' && \
		rm *.deb && busybox depmod -b . $$(ls lib/modules)

# Each build has one planted bug, which a scenario must detect.
test-mutations:
	go test -count 1 -parallel 4 -timeout 30m -run TestScenariosDetectPlantedBugs $(TEST_FLAGS) ./test -mutations

# The scripts of the README's known issues. They need root, and mostly wait. BUG selects one ID.
BUG ?= .*
RUN_KNOWN_BUGS = PASSVPN=$(CURDIR)/bin/passvpn go test -C test/knownbugs -count 1 -timeout 0 -run 'TestKnownBugs/^$(BUG)(\#|$$)'

test-known-bugs: build
	$(RUN_KNOWN_BUGS) -parallel $$((3 * $(PARALLELISM))) -set quick

test-known-bugs-slow: build
	$(RUN_KNOWN_BUGS) -parallel 1 -set slow

# golangci-lint includes gofmt and go vet. `make tools` installs it, but not ruff.
lint:
	golangci-lint run ./...
	ruff check --no-cache test/knownbugs
	cd internal/dashboard && npm ci --no-audit --no-fund && npm run lint

# The tool in go.mod is the stock wireguard-go client of the acceptance tests.
tools:
	go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$(GOLANGCI_LINT_VERSION)
	go install tool

# The macOS and Windows executables are for the client commands; nodes run on Linux.
PLATFORMS := linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64
DIST_FILES := README.md CHANGELOG.md docs deploy api/openapi.json client/example_test.go

dist: $(PLATFORMS:%=dist-%)
	cd dist && sha256sum *.tar.gz > SHA256SUMS

dist-%:
	mkdir -p dist/passvpn-$*
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) go build -buildvcs=auto -trimpath -ldflags=-s -o dist/passvpn-$*/ ./cmd/passvpn \
		$(if $(filter linux-%,$*),./cmd/passvpn-spacecraft)
	tar -cf - $(DIST_FILES) | tar -C dist/passvpn-$* -xf -
	tar -C dist -czf dist/passvpn-$*.tar.gz passvpn-$*
	rm -r dist/passvpn-$*

GOLANGCI_LINT_VERSION := v2.15.0

.PHONY: build dist test lint tools

build:
	go build -o bin/ ./cmd/...

# TEST_FLAGS=-race adds the race detector, also to the node processes that tests start.
test:
	go test $(TEST_FLAGS) -timeout 20m ./...

# golangci-lint includes gofmt and go vet. `make tools` installs it.
lint:
	golangci-lint run ./...
	cd internal/dashboard && npm ci && npm run lint

# wireguard is the stock wireguard-go client of the acceptance tests, at the version in go.mod.
tools:
	go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
	go install golang.zx2c4.com/wireguard

# The macOS and Windows executables are for the client commands; nodes run on Linux.
PLATFORMS := linux-amd64 linux-arm64 darwin-amd64 darwin-arm64 windows-amd64

dist: $(PLATFORMS:%=dist-%)
	cd dist && sha256sum *.tar.gz > SHA256SUMS

dist-%:
	mkdir -p dist/passvpn-$*
	CGO_ENABLED=0 GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) go build -trimpath -ldflags=-s -o dist/passvpn-$*/ ./cmd/passvpn
	cp -R README.md docs deploy dist/passvpn-$*
	tar -C dist -czf dist/passvpn-$*.tar.gz passvpn-$*
	rm -r dist/passvpn-$*

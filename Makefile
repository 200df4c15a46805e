GOLANGCI_LINT_VERSION := v2.15.0

.PHONY: build test lint tools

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

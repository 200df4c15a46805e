package gateway

import (
	"os"
	"path/filepath"
	"testing"
)

func TestBootstrapFileWithOnlyPeersStartsNoCluster(t *testing.T) {
	const content = `{"records": {"version": 9, "gateways": [{"name": "a"}], "groups": [{"group": 0, "replicas": ["a"]}, {"group": 1, "replicas": ["a"]}]}}`
	path := filepath.Join(t.TempDir(), "bootstrap.json")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	if state, err := readStartupState(&Config{BootstrapFile: path}); err != nil || !state.isSeedUsed || state.membership.Version != 9 {
		t.Fatalf("readStartupState = %+v, %v; expected a used seed and membership version 9", state, err)
	}
}

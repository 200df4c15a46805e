package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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

func TestOnlyTheClusterOfASeedRestoresItsKeys(t *testing.T) {
	seedVersion := fleet.GetBaseVersion(5) + 1
	config := &CoreConfig{Seed: &control.Seed{Records: fleet.Records{Version: seedVersion}}, RestoredKeys: map[fleet.GroupID][]custody.KeyRecord{1: {{}}}}
	for version, expectedCount := range map[uint64]int{0: 0, 7: 0, seedVersion + 7: 1} {
		keys, isKnown := selectRestoredKeys(config, fleet.NewRegistry(fleet.Records{Version: version}), 1)
		if len(keys.Records) != expectedCount || isKnown != (version != 0) {
			t.Errorf("at version %d, there are %d keys and isKnown is %t; expected %d keys", version, len(keys.Records), isKnown, expectedCount)
		}
	}
}

func TestDamagedGenerationFileStopsOnlyAGatewayWithoutALog(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		path := filepath.Join(directory, name)
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	const content = `{"records": {"gateways": [{"name": "a"}], "groups": [{"group": 0, "replicas": ["a"]}, {"group": 1, "replicas": ["a"]}]}}`
	config := &Config{BootstrapFile: writeFile("bootstrap.json", content), GenerationFile: writeFile("generation", "0\n{")}
	config.DataDirectory = directory
	if _, err := readStartupState(config); err == nil {
		t.Error("a gateway without a log starts with a damaged generation_file")
	}
	writeFile("0000000001.log", "")
	if state, err := readStartupState(config); err != nil || !state.isSeedUsed || state.generationFile == nil {
		t.Errorf("readStartupState = %+v, %v; expected a used seed, and the file to write again", state, err)
	}
}

package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func openFile(t *testing.T, path string) *os.File {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestRestoredKeysAreReadFromTheUnchangedBootstrapFile(t *testing.T) {
	seed := control.Bootstrap{Records: fleet.Records{
		Gateways: []fleet.Gateway{{Name: "a"}}, Groups: control.BuildPlacement([]string{"a"}, 1), Spacecraft: []fleet.Spacecraft{{Name: "sat", LinkPublicKey: fleet.Key{1}}},
	}}
	var records []custody.KeyRecord
	for _, spacecraft := range []fleet.SpacecraftID{1, 9, 1} { // The registry lacks spacecraft 9.
		records = append(records, custody.KeyRecord{Stream: custody.StreamInfo{ID: fleet.StreamID{Spacecraft: spacecraft, Number: 1}, Label: fmt.Sprint("label\u00a0", len(records))}})
	}
	seed.IdempotencyKeys, _ = json.Marshal(records)
	content, _ := json.MarshalIndent(seed, "", "  ")
	path := filepath.Join(t.TempDir(), "bootstrap.json")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	state, err := readBootstrap(openFile(t, path))
	if err != nil {
		t.Fatal(err)
	}
	locations := state.restoredKeys.byShard[1]
	if actual, err := state.restoredKeys.readRecords(locations); len(actual) != 2 || actual[1].Stream.Label != records[2].Stream.Label || state.seed.Records.Recovery.RestoredKeyCounts[1] != 2 {
		t.Fatalf("readRecords = %+v, %v; expected the first and the third record", actual, err)
	}
	if err := os.WriteFile(path, bytes.ReplaceAll(content, []byte("label"), []byte("other")), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := state.restoredKeys.readRecords(locations); err == nil {
		t.Error("readRecords accepts a file that was overwritten")
	}
}

func TestBootstrapFileWithOnlyPeersStartsNoCluster(t *testing.T) {
	const content = `{"records": {"version": 9, "gateways": [{"name": "a"}], "groups": [{"group": 0, "replicas": ["a"]}, {"group": 1, "replicas": ["a"]}]}}`
	path := filepath.Join(t.TempDir(), "bootstrap.json")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	if state, err := readStartupState(&Config{}, openFile(t, path)); err != nil || !state.isSeedUsed || state.membership.Version != 9 {
		t.Fatalf("readStartupState = %+v, %v; expected a used seed and membership version 9", state, err)
	}
}

func TestOnlyTheClusterOfASeedRestoresItsKeys(t *testing.T) {
	seedVersion := fleet.GetBaseVersion(5) + 1
	config := &CoreConfig{Seed: &control.Seed{Records: fleet.Records{Version: seedVersion}}, restoredKeys: restoredKeyIndex{byShard: map[fleet.GroupID][]keyLocation{1: {{}}}}}
	for version, expectedCount := range map[uint64]int{0: 0, 7: 0, seedVersion + 7: 1} {
		keys, isKnown := selectRestoredKeys(config, fleet.NewRegistry(fleet.Records{Version: version}), 1)
		if keys.Count != expectedCount || isKnown != (version != 0) {
			t.Errorf("at version %d, there are %d keys and isKnown is %t; expected %d keys", version, keys.Count, isKnown, expectedCount)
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
	if _, err := readStartupState(config, openFile(t, config.BootstrapFile)); err == nil {
		t.Error("a gateway without a log starts with a damaged generation_file")
	}
	writeFile("0000000001.log", "")
	if state, err := readStartupState(config, openFile(t, config.BootstrapFile)); err != nil || !state.isSeedUsed || state.generationFile == nil {
		t.Errorf("readStartupState = %+v, %v; expected a used seed, and the file to write again", state, err)
	}
}

func TestRestoredKeysIncludeARemovedSpacecraft(t *testing.T) {
	registry := fleet.NewRegistry(fleet.Records{Tombstones: []fleet.Tombstone{{Key: fleet.TombstoneKey{Spacecraft: 1}, Shard: 2}}})
	if index := newRestoredKeyIndex(nil, []keyLocation{{spacecraft: 1}}, registry); len(index.byShard[2]) != 1 {
		t.Errorf("got %+v, expected one record in shard 2", index.byShard)
	}
}

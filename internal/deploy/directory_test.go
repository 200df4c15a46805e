package deploy

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// initializeExample applies one replacement to the example fleet file.
func initializeExample(t testing.TB, path, original, replacement string) (*Directory, error) {
	example, err := os.ReadFile("../../deploy/fleet.json")
	requireSuccess(t, err)
	fleetPath := filepath.Join(t.TempDir(), "fleet.json")
	requireSuccess(t, os.WriteFile(fleetPath, []byte(strings.Replace(string(example), original, replacement, 1)), 0o600))
	file, err := ReadFleetFile(fleetPath)
	if err != nil {
		return nil, err
	}
	return InitializeDirectory(path, file)
}

func TestInvalidFleetFileWritesNothing(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"version": 1`, `"version": 2`, "version is 2"},
		{`"zone"`, `"zome"`, "zome"},
		{`"gateway-2"`, `"gateway-1"`, "already exists"},
		{`"gateway-2"`, `"Gateway-1"`, "used twice"},
		{`"gateway-2"`, `"../gateway-2"`, "name must begin"},
		{`"radio-1"`, `"../radio"`, "radio name"},
		{`"radio-1"`, `"gs-01"`, "used twice"},
		{"192.0.2.12", "192.0.2.12:7400", "one port"},
		{"192.0.2.12", "192.0.2.11", "shares node_address"},
		{`"stations": [`, `"stations": [{"name": "gs-02", "latitude": null, "longitude": 5},`, "is null"},
		{`"stations": [`, `"stations": [{"name": "gs-02", "longitude": 5},`, "both latitude and longitude"},
		{"{", `{"stations": [],`, `the key "stations" is repeated`},
		{`"customers": ["acme"]`, `"tle": "junk", "customers": ["acme"]`, "invalid tle"},
		{"true", "false", "names no radio"},
		{`["acme"]`, `["other"]`, "not in customers"},
		{"{", `{"accounts": [{"name": "engineer"}],`, "not in customers"},
		{"{", `{"accounts": [{"name": "engineer", "customer": "acme", "devices": ["../x"]}],`, "has device"},
		{"{", `{"shard_count": -1,`, "shard_count"},
		{`"spacecraft": [`, `"recorders": [{"name": "site"}], "spacecraft": [`, "has no stations"},
		{`"spacecraft": [`, `"recorders": [{"name": "site", "stations": ["gs-99"]}], "spacecraft": [`, "would not be registered"},
		{"{", `{"data_root": "data",`, "absolute"},
		{"/mnt/nvram/passvpn", "", "counter_on_data_device"},
		{"/mnt/nvram/passvpn", "counters", "absolute"},
		{"/mnt/nvram/passvpn", "/var/lib/passvpn/", "another device"},
	} {
		path := t.TempDir()
		_, err := initializeExample(t, path, test.original, test.replacement)
		if entries, _ := os.ReadDir(path); err == nil || !strings.Contains(err.Error(), test.expected) || len(entries) > 0 {
			t.Errorf("%s: error %v and %d files, expected %q and none", test.replacement, err, len(entries), test.expected)
		}
	}
}

func TestInitializationNeverReplacesKeys(t *testing.T) {
	path := t.TempDir()
	_, err := initializeExample(t, path, "{", "\ufeff{")
	requireSuccess(t, err)
	if _, err := initializeExample(t, path, "", ""); err == nil {
		t.Error("a second initialization succeeded")
	}
}

func TestRewrittenConfigurationKeepsTheOperatorsSettings(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	for _, test := range []struct {
		nodeName, setting string
		value             any
	}{
		{"gateway-1", "stream_limit", 5000.0},
		{"gateway-2", "log_level", "DEBUG"},
		{"gs-01", "metrics_address", "127.0.0.1:9100"},
		{"sat-001", "trickle_interval_ms", 5000.0},
		{"sat-001", "downlink_limit_bytes", 1e9},
		{"radio-1", "record_file", "record.jsonl"},
	} {
		path := filepath.Join(directory.GetNodePath(test.nodeName), "config.json")
		var edited, rewritten map[string]any
		requireSuccess(t, node.ReadJSONFile(path, &edited))
		edited[test.setting] = test.value
		requireSuccess(t, WriteJSONFile(path, edited))
		requireSuccess(t, directory.WriteNode(test.nodeName))
		requireSuccess(t, node.ReadJSONFile(path, &rewritten))
		if rewritten[test.setting] != test.value {
			t.Errorf("%s of %s is %v, expected %v", test.setting, test.nodeName, rewritten[test.setting], test.value)
		}
	}

	requireSuccess(t, directory.StartLinkKeyRotation())
	requireSuccess(t, directory.StartWireGuardKeyRotation())
	requireSuccess(t, directory.FinishWireGuardKeyRotation())
	var config gateway.Config
	requireSuccess(t, node.ReadJSONFile(filepath.Join(directory.GetNodePath("gateway-1"), "config.json"), &config))
	if config.StreamLimit != 5000 {
		t.Errorf("stream_limit is %d after the rotations, expected 5000", config.StreamLimit)
	}
	if config.LinkPrivateKey != directory.LinkPrivateKey || config.WireGuardPrivateKey != directory.WireGuardPrivateKey ||
		config.PreviousWireGuardPrivateKey != (fleet.Key{}) {
		t.Error("the configuration has a key from before the rotations")
	}
}

func TestSpacecraftConfigurationNeedsACounter(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), `"counter_root": "/mnt/nvram/passvpn"`, `"counter_on_data_device": true`)
	requireSuccess(t, err)
	var config spacecraft.Config
	path := filepath.Join(directory.GetNodePath("sat-001"), "config.json")
	requireSuccess(t, node.ReadJSONFile(path, &config))
	if err := config.Validate(); err != nil || config.CounterFile != "/var/lib/passvpn/_counters/sat-001/counter" || !config.IsCounterOnDataDevice {
		t.Errorf("counter_file is %q with counter_on_data_device %t and error %v", config.CounterFile, config.IsCounterOnDataDevice, err)
	}
	directory.IsCounterOnDataDevice = false // as in the directory of an earlier release
	requireSuccess(t, directory.WriteNode("sat-001"))
	config.CounterFile = ""
	requireSuccess(t, WriteJSONFile(path, config))
	if err := directory.WriteNode("sat-001"); err == nil || !strings.Contains(err.Error(), "counter_root") {
		t.Errorf("without a counter, WriteNode returned %v, expected an error that names counter_root", err)
	}
}

func TestRestoreOntoOtherGateways(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	content, err := json.Marshal(control.Bootstrap{Records: directory.Records})
	requireSuccess(t, err)
	path, backup := filepath.Join(t.TempDir(), "backup.json"), api.Backup{Version: api.BackupVersion, Content: content}
	requireSuccess(t, WriteJSONFile(path, BackupFile{backup, "another authority"}))
	if err := directory.RestoreBackup(path, nil); err == nil {
		t.Fatal("another cluster's backup was accepted")
	}
	requireSuccess(t, WriteJSONFile(path, BackupFile{backup, directory.Authority.Certificate}))
	requireSuccess(t, directory.RestoreBackup(path, []GatewayEntry{{fleet.Gateway{Name: "new"}, "192.0.2.99"}}))
	var bootstrap control.Bootstrap
	requireSuccess(t, node.ReadJSONFile(filepath.Join(directory.GetNodePath("new"), "bootstrap.json"), &bootstrap))
	seed, err := control.PrepareSeed(bootstrap)
	requireSuccess(t, err)
	if records := seed.Records; fleet.GetGeneration(records.Version) == 0 || len(records.Payloads) != 1 || records.Groups[1].Replicas[0] != "new" {
		t.Errorf("the seed is %+v, expected the backup's payload on the new gateway in a later generation", records)
	}
}

func TestOfflineWriteKeepsTheSeedUntilItsClusterHasRun(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	requireSuccess(t, directory.RestoreBackup("", nil))
	for _, hasRun := range []bool{false, true} {
		if hasRun {
			directory.Records.Version = directory.RestoredVersion + 1
		}
		requireSuccess(t, directory.WriteNodeOffline("gateway-1"))
		var bootstrap control.Bootstrap
		requireSuccess(t, node.ReadJSONFile(filepath.Join(directory.GetNodePath("gateway-1"), bootstrapFile), &bootstrap))
		if bootstrap.HasOnlyPeers() != hasRun {
			t.Errorf("HasOnlyPeers is %t, expected %t", bootstrap.HasOnlyPeers(), hasRun)
		}
	}
}

func TestLockWaitsForAnotherCommandAndKeepsItsKeys(t *testing.T) {
	path := t.TempDir()
	first, err := initializeExample(t, path, "", "")
	requireSuccess(t, err)
	second, err := OpenDirectory(path)
	requireSuccess(t, err)
	requireSuccess(t, first.Lock(t.Context(), func() { t.Error("the first command waited") }))
	requireSuccess(t, second.Lock(t.Context(), func() {
		first.SpacecraftKeys["later"] = fleet.Key{1}
		requireSuccess(t, first.Save())
		requireSuccess(t, first.Unlock())
	}))
	if requireSuccess(t, second.Unlock()); second.SpacecraftKeys["later"] != (fleet.Key{1}) {
		t.Error("the second command lacks the key that the first one saved")
	}
}

func TestUpdatedStationKeepsItsKeyAndNamesOnlyRegisteredGateways(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	readKey := func() string {
		key, err := os.ReadFile(filepath.Join(directory.GetNodePath("gs-01"), "key.pem"))
		requireSuccess(t, err)
		return string(key)
	}
	key, removed := readKey(), directory.Records.Gateways[0].Name
	directory.Records.Gateways[0].Name = "replacement"
	requireSuccess(t, directory.UpdateSiteNodes())
	var config struct{ Peers map[string]string }
	content, err := os.ReadFile(filepath.Join(directory.GetNodePath("gs-01"), "config.json"))
	requireSuccess(t, errors.Join(err, json.Unmarshal(content, &config)))
	if config.Peers[removed] != "" || config.Peers["replacement"] == "" || readKey() != key {
		t.Errorf("the peers are %v, and the key was kept: %t", config.Peers, readKey() == key)
	}
}

func TestFirstBootstrapFilesAreReplacedWithThePeers(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	first := directory.Records.Gateways[0].Name
	directory.Records.Gateways = append(directory.Records.Gateways, fleet.Gateway{Name: "added-elsewhere"})
	requireSuccess(t, directory.ReplaceUsedBootstrapFiles())
	var bootstrap control.Bootstrap
	content, err := os.ReadFile(filepath.Join(directory.GetNodePath(first), bootstrapFile))
	requireSuccess(t, errors.Join(err, json.Unmarshal(content, &bootstrap)))
	if !bootstrap.HasOnlyPeers() || len(bootstrap.Records.Gateways) != len(directory.Records.Gateways) {
		t.Errorf("the bootstrap file has %+v, expected only the peers, with the added one", bootstrap.Records)
	}
}

func TestRestoreKeepsOnlyAStatedHorizon(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), "", "")
	requireSuccess(t, err)
	records := directory.Records
	directory.Records.Version++
	const lastEnd = fleet.Time(2e9)
	for horizon, expected := range map[fleet.Time]fleet.Time{lastEnd: 0, 1e9: 1e9, 3e9: 3e9} {
		content, err := json.Marshal(control.Bootstrap{Records: records, Horizon: horizon, Contacts: []fleet.Contact{{Spacecraft: "removed", End: lastEnd}}})
		requireSuccess(t, err)
		path := filepath.Join(t.TempDir(), "backup.json")
		requireSuccess(t, WriteJSONFile(path, BackupFile{api.Backup{Version: api.BackupVersion, Content: content}, directory.Authority.Certificate}))
		file, err := os.Open(path)
		requireSuccess(t, err)
		restored, _, err := directory.readBackup(file)
		requireSuccess(t, file.Close())
		if requireSuccess(t, err); len(restored.Contacts) != 0 || restored.Horizon != expected {
			t.Errorf("the backup has %d contacts and the horizon %d, expected none and %d", len(restored.Contacts), restored.Horizon, expected)
		}
	}
}

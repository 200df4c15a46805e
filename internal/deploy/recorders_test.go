package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/recorder"
)

func TestRecorderGetsADirectoryAndKeepsItsLimit(t *testing.T) {
	directory, err := initializeExample(t, t.TempDir(), `"stations": [`, `"recorders": [
		{"name": "site-a", "stations": ["gs-a"], "limit_bytes": 5000000000},
		{"name": "site-b", "stations": ["gs-b"]},
		{"name": "site-c", "stations": ["gs-c", "gs-d"], "address": "192.0.2.40:7500"}],
		"stations": [{"name": "gs-a"}, {"name": "gs-b"}, {"name": "gs-c"}, {"name": "gs-d"},`)
	requireSuccess(t, err)
	requireSuccess(t, directory.WriteNode("site-a"))
	for name, expected := range map[string]struct {
		listenAddress string
		limitBytes    uint64
	}{"site-a": {"127.0.0.1:7410", 5e9}, "site-b": {"127.0.0.1:7411", 0}, "site-c": {":7500", 0}} {
		var config recorder.Config
		requireSuccess(t, node.LoadConfig(filepath.Join(directory.GetNodePath(name), "config.json"), &config))
		if config.ListenAddress != expected.listenAddress || config.LimitBytes != expected.limitBytes || len(config.Peers) != len(directory.Records.Gateways) {
			t.Errorf("%s listens on %s with limit_bytes %d and the peers %v, expected %v and every gateway", name, config.ListenAddress, config.LimitBytes, config.Peers, expected)
		}
		unit, err := os.ReadFile(filepath.Join(directory.GetNodePath(name), "passvpn-recorder.service"))
		if requireSuccess(t, err); !strings.Contains(string(unit), "passvpn recorder --config /etc/passvpn/"+name+"/config.json") {
			t.Errorf("the unit of %s does not start it:\n%s", name, unit)
		}
	}
}

package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type testConfig struct {
	Config
	Limit int `json:"limit"`
}

func (c *testConfig) Validate() error {
	if c.Limit < 0 {
		return errors.New("limit is negative")
	}
	return nil
}

const validSettings = `{"version": 1, "name": "a", "data_dir": "d", "ca_file": "c", "certificate_file": "e", "private_key_file": "k"`

func TestLoadConfigNamesTheCause(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{validSettings + "}", ""},
		{"\ufeff" + validSettings + ",\r\n\"log_level\": \"debug\"}\r\n", ""},
		{"", "empty"},
		{validSettings, "truncated"},
		{validSettings + "}\n{}", "after the JSON object"},
		{validSettings + ",\n\"limit\": \"1\"}", `line 2: "limit" is a JSON string`},
		{validSettings + ",\n\n}", "line 3"},
		{validSettings + ", \"limit\": 1,\n\"Limit\": 2}", `line 2: the key "Limit" is repeated`},
		{validSettings + `, "peers": {"b": "host:1", "b": "host:2"}}`, `the key "b" is repeated`},
		{validSettings + `, "peers": {"name": "host:1", "Name": "host:1"}, "limit": 1}`, ""},
		{validSettings + `, "limt": 1}`, `"limt"`},
		{validSettings + `, "limit": -1}`, "limit is negative"},
		{validSettings + `, "listen_address": "host"}`, "listen_address"},
		{validSettings + `, "peers": {"b": "host:99999"}}`, `peers["b"]`},
		{validSettings + `, "pprof_address": "0.0.0.0:6060"}`, "loopback"},
		{validSettings + `, "simulation": {"backhaul_delay_ms": -1}}`, "backhaul_delay_ms"},
	} {
		path := filepath.Join(t.TempDir(), "config.json")
		if err := os.WriteFile(path, []byte(test.content), 0o600); err != nil {
			t.Fatal(err)
		}
		err := LoadConfig(path, &testConfig{})
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("LoadConfig(%q) returned %v, expected %q", test.content, err, test.expected)
		}
	}
}

func FuzzAcceptedConfigHasAName(f *testing.F) {
	f.Add([]byte(validSettings + `, "peers": {"b": "h:1"}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var config testConfig
		if DecodeJSON(text, &config) == nil && config.validateCommon() == nil && config.Name == "" {
			t.Fatalf("accepted %q", text)
		}
	})
}

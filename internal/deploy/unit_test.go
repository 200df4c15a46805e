package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUnitPermitsTheConfiguredPathsAndPorts(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"{", "{", "AmbientCapabilities=\n"},
		{"{", "{", "ProtectHome=true"},
		{"{", `{"data_root": "/var/tmp/a 5%",`, `RequiresMountsFor="/var/tmp/a 5%%"`},
		{"{", `{"data_root": "/home/passvpn",`, "ProtectHome=read-only"},
		{"{", `{"data_root": "/usr/data",`, `ReadWritePaths=/etc/passvpn/gateway-1 "-/usr/data"`},
		{`"gateway-1"`, `"gateway-1", "api_address": "192.0.2.11:443"`, "AmbientCapabilities=CAP_NET_BIND_SERVICE"},
	} {
		directory, err := initializeExample(t, t.TempDir(), test.original, test.replacement)
		requireSuccess(t, err)
		unit, err := os.ReadFile(filepath.Join(directory.GetNodePath("gateway-1"), "passvpn-gateway.service"))
		requireSuccess(t, err)
		if !strings.Contains(string(unit), test.expected) || strings.Contains(string(unit), "PrivateTmp") {
			t.Errorf("%s: expected %q and no PrivateTmp in:\n%s", test.replacement, test.expected, unit)
		}
	}
}

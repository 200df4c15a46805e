package streamcmd_test

import (
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/streamcmd"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestProxyArgumentIsQuotedForItsOperatingSystem(t *testing.T) {
	for _, test := range []struct{ operatingSystem, text, expected string }{
		{"linux", `/home/o'neil/100% a.json`, `'/home/o'\''neil/100%% a.json'`},
		{"windows", `C:\Users\o'neil\100% a.json`, `"C:\Users\o'neil\100%% a.json"`},
	} {
		if actual := streamcmd.QuoteProxyArgument(test.operatingSystem, test.text); actual != test.expected {
			t.Errorf("%s: the argument is %s, expected %s", test.operatingSystem, actual, test.expected)
		}
	}
}

func TestSSHConfigListsOwnPayloads(t *testing.T) {
	clitest.StartAPICluster(t, apitest.Engineer)
	output := clitest.RunCases(t, clitest.Case{Line: "ssh-config", Stdout: "Host demo-payload demo-payload.passvpn.internal sat-001 sat-001.passvpn.internal\n"})
	if strings.Count(output, "Host ") != 1 || streamcmd.QuoteProxyArgument("linux", "a'b%h") != `'a'\''b%%h'` {
		t.Errorf("configuration is %q, expected one host with quoted arguments", output)
	}
	clitest.RunCases(t, clitest.Case{Line: "send sat-001.passvpn.internal:7", Stdin: "x", Stdout: "saved"})
}

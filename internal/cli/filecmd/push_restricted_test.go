package filecmd_test

import (
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
)

// addGrant restricts apitest.Engineer, and gives it row on sat-001.
func (f *transferFixture) addGrant(t *testing.T, row api.Grant) {
	row.Account, row.Targets = apitest.Engineer, []string{"sat-001"}
	clitest.RequireResult(f.NewClient(apitest.Administrator).AddGrant(t.Context(), row))
}

func TestRestrictedPushIsNoDeltaFromAPathOutsideItsGrants(t *testing.T) {
	f, registry := startRegistryFixture(t)
	f.SetContact(true)
	clitest.RequireSuccess(os.WriteFile("guess", ocitest.GenerateText(1, 50_000), 0o600))
	registry.PushNode("mine", "1", ocitest.NewImage("amd64", generateLayer(2, "")))
	sources := map[string]string{"file": "guess", "image": "registry://mine:1"}
	for name, source := range sources {
		runForJob(t, "push "+source+" sat-001:secret/"+name+" --wait", "installed")
	}
	for _, test := range []struct {
		added           api.Grant
		isDeltaExpected bool
	}{
		{api.Grant{WritePaths: []string{"apps", "registry://mine"}}, false},
		{api.Grant{ReadPaths: []string{"secret"}}, true},
	} {
		f.addGrant(t, test.added)
		for name, source := range sources {
			if target := runForJob(t, "push "+source+" sat-001:apps/"+name+" --dry-run", "planned").Targets[0]; target.IsDelta != test.isDeltaExpected {
				t.Errorf("after the grant %+v, the %s has is_delta %t and %d uplink bytes", test.added, name, target.IsDelta, target.UplinkBytes)
			}
		}
	}
}

func TestPushWithoutAReadGrantIsADeltaOnlyFromItsOwnVersions(t *testing.T) {
	f, registry := startRegistryFixture(t)
	f.SetContact(true)
	clitest.RequireSuccess(os.Mkdir("tables", 0o700))
	for index, name := range []string{"guess", "tables/guess"} {
		clitest.RequireSuccess(os.WriteFile(name, ocitest.GenerateText(uint64(10+index), 50_000), 0o600))
	}
	registry.PushNode("mine", "1", ocitest.NewImage("amd64", generateLayer(2, "")))
	installed := []string{"guess sat-001:apps/file", "tables sat-001:apps/tables", "registry://mine:1 sat-001:apps/image"}
	f.addGrant(t, api.Grant{WritePaths: []string{"apps", "registry://mine"}})
	const colleagueToken, colleagueID = "colleague-device", 3
	clitest.RequireResult(f.Control.ChangeRegistry(t.Context(), "", control.RegistryChange{Add: fleet.Records{
		Devices: []fleet.Device{{Name: "laptop", Engineer: colleagueID, PublicKey: fleet.Key{9}}},
		Tokens:  []fleet.Token{{Name: "laptop", Engineer: colleagueID, Hash: api.HashToken(colleagueToken), Expiry: f.Now().Add(time.Hour)}},
	}}))
	for _, isOwn := range []bool{false, true} {
		sender := colleagueToken
		if isOwn {
			sender = apitest.Engineer
		}
		clitest.SelectProfile(t, f.Cluster, sender)
		for _, arguments := range installed {
			runForJob(t, "push "+arguments+" --wait", "installed")
		}
		clitest.SelectProfile(t, f.Cluster, apitest.Engineer)
		for _, arguments := range append(installed, "tables/guess sat-001:apps/tables/guess", "guess sat-001:apps/other", "registry://mine:1 sat-001:apps/other") {
			if target := runForJob(t, "push "+arguments+" --dry-run", "planned").Targets[0]; target.IsDelta != isOwn {
				t.Errorf("after the pushes of %s, %q has is_delta %t and %d uplink bytes", sender, arguments, target.IsDelta, target.UplinkBytes)
			}
		}
	}
}

func TestReaderOfARepositoryCannotChooseWhatItsTagServes(t *testing.T) {
	listener := clitest.RequireResult(net.Listen("tcp", "127.0.0.1:0"))
	f := startTransferFixture(t, func(config *agent.Config) {
		config.RegistryListeners = []func() (net.Listener, error){func() (net.Listener, error) { return listener, nil }}
	})
	registry, onBoard := f.newRegistryClient(t), ocitest.Client{T: t, Client: &http.Client{}, URL: "http://" + listener.Addr().String()}
	older, current, foreign := ocitest.NewImage("amd64", generateLayer(1, "")), ocitest.NewImage("amd64", generateLayer(2, "")), ocitest.NewImage("amd64")
	registry.PushNode("detector", "6", older)
	registry.PushNode("detector", "7", current)
	f.SetContact(true)
	runForJob(t, "push registry://detector:7 sat-001:images/detector --wait", "installed")
	f.addGrant(t, api.Grant{ReadPaths: []string{"registry://detector"}, WritePaths: []string{"apps"}})

	t.Run("replaced manifest", func(t *testing.T) {
		runForJob(t, "push registry://detector:7 sat-001:apps/copy --wait", "installed")
		clitest.RequireSuccess(os.WriteFile("manifest", foreign.Content, 0o600))
		runForJob(t, "push manifest sat-001:apps/copy/"+layout.GetBlobName(current.Descriptor)+" --wait", "installed")
		onBoard.T = t
		onBoard.RequireNode("detector", "7", current)
		onBoard.RequireNode("detector", "", current)
	})
	t.Run("other digest", func(t *testing.T) {
		for _, tag := range []string{"7", "8"} {
			clitest.RunCases(t, clitest.Case{Line: "push registry://detector:" + tag + "@" + older.Digest.String() + " sat-001:apps/older", Code: session.ExitFailure, Stderr: `may not write "registry://detector"`})
		}
		runForJob(t, "push registry://detector@"+older.Digest.String()+" sat-001:apps/older --wait", "installed")
		f.addGrant(t, api.Grant{WritePaths: []string{"registry://detector"}})
		runForJob(t, "push registry://detector:7@"+older.Digest.String()+" sat-001:apps/retagged --wait", "installed")
	})
}

package filecmd_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// newPullWithToken has the state directory state/NAME. inspectRequest, unless nil, runs before the gateway gets a request.
func newPullWithToken(t *testing.T, f *transferFixture, name, token string, inspectRequest func(*http.Request)) testPull {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if inspectRequest != nil {
			inspectRequest(request)
		}
		f.Gateways[0].Config.Handler.ServeHTTP(writer, request)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	profile := f.NewProfile(token)
	profile.Gateways = []api.ProfileGateway{{Name: profile.Gateways[0].Name, APIURL: server.URL}}
	apiClient := clitest.RequireResult(client.New(profile))
	transfers := clitest.RequireResult(filetransfer.NewClient(apiClient, filepath.Join("state", name)))
	transfers.ClusterID = "cluster"
	t.Cleanup(func() {
		apiClient.Close()
		_, _ = transfers.Close(), server.Config.Close()
	})
	return testPull{f, transfers, "scene"}
}

func TestPullContinuesWithAnotherTokenOfItsEngineer(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 10, 1)
	f.SetContact(true)
	first, err := newPullWithToken(t, f, "expired", apitest.Engineer, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/reply") || strings.HasSuffix(request.URL.Path, "/cancel") {
			request.Header.Set("Authorization", "Bearer expired")
		}
	}).runUntil(t, nil)
	if !client.HasCode(err, api.CodeUnauthenticated) {
		t.Fatalf("the pull gave %v, expected %s", err, api.CodeUnauthenticated)
	}
	clitest.RequireResult(f.NewClient(apitest.Engineer).ReadReply(t.Context(), first.Stream.ID, 0, io.Discard))
	clitest.RequireSuccess(os.Remove("payload/scene"))
	token := clitest.RequireResult(f.NewClient(apitest.Operator).AddToken(t.Context(), api.Token{Name: "second", Engineer: apitest.Engineer, DeviceID: 1})).Secret
	otherCluster := newPullWithToken(t, f, "other-cluster", token, nil)
	otherCluster.transfers.ClusterID = "other"
	for name, p := range map[string]testPull{"cluster": otherCluster, "engineer": newPullWithToken(t, f, "administrator", apitest.Administrator, nil)} {
		if download, err := p.runUntil(t, nil); err == nil || download.Stream.ID == first.Stream.ID {
			t.Fatalf("the pull of another %s gave %v with stream %q, expected a failure without that stream", name, err, download.Stream.ID)
		}
	}
	clitest.RequireResult(newPullWithToken(t, f, "valid", token, nil).runUntil(t, nil))
	expectFileContent(t, "scene", content)
	if records := clitest.RequireResult(filepath.Glob("state/expired/index/*")); len(records) > 0 {
		t.Errorf("the repeat left the records %v, expected none", records)
	}
}

func TestPullRecordsItsStreamBeforeItUploadsTheRequest(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 10, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isKilled atomic.Bool
	var streamID atomic.Value
	killed := newPullWithToken(t, f, "engineer", apitest.Engineer, func(request *http.Request) {
		if request.Method == http.MethodPut || isKilled.Load() { // A killed process sends no further request.
			if !isKilled.Swap(true) {
				streamID.Store(path.Base(path.Dir(request.URL.Path)))
			}
			cancel()
			request.Header.Del("Authorization")
		}
	})
	_, _ = killed.runWithOptions(ctx, api.OpenStreamRequest{}, nil)
	f.SetContact(true)
	clitest.RequireResult(newPullWithToken(t, f, "engineer", apitest.Engineer, nil).runUntil(t, nil))
	expectFileContent(t, "scene", content)
	if stream := clitest.RequireResult(f.NewClient(apitest.Engineer).GetStream(t.Context(), streamID.Load().(string))); stream.State != api.StateCancelled {
		t.Errorf("the stream without a request is %s, expected %s", stream.State, api.StateCancelled)
	}
}

func TestRepeatedPullRemovesThePartialFileOfARemovedOne(t *testing.T) {
	p := newTestPull(t, startTransferFixture(t), "scenes")
	writeRandomFile("payload/scenes/a", 12<<20, 1)
	p.SetContact(true)
	first, _ := p.runUntil(t, func(progress filetransfer.PullProgress) bool { return progress.WrittenBytes > 1<<20 })
	const otherPart = "scenes/.passvpn-of-another-pull"
	writeRandomFile(otherPart, 10, 2)
	clitest.RequireResult(p.NewClient(apitest.Engineer).CancelStream(t.Context(), first.Stream.ID))
	clitest.RequireSuccess(os.Remove("payload/scenes/a"))
	content := writeRandomFile("payload/scenes/b", 10, 3)
	clitest.RequireResult(p.runUntil(t, nil))
	expectFileContent(t, "scenes/b", content)
	if names := clitest.RequireResult(filepath.Glob("scenes/.passvpn-*")); len(names) != 1 || filepath.ToSlash(names[0]) != otherPart {
		t.Errorf("the repeat left %v, expected only %s", names, otherPart)
	}
}

func TestRepeatedPullKeepsAStreamThatItCannotLookUp(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 10, 1)
	p := newPullWithToken(t, f, "engineer", apitest.Engineer, nil)
	first, _ := p.runUntil(t, stopAtOnce)
	f.SetContact(true)
	clitest.RequireResult(f.NewClient(apitest.Engineer).ReadReply(t.Context(), first.Stream.ID, 0, io.Discard))
	clitest.RequireSuccess(os.Remove("payload/scene"))
	_, _ = newPullWithToken(t, f, "engineer", apitest.Engineer, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/"+first.Stream.ID) { // Unlike an outage, this fails the lookup without retries.
			request.Header.Del("Authorization")
		}
	}).runUntil(t, nil)
	_, _ = p.runUntil(t, nil) // The payload may report that the file is missing.
	expectFileContent(t, "scene", content)
}

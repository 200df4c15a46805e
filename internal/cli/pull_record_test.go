package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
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
	apiClient := requireResult(client.New(profile))
	transfers := requireResult(filetransfer.NewClient(apiClient, filepath.Join("state", name)))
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
	requireResult(f.NewClient(apitest.Engineer).ReadReply(t.Context(), first.Stream.ID, 0, io.Discard))
	requireSuccess(os.Remove("payload/scene"))
	token := requireResult(f.NewClient(apitest.Operator).AddToken(t.Context(), api.Token{Name: "second", Engineer: apitest.Engineer, DeviceID: 1})).Secret
	otherCluster := newPullWithToken(t, f, "other-cluster", token, nil)
	otherCluster.transfers.ClusterID = "other"
	for name, p := range map[string]testPull{"cluster": otherCluster, "engineer": newPullWithToken(t, f, "administrator", apitest.Administrator, nil)} {
		if download, err := p.runUntil(t, nil); err == nil || download.Stream.ID == first.Stream.ID {
			t.Fatalf("the pull of another %s gave %v with stream %q, expected a failure without that stream", name, err, download.Stream.ID)
		}
	}
	requireResult(newPullWithToken(t, f, "valid", token, nil).runUntil(t, nil))
	expectFileContent(t, "scene", content)
	if records := requireResult(filepath.Glob("state/expired/index/*")); len(records) > 0 {
		t.Errorf("the repeat left the records %v, expected none", records)
	}
}

func TestPullRecordsItsStreamBeforeItUploadsTheRequest(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 10, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isKilled atomic.Bool
	killed := newPullWithToken(t, f, "engineer", apitest.Engineer, func(request *http.Request) {
		if request.Method == http.MethodPut || isKilled.Load() { // A killed process sends no further request.
			isKilled.Store(true)
			cancel()
			request.Header.Del("Authorization")
		}
	})
	first, _ := killed.transfers.Pull(ctx, api.OpenStreamRequest{Target: "sat-001"}, "scene", "scene", func(filetransfer.Download) {})
	f.SetContact(true)
	requireResult(newPullWithToken(t, f, "engineer", apitest.Engineer, nil).runUntil(t, nil))
	expectFileContent(t, "scene", content)
	if stream := requireResult(f.NewClient(apitest.Engineer).GetStream(t.Context(), first.Stream.ID)); stream.State != api.StateCancelled {
		t.Errorf("the stream without a request is %s, expected %s", stream.State, api.StateCancelled)
	}
}

func TestRepeatedPullRemovesTheTemporaryFilesOfAKilledOne(t *testing.T) {
	p := newPullWithToken(t, startTransferFixture(t), "engineer", apitest.Engineer, nil)
	p.path = "scenes"
	writeRandomFile("payload/scenes/a", 12<<20, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var partName atomic.Pointer[string]
	findPartFile := func() { // It holds the rest of the reply back until the pull has a part file.
		for ; p.agentBytes.Load() > 8<<20 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if names, _ := filepath.Glob("scenes/.passvpn-part-*"); len(names) > 0 {
				partName.Store(&names[0])
				cancel()
			}
		}
	}
	p.throttleAgent.Store(&findPartFile)
	p.SetContact(true)
	first, err := p.transfers.Pull(ctx, api.OpenStreamRequest{Target: "sat-001"}, p.path, p.path, func(filetransfer.Download) {})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the pull gave %v, expected a cancellation", err)
	}
	const otherPart = "scenes/.passvpn-part-of-another-pull"
	for _, name := range []string{*partName.Load(), "scenes/.passvpn-" + strings.Repeat("A", 26), otherPart} {
		writeRandomFile(name, 10, 2) // Unlike a cancellation, a kill leaves these.
	}
	requireSuccess(p.NewClient(apitest.Engineer).AcknowledgeReply(t.Context(), first.Stream.ID, 1)) // The repeat then needs a new stream.
	requireSuccess(errors.Join(os.RemoveAll("state/engineer/replies"), os.Remove("payload/scenes/a")))
	content := writeRandomFile("payload/scenes/a", 10, 3)
	requireResult(p.runUntil(t, nil))
	expectFileContent(t, "scenes/a", content)
	if names := requireResult(filepath.Glob("scenes/.passvpn-*")); len(names) != 1 || filepath.ToSlash(names[0]) != otherPart {
		t.Errorf("the repeat left %v, expected only %s", names, otherPart)
	}
}

func TestRepeatedPullKeepsAStreamThatItCannotLookUp(t *testing.T) {
	f := startTransferFixture(t)
	content := writeRandomFile("payload/scene", 10, 1)
	p := newPullWithToken(t, f, "engineer", apitest.Engineer, nil)
	first, _ := p.runUntil(t, func(filetransfer.Download) bool { return true })
	f.SetContact(true)
	requireResult(f.NewClient(apitest.Engineer).ReadReply(t.Context(), first.Stream.ID, 0, io.Discard))
	requireSuccess(os.Remove("payload/scene"))
	_, _ = newPullWithToken(t, f, "engineer", apitest.Engineer, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/"+first.Stream.ID) { // Unlike an outage, this fails the lookup without retries.
			request.Header.Del("Authorization")
		}
	}).runUntil(t, nil)
	_, _ = p.runUntil(t, nil) // The payload may report that the file is missing.
	expectFileContent(t, "scene", content)
}

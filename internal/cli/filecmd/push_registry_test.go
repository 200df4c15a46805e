package filecmd_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"

	"github.com/kovarra-orbital/passvpn/internal/agent"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/oci/layout"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
)

// maxDeltaBytes covers a request, a manifest and a small change.
const maxDeltaBytes = 3000

func startRegistryFixture(t *testing.T) (*transferFixture, ocitest.Client) {
	f := startTransferFixture(t)
	return f, f.newRegistryClient(t)
}

func (f *transferFixture) newRegistryClient(t *testing.T) ocitest.Client {
	return ocitest.Client{T: t, Client: f.Gateways[0].Client(), URL: f.Gateways[0].URL, Password: apitest.Engineer}
}

// generateLayer returns about 100 kB. Layers with one seed differ only in prefix.
func generateLayer(seed uint64, prefix string) ocitest.Node {
	return ocitest.NewLayer(append([]byte(prefix), ocitest.GenerateText(seed, 300_000)...))
}

// expectLayout checks that directory has root with exactly the blobs that it lists.
func expectLayout(t *testing.T, directory string, root ocitest.Node) {
	t.Helper()
	var index ocispec.Index
	clitest.RequireSuccess(json.Unmarshal(clitest.RequireResult(os.ReadFile(directory+"/index.json")), &index))
	nodes := []ocitest.Node{root}
	for next := 0; next < len(nodes); next++ {
		expectFileContent(t, directory+"/"+layout.GetBlobName(nodes[next].Descriptor), nodes[next].Content)
		nodes = append(nodes, nodes[next].Children...)
	}
	if blobs := clitest.RequireResult(os.ReadDir(directory + "/blobs/sha256")); len(index.Manifests) != 1 || index.Manifests[0].Digest != root.Digest || len(blobs) != len(nodes) {
		t.Fatalf("%s has %+v and %d blobs, expected %s and %d", directory, index.Manifests, len(blobs), root.Digest, len(nodes))
	}
}

func pushAsDelta(t *testing.T, line string) {
	t.Helper()
	if job := runForJob(t, line+" --wait", "installed"); job.UplinkBytes > maxDeltaBytes || *job.UploadedBytes != 0 {
		t.Errorf("%s took %d bytes of uplink, and uploaded %d", line, job.UplinkBytes, *job.UploadedBytes)
	}
}

func TestRegistryPushSendsOnlyWhatThePayloadLacks(t *testing.T) {
	f, registry := startRegistryFixture(t)
	f.SetContact(true)
	for seed, name := range []string{"first", "second", "unrelated"} {
		registry.PushNode(name, "latest", ocitest.NewImage("amd64", generateLayer(uint64(seed), "")))
		runForJob(t, "push registry://"+name+" sat-001:images/ --wait", "installed")
	}
	combined := ocitest.NewImage("amd64", generateLayer(0, ""), generateLayer(1, ""), generateLayer(2, "changed"))
	registry.PushNode("detector", "7", combined)
	pushAsDelta(t, "push registry://detector:7 sat-001:images/")
	expectLayout(t, "payload/images/detector", combined)

	changed := ocitest.NewImage("amd64", generateLayer(0, "changed"), generateLayer(1, ""))
	registry.PushNode("detector", "", changed)
	pushAsDelta(t, "push registry://detector@"+changed.Digest.String()+" sat-001:images/")
	expectLayout(t, "payload/images/detector", changed)

	clitest.RequireSuccess(os.RemoveAll("payload/.passvpn/bases"))
	runForJob(t, "push registry://detector:7 sat-001:images/ --wait", "installed")
	expectLayout(t, "payload/images/detector", combined)
	clitest.RunCases(t,
		clitest.Case{Line: "push registry://detector:8 sat-001:image", Code: session.ExitFailure, Stderr: "no image detector:8"},
		clitest.Case{Line: "push registry://detector:7 payload sat-001:image", Code: session.ExitUsage, Stderr: `"payload" is a second source`},
		clitest.Case{Line: "push registry://detector:7 registry://detector:8 sat-001:image", Code: session.ExitUsage, Stderr: "is a second source"},
		clitest.Case{Line: "push payload registry://detector:7 sat-001:image", Code: session.ExitUsage, Stderr: "is a second source"},
		clitest.Case{Line: "push registry://Detector sat-001:image", Code: session.ExitUsage, Stderr: "lower-case"},
		clitest.Case{Line: "push registry://detector:7 sat-001:image --base old", Code: session.ExitUsage, Stderr: "--base"},
		clitest.Case{Line: "push registry://detector:7 sat-001:image --dry-run", Stdout: "planned"},
	)
}

func TestJobKeepsItsImageAfterTheTagIsGone(t *testing.T) {
	f, registry := startRegistryFixture(t)
	own := ocitest.NewImage(runtime.GOARCH, generateLayer(1, ""))
	index := ocitest.NewIndex(ocitest.NewImage("s390x", generateLayer(2, "")), own)
	registry.PushNode("detector", "7", index)
	job := runForJob(t, "push registry://detector:7 sat-001:image", "queued")
	if repeated := runForJob(t, "push registry://detector:7 sat-001:image", "queued"); repeated.ID != job.ID || job.Image != "detector:7@"+index.Digest.String() {
		t.Errorf("the job has the image %s, and its repeat the ID %s, expected %s", job.Image, repeated.ID, job.ID)
	}
	runForJob(t, "job cancel "+job.ID, "cancelled")
	registry.RequireStatus(registry.SendRequest("DELETE", ocitest.GetPath("detector", index), nil), http.StatusAccepted, "")
	time.Sleep(2 * time.Millisecond)
	clitest.RequireSuccess(f.Blobs.CollectGarbage(t.Context(), 1, 0))
	f.SetContact(true)
	f.rejectNextArchive() // The archive is then packed again, from the blobs.
	runForJob(t, "job retry --wait "+job.ID, "installed")
	index.Children = []ocitest.Node{own}
	expectLayout(t, "payload/image", index)
}

func TestPayloadGetsItsOwnPlatform(t *testing.T) {
	f := startTransferFixture(t, func(config *agent.Config) { config.Platform = "linux/arm64" })
	registry := f.newRegistryClient(t)
	f.SetContact(true)
	for _, prefix := range []string{"", "changed"} {
		own := ocitest.NewImage("arm64", generateLayer(1, prefix))
		index := ocitest.NewIndex(own, ocitest.NewImage("amd64", generateLayer(uint64(2+len(prefix)), "")))
		if registry.PushNode("detector", "7", index); prefix == "" {
			runForJob(t, "push registry://detector:7 sat-001:image --wait", "installed")
		} else {
			pushAsDelta(t, "push registry://detector:7 sat-001:image") // The gateways now know the platform.
		}
		index.Children = []ocitest.Node{own}
		expectLayout(t, "payload/image", index)
	}
	registry.PushNode("detector", "8", ocitest.NewIndex(ocitest.NewImage("amd64")))
	clitest.RunCases(t, clitest.Case{Line: "push registry://detector:8 sat-001:image", Code: session.ExitFailure, Stdout: "the payload is linux/arm64"})
}

// rejectNextArchive answers one connection as an agent does whose compressor differs from the gateways'.
func (f *transferFixture) rejectNextArchive() {
	f.interceptConnection.Store(new(func(connection net.Conn) {
		defer connection.Close()
		_, _ = io.Copy(io.Discard, connection)
		_, _ = connection.Write(protocol.EncodeMessage(protocol.Receipt{Status: protocol.StatusArchiveRejected, Platform: layout.GetOwnPlatform()}))
	}))
}

func TestLayersTravelAsTheyAreIfThePayloadCannotCompressThem(t *testing.T) {
	f, registry := startRegistryFixture(t)
	image := ocitest.NewImage("amd64", generateLayer(1, ""))
	registry.PushNode("detector", "7", image)
	f.SetContact(true)
	f.rejectNextArchive()
	runForJob(t, "push registry://detector:7 sat-001:image --wait", "installed")
	expectLayout(t, "payload/image", image)
	bases := clitest.RequireResult(os.ReadDir("payload/.passvpn/bases"))
	if archive := clitest.RequireResult(os.ReadFile("payload/.passvpn/bases/" + bases[0].Name())); !strings.Contains(string(archive), string(image.Children[1].Content)) {
		t.Error("the archive lacks the compressed layer")
	}
}

func TestFailedCheckServesThePreviousImageAgain(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a check needs sh")
	}
	listener := clitest.RequireResult(net.Listen("tcp", "127.0.0.1:0"))
	f := startTransferFixture(t, func(config *agent.Config) {
		config.IsExecutionAllowed, config.RegistryListeners = true, []func() (net.Listener, error){func() (net.Listener, error) { return listener, nil }}
	})
	registry, onBoard := f.newRegistryClient(t), ocitest.Client{T: t, Client: &http.Client{}, URL: "http://" + listener.Addr().String()}
	good, bad := ocitest.NewImage("amd64", generateLayer(1, "")), ocitest.NewImage("amd64", generateLayer(1, "bad"))
	registry.PushNode("detector", "7", good)
	registry.PushNode("detector", "8", bad)
	f.SetContact(true)
	runForJob(t, "push registry://detector:7 sat-001:image --check true --stages 1,100% --wait", "installed")
	clitest.RunCases(t, clitest.Case{Line: "push registry://detector:8 sat-001:image --check false --stages 1,100% --wait", Code: session.ExitFailure, Stdout: "rolled_back"})
	expectLayout(t, "payload/image", good)
	onBoard.RequireNode("detector", "7", good)
	onBoard.RequireStatus(onBoard.SendRequest("GET", "/v2/detector/manifests/8", nil), http.StatusNotFound, "MANIFEST_UNKNOWN")

	pushAsDelta(t, "push registry://detector:7@"+bad.Digest.String()+" sat-001:newer")
	onBoard.RequireNode("detector", "7", bad)
	runForJob(t, "file delete -r sat-001:newer --wait", "completed")
	onBoard.RequireNode("detector", "7", good)
}

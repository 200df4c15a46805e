package test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/oci/login"
	"github.com/kovarra-orbital/passvpn/internal/oci/ocitest"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
)

// containerTools runs programs in the home directory of a new user, after `passvpn registry login`.
type containerTools struct {
	*fixture
	home, address string
	environment   []string
}

func (f *fixture) logInToRegistry() *containerTools {
	tools := &containerTools{fixture: f, home: f.t.TempDir()}
	tools.environment = []string{"HOME=" + tools.home, "XDG_RUNTIME_DIR=" + tools.home, "PATH=" + os.Getenv("PATH"), "PASSVPN_PROFILE=" + f.manifest.EngineerProfile}
	var result login.Result
	requireSuccess(f.t, json.Unmarshal([]byte(tools.runTool(getExecutable(f.t), "registry", "login", "--json")), &result))
	tools.address, tools.environment = result.Address, append(tools.environment, "SSL_CERT_DIR="+result.CADirectory)
	return tools
}

func (c *containerTools) runTool(program string, arguments ...string) string {
	c.t.Helper()
	command := exec.CommandContext(c.ctx, program, arguments...)
	command.Dir, command.Env = c.home, c.environment
	return strings.TrimSpace(startChild(c.t, command).requireExitCode(c.t, 0).stdout.String())
}

func (c *containerTools) pushImage(reference, destination string, options ...string) (job api.Job) {
	c.t.Helper()
	requireSuccess(c.t, json.Unmarshal([]byte(c.runTool(getExecutable(c.t), append([]string{"push", "--json", "registry://" + reference, destination}, options...)...)), &job))
	return job
}

func TestContainerToolsPushAndPullWithTheirDigests(t *testing.T) {
	skopeo, crane, oras := findTool(t, "skopeo"), findTool(t, "crane"), findTool(t, "oras")
	f := startCluster(t, nil)
	f.openPass()
	tools, text := f.logInToRegistry(), ocitest.GenerateText(1, 3<<20)
	layouts := filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "images")
	for name, pushLayer := range map[string]func(reference string){
		"crane": func(reference string) {
			tools.runTool(crane, "append", "--new_layer", "layer.tar", "--new_tag", reference)
		},
		"skopeo": func(reference string) {
			tools.runTool(skopeo, "--insecure-policy", "copy", "tarball:layer.tar", "docker://"+reference)
		},
	} {
		for version, prefix := range []string{"", "a changed line"} {
			tag := fmt.Sprint(name, ":", version)
			writeFile(t, tools.home, "layer.tar", ocitest.BuildTar(append([]byte(prefix), text...)))
			pushLayer(tools.address + "/" + tag)
			job, expected := tools.pushImage(tag, "sat-001:images/", "--wait"), tools.runTool(crane, "digest", tools.address+"/"+tag)
			if version > 0 && job.UplinkBytes > 15_000 {
				t.Errorf("%s took %d bytes of uplink, expected a delta of its content", tag, job.UplinkBytes)
			}
			// The copy verifies each blob.
			tools.runTool(skopeo, "--insecure-policy", "copy", "--preserve-digests", "--digestfile", "digest", "oci:"+layouts+"/"+name, "dir:copy")
			requireText(t, string(readFile(t, filepath.Join(tools.home, "digest"))), expected)
		}
	}

	onBoard := ocitest.Client{T: t, URL: "http://" + f.getPayloadAddress(5000).String(), Client: &http.Client{Transport: &http.Transport{
		Proxy: http.ProxyURL(&url.URL{Scheme: "socks5", Host: f.manifest.SOCKSAddress}), DisableKeepAlives: true,
	}}}
	requireText(t, onBoard.SendRequest("HEAD", "/v2/crane/manifests/1", nil).Header.Get("Docker-Content-Digest"), tools.runTool(crane, "digest", tools.address+"/crane:1"))

	tools.runTool(crane, "copy", tools.address+"/skopeo:1", tools.address+"/team/copy:1")
	tools.runTool(crane, "index", "append", "--manifest", tools.address+"/team/copy:1", "--tag", tools.address+"/team/copy:index")
	tools.runTool(skopeo, "--insecure-policy", "copy", "--all", "docker://"+tools.address+"/team/copy:index", "oci:pulled")
	writeFile(t, tools.home, "model.bin", text)
	tools.runTool(oras, "push", tools.address+"/model:1", "model.bin")
	tools.runTool(oras, "attach", "--artifact-type", "application/vnd.example.signature", tools.address+"/model:1", "digest")
	requireText(t, tools.runTool(oras, "discover", tools.address+"/model:1"), "application/vnd.example.signature")
	tools.pushImage("model:1", "sat-001:images/", "--wait")
	tools.runTool(oras, "pull", "--oci-layout", layouts+"/model:1", "--output", "model")
	requireEqualBytes(t, "the artifact", readFile(t, filepath.Join(tools.home, "model", "model.bin")), text)
	tools.runTool(skopeo, "delete", "docker://"+tools.address+"/skopeo:0")
	if tags := tools.runTool(crane, "ls", tools.address+"/skopeo"); tags != "1" {
		t.Errorf("the tags are %q, expected 1", tags)
	}
}

// connectToRegistry uses a healthy gateway.
func (f *fixture) connectToRegistry() (ocitest.Client, login.Info) {
	var info login.Info
	requireSuccess(f.t, json.Unmarshal(f.runCLI(f.manifest.EngineerProfile, 0, nil, "registry", "info", "--json").stdout.Bytes(), &info))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(info.CACertificate))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}
	f.t.Cleanup(transport.CloseIdleConnections)
	return ocitest.Client{T: f.t, Client: &http.Client{Transport: transport}, URL: "https://" + info.Address, Password: info.Password}, info
}

func requireLayout(t *testing.T, directory string, image ocitest.Node) {
	t.Helper()
	requireText(t, string(readFile(t, filepath.Join(directory, "index.json"))), image.Digest.String())
	for _, node := range append(image.Children, image) {
		requireEqualBytes(t, node.Digest.String(), readFile(t, filepath.Join(directory, "blobs", "sha256", node.Digest.Encoded())), node.Content)
	}
}

func TestImagePushedInAGapArrivesThroughGatewayKills(t *testing.T) {
	f := startCluster(t, nil)
	layer := ocitest.NewLayer(ocitest.GenerateText(1, 6<<20))
	image := ocitest.NewImage("amd64", layer)
	registry, info := f.connectToRegistry()

	// The gateway dies during the second request of an upload.
	location := registry.SendRequest("POST", "/v2/detector/blobs/uploads/", nil).Header.Get("Location")
	registry.RequireStatus(registry.SendRequest("PATCH", location, bytes.NewReader(layer.Content[:100_000])), http.StatusAccepted, "")
	body, bodyWriter := io.Pipe()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPatch, registry.URL+location, body)
	requireSuccess(t, err)
	request.SetBasicAuth(info.Username, info.Password)
	go func() { _, _ = registry.Do(request) }() // It gets no response.
	_, err = bodyWriter.Write(layer.Content[100_000 : len(layer.Content)-1])
	requireSuccess(t, err)
	killed := fmt.Sprint("gateway-", slices.Index(info.Addresses, info.Address)+1)
	f.applyToNodes(f.KillNode, killed)
	requireSuccess(t, bodyWriter.Close())
	f.applyToNodes(f.RestartNode, killed)
	requireSuccess(t, f.WaitUntilReady(f.ctx))
	registry, _ = f.connectToRegistry()
	var lastOffset int
	if _, err := fmt.Sscanf(registry.SendRequest("GET", location, nil).Header.Get("Range"), "0-%d", &lastOffset); err != nil || lastOffset < 99_999 {
		t.Fatalf("the upload ends at offset %d, expected its acknowledged bytes: %v", lastOffset, err)
	}
	registry.RequireStatus(registry.SendRequest("PUT", location+"?digest="+layer.Digest.String(), bytes.NewReader(layer.Content[lastOffset+1:])), http.StatusCreated, "")
	registry.PushNode("detector", "7", image)

	var job api.Job
	requireSuccess(t, json.Unmarshal(f.runCLI(f.manifest.EngineerProfile, 0, nil, "push", "--json", "registry://detector:7", "sat-001:detector").stdout.Bytes(), &job))
	for _, name := range deployedGateways {
		f.applyToNodes(f.KillNode, name)
		f.applyToNodes(f.RestartNode, name)
		requireSuccess(t, f.WaitUntilReady(f.ctx))
	}
	f.replacePlan(buildContact("gs-01", time.Now(), time.Hour, 4_000_000))
	engineer := f.createClient(f.BuildProfile(cluster.DemoEngineer))
	waitForTarget := func(description string, isDone func(api.JobTarget) bool) {
		waitUntil(f.ctx, t, description, func() bool {
			latest, err := engineer.GetJob(f.ctx, job.ID)
			return err == nil && isDone(latest.Targets[0])
		})
	}
	waitForTarget("the image is on the link", func(target api.JobTarget) bool { return target.DeliveredBytes > 0 })
	f.applyToNodes(f.KillNode, f.findShardLeader())
	waitForTarget("the image is installed", func(target api.JobTarget) bool { return target.State == api.JobInstalled })
	requireLayout(t, filepath.Join(f.manifest.Spacecraft[0].PayloadDirectory, "detector"), image)
	registry, _ = f.connectToRegistry()
	registry.RequireNode("detector", "7", image)
}

func TestImageOutlastsAnOverrideAndItsJobARestore(t *testing.T) {
	t.Parallel()
	d, content := startDeployment(t, 0), make([]byte, 300_000)
	_, _ = rand.Read(content)
	image := ocitest.NewImage("amd64", ocitest.NewBlob("application/octet-stream", content))
	registry, _ := d.connectToRegistry()
	registry.PushNode("detector", "7", image)
	var job api.Job
	d.runAsEngineer(&job, "push", "registry://detector:7", "sat-002:detector")
	d.waitForLocalPayload("gateway-2", content[290_000:290_100])
	d.waitForReplicas("gateway-2")
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	d.waitForBlockedRecovery()
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.waitForJobState(job.ID, api.JobFailed)
	registry, _ = d.connectToRegistry()
	registry.RequireNode("detector", "", image)
	registry.RequireStatus(registry.SendRequest("GET", "/v2/detector/manifests/7", nil), http.StatusNotFound, "MANIFEST_UNKNOWN") // The override may have lost a later push of the tag.
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 1, nil, "push", "registry://detector:7", "sat-002:detector").stderr.String(), "moved the tag back")
	registry.PushNode("detector", "7", image)
	registry.RequireNode("detector", "7", image)

	d.startNodes("gateway", "gateway-1")
	d.waitForStationUpdate()
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.restoreBackup()
	d.waitForRestoreProblem("", "")
	d.waitForReplicas("gateway-1")
	registry, _ = d.connectToRegistry()
	registry.RequireStatus(registry.SendRequest("GET", "/v2/detector/manifests/7", nil), http.StatusNotFound, "MANIFEST_UNKNOWN") // No tag is left without its blobs.
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 1, nil, "job", "retry", job.ID).stderr.String(), "push it to the registry again")
	registry.PushNode("detector", "7", image)
	d.addContact("gs-01", "sat-002")
	d.runAsEngineer(new(any), "job", "retry", job.ID, "--wait")
	requireLayout(t, filepath.Join(d.getPayloadDirectory("sat-002"), "detector"), image)
}

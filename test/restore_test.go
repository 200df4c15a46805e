package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/gateway"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
	"github.com/kovarra-orbital/passvpn/internal/spacecraft"
)

var deployedGateways = []string{"gateway-1", "gateway-2", "gateway-3"}

func (d *deployment) wipeNodes(names ...string) {
	d.stopNodes(syscall.SIGKILL, names...)
	for _, name := range names {
		requireSuccess(d.t, os.RemoveAll(filepath.Join(d.root, "data", name)))
		requireSuccess(d.t, os.RemoveAll(filepath.Join(filepath.Dir(d.getConfigPath(name)), "generation")))
	}
}

func (d *deployment) restoreBackup() {
	d.wipeNodes(deployedGateways...)
	d.runAsOperator(0, "cluster", "restore", "backup.json")
	d.startNodes("gateway", deployedGateways...)
}

// waitForRestoreProblem waits for a problem with code and text, or for the end of the restore if code is empty.
func (d *deployment) waitForRestoreProblem(code, text string) {
	d.t.Helper()
	waitUntil(d.ctx, d.t, "the restore's problem is "+code+" "+text, func() bool {
		var status api.Status
		if !d.fetchReport(&status, "status") {
			return false
		}
		index := slices.IndexFunc(status.Problems, func(problem api.Problem) bool { return strings.HasPrefix(problem.Code, "restore_") })
		return index < 0 && code == "" || index >= 0 && status.Problems[index].Code == code && strings.Contains(status.Problems[index].Message, text)
	})
}

func (d *deployment) requireProfileRejection(name string) {
	profile, err := api.LoadProfile(d.getProfilePath(name))
	requireSuccess(d.t, err)
	d.requireRejection(d.ctx, profile, "POST", `{"target": "sat-001", "port": 9000}`)
}

func TestGatewaysReinstalledAfterABackupStartNoClusterWithoutAStation(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.wipeNodes(deployedGateways...)
	d.startNodes("gateway", deployedGateways...)
	waitUntil(d.ctx, t, "a gateway logs that it needs a restore", func() bool { return strings.Contains(d.nodes["gateway-1"].stderr.String(), "passvpn cluster restore") })
	requireText(t, d.runAsOperator(1, "status").stderr.String(), "passvpn cluster restore")
}

// readOldBootstrap returns the first bootstrap file as if `cluster init` had run a day ago.
func (d *deployment) readOldBootstrap() []byte {
	var bootstrap control.Bootstrap
	requireSuccess(d.t, node.ReadJSONFile(filepath.Join(filepath.Dir(d.getConfigPath("gateway-1")), "bootstrap.json"), &bootstrap))
	bootstrap.CreatedAt = bootstrap.CreatedAt.AddDate(0, 0, -1)
	content, err := json.Marshal(bootstrap)
	requireSuccess(d.t, err)
	return content
}

func (d *deployment) reinstallGateways(bootstrap []byte) {
	d.wipeNodes(deployedGateways...)
	for _, name := range deployedGateways {
		writeFile(d.t, filepath.Dir(d.getConfigPath(name)), "bootstrap.json", bootstrap)
	}
	d.startNodes("gateway", deployedGateways...)
}

func TestGatewaysReinstalledFromAnOldBootstrapFileAdmitNobody(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	bootstrap := d.readOldBootstrap()
	d.requireEcho()
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.stopNodes(syscall.SIGTERM, "gs-01")
	d.reinstallGateways(bootstrap)
	d.waitForProblem("first_start_unconfirmed")
	d.requireProfileRejection("engineer.1")
	d.requireProfileRejection("engineer.2")
	d.startNodes("station", "gs-01")
	d.waitForRestoreProblem("restore_required", "")
	d.runAsOperator(1, "cluster", "resume-access", "gateway-1")
}

func TestGatewaysReinstalledFromTheDeploymentDirectoryRefuseARevokedDevice(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.wipeNodes(deployedGateways...)
	d.startNodes("gateway", deployedGateways...)
	d.waitForProblem("first_start_unconfirmed")
	d.requireProfileRejection("engineer.2")
}

func TestStationOrOperatorConfirmsALateFirstStart(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	bootstrap := d.readOldBootstrap()
	for _, confirmFirstStart := range []func(){
		func() {
			d.runAsOperator(1, "cluster", "resume-access") // It lacks the recovery key.
			d.runAsOperator(0, "cluster", "resume-access", "gateway-2")
		},
		func() { d.startNodes("station", "gs-01") },
	} {
		d.reinstallGateways(bootstrap)
		d.waitForProblem("first_start_unconfirmed")
		confirmFirstStart()
		d.waitForReplicas("gateway-1")
		d.runCLI(d.manifest.EngineerProfile, 0, []byte("command"), "send", "sat-001:7")
	}
	d.startNodes("radio", "radio-1")
	d.startSpacecraftWithAgent("sat-001")
	d.addContact("gs-01", "sat-001")
	d.requireEcho()
}

func TestGatewaysReinstalledFromAFreshCopyOfTheFirstBootstrapFileRefuseARevokedDevice(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	firstBootstrap := readFile(t, filepath.Join(filepath.Dir(d.getConfigPath("gateway-1")), "bootstrap.json"))
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.requireProfileRejection("engineer.2")
	d.reinstallGateways(firstBootstrap)
	profile, err := api.LoadProfile(d.getProfilePath("engineer.2"))
	requireSuccess(t, err)
	skiptest.ExpectFailure(t, "limit-8", func() (err error) {
		waitUntil(d.ctx, t, "a gateway accepts the revoked device, or logs that it needs a restore", func() bool {
			if status, _ := callGateway(d.ctx, profile, profile.Gateways[0], "POST", "/v1/streams", `{"target": "sat-001", "port": 9000}`); status/100 == 2 {
				err = errors.New("a revoked device has opened a stream")
			}
			return err != nil || strings.Contains(d.nodes["gateway-1"].stderr.String(), "passvpn cluster restore")
		})
		return err
	})
}

func TestReinstallationAndRestoreKeepLaterChanges(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	sendOnce := func() (stream api.Stream) {
		output := d.runCLI(d.manifest.EngineerProfile, 0, []byte("command"), "send", "sat-001:7", "--idempotency-key", "once", "--json").stdout.String()
		requireSuccess(t, json.Unmarshal([]byte(output), &stream))
		return stream
	}
	expectedID := sendOnce().ID
	d.runCLI(d.manifest.EngineerProfile, 0, nil, "stream", "show", expectedID, "--wait")
	firstBootstrap := readFile(t, filepath.Join(filepath.Dir(d.getConfigPath("gateway-1")), "bootstrap.json"))
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	for _, customer := range []string{"beta", "gamma"} {
		d.runAsOperator(0, "fleet", "customer", "add", customer)
		d.runAsOperator(0, "fleet", "payload", "add", customer+"-camera", "sat-001", customer)
	}
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	expectedPayloads := d.runAsOperator(0, "fleet", "payload", "list").stdout.String()
	d.requireEcho()

	d.reinstallGateways(firstBootstrap)
	d.waitForRestoreProblem("restore_required", "")
	d.waitForReplicas("gateway-1")
	d.requireProfileRejection("engineer.2")

	d.restoreBackup()
	d.waitForRestoreProblem("", "")
	d.requireProfileRejection("engineer.2")
	requireText(t, d.runAsOperator(0, "fleet", "payload", "list").stdout.String(), expectedPayloads)
	audit := d.runAsOperator(0, "fleet", "audit").stdout.String()
	for _, expected := range []string{"update plan", "gamma-camera", "of engineer, revoked", "finish restore"} {
		requireText(t, audit, expected)
	}
	requireText(t, sendOnce().ID, expectedID)
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 0, nil, "events").stdout.String(), "restored")
	d.requireEcho()
}

// startBucketEndpoint restarts the gateways with access to a server that accepts every request, and returns its URL.
func (d *deployment) startBucketEndpoint() string {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	d.t.Cleanup(server.Close)
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	for _, name := range deployedGateways {
		var config gateway.Config
		requireSuccess(d.t, node.ReadJSONFile(d.getConfigPath(name), &config))
		config.BucketNetworks = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
		requireSuccess(d.t, deploy.WriteJSONFile(d.getConfigPath(name), config))
	}
	d.startNodes("gateway", deployedGateways...)
	d.waitForReplicas("gateway-1")
	return server.URL
}

// waitForStationUpdate adds a second contact, which gs-01 receives with all earlier changes. A restore needs a review if every station is behind the backup.
func (d *deployment) waitForStationUpdate() {
	d.addContactAt("gs-01", "sat-001", time.Now().Add(24*time.Hour))
	waitUntil(d.ctx, d.t, "gs-01 has the second contact", func() bool { return strings.Contains(d.nodes["gs-01"].stderr.String(), "contact_count=2") })
}

func TestRestoreKeepsJobsAndSealsSecrets(t *testing.T) {
	t.Parallel()
	const secret = "secret-of-the-bucket"
	d := startDeployment(t, 0)
	runJobCommand := func(arguments ...string) (job api.Job) {
		requireSuccess(t, json.Unmarshal(d.runCLI(d.manifest.EngineerProfile, 0, nil, append(arguments, "--json")...).stdout.Bytes(), &job))
		return job
	}
	content := generateContent(100_000)
	path := writeFile(t, d.root, "firmware.bin", content)
	installed, queued := runJobCommand("push", path, "sat-001:main.bin", "--wait"), runJobCommand("push", path, "sat-002:main.bin")
	command := d.buildCLICommand(d.getProfilePath("operator"), "bucket", "set", "acme", "s3://imagery", "--endpoint", d.startBucketEndpoint())
	command.Env = append(command.Env, "AWS_ACCESS_KEY_ID=acme", "AWS_SECRET_ACCESS_KEY="+secret)
	startChild(t, command).requireExitCode(t, 0)
	d.waitForStationUpdate()
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	if backup := string(readFile(t, filepath.Join(d.root, "backup.json"))); strings.Contains(backup, secret) || strings.Contains(backup, "log_key") {
		t.Errorf("the backup has the bucket's secret or the change log's key in plain text")
	}
	later := runJobCommand("push", path, "sat-002:later.bin")

	d.restoreBackup()
	d.waitForRestoreProblem("", "")
	var config gateway.Config
	var bootstrap control.Bootstrap
	encoded := readFile(t, filepath.Join(filepath.Dir(d.getConfigPath("gateway-1")), "bootstrap.json"))
	requireSuccess(t, errors.Join(json.Unmarshal(encoded, &bootstrap), json.Unmarshal(readFile(t, d.getConfigPath("gateway-1")), &config)))
	bucket, openErr := pki.OpenBucket(config.BucketKey, fleet.NewRegistry(bootstrap.Records).GetCustomerByName("acme").Bucket)
	if bucket.SecretAccessKey != secret || bytes.Contains(encoded, []byte(secret)) {
		t.Errorf("the restored bucket opens as %+v, %v, expected its secret, and no plain text in bootstrap.json", bucket, openErr)
	}
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 0, nil, "job", "show", installed.ID).stdout.String(), "installed")
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 1, nil, "job", "show", later.ID).stderr.String(), "lost the jobs created after its backup")
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	d.startNodes("gateway", deployedGateways...)
	d.waitForReplicas("gateway-1")
	events := d.runCLI(d.manifest.EngineerProfile, 0, nil, "events").stdout.String()
	if strings.Count(events, "job_failed") != 1 || !strings.Contains(events, queued.ID) {
		t.Errorf("events are %q, expected one job_failed for %s", events, queued.ID)
	}
	d.addContact("gs-01", "sat-002")
	runJobCommand("job", "retry", queued.ID, "--wait")
	requireEqualBytes(t, "the retried file", readFile(t, filepath.Join(d.getPayloadDirectory("sat-002"), "main.bin")), content)
}

func TestRestoreWithoutAStationLogNeedsAReview(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.wipeNodes("gs-01")
	d.restoreBackup()
	d.waitForRestoreProblem("restore_replaying", "gs-01")
	d.startNodes("station", "gs-01")
	d.waitForRestoreProblem("restore_replaying", "no station")
	d.requireProfileRejection("engineer.2")
	d.runAsOperator(0, "cluster", "stop-replay")
	d.requireProfileRejection("engineer.2")
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.runAsOperator(0, "cluster", "resume-access")
	d.requireEcho()
	d.requireProfileRejection("engineer.2")
}

// A station that was behind the backup is no evidence that nothing changed after it.
func TestRestoreWithEveryStationBehindTheBackupNeedsAReview(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.waitForStationUpdate()
	d.stopNodes(syscall.SIGTERM, "gs-01")
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	d.restoreBackup()
	d.startNodes("station", "gs-01")
	d.waitForRestoreProblem("restore_replaying", "no station")
	d.runAsOperator(0, "cluster", "stop-replay")
	d.runAsOperator(0, "cluster", "resume-access")
	d.requireEcho()
	d.requireProfileRejection("engineer.2")
}

func TestSpacecraftRefusesAnotherCustomersStream(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	var config spacecraft.Config
	requireSuccess(t, node.ReadJSONFile(d.getConfigPath("sat-001"), &config))
	config.Payloads[0].Customer++
	requireSuccess(t, deploy.WriteJSONFile(d.getConfigPath("sat-001"), config))
	d.stopNodes(syscall.SIGTERM, "sat-001")
	d.startNodes("spacecraft", "sat-001")
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 1, []byte("command"), "send", "sat-001:9000", "--wait").stderr.String(), "forbidden")
	if connections := d.sink.listConnections(); len(connections) > 0 {
		t.Fatalf("the payload accepted %d connections, expected none", len(connections))
	}
}

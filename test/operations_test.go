package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestGatewayChangesUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 5)
	// The steps together wait for two thirds of testTimeout even on an idle machine, so each has a timeout of its own.
	const stepTimeout = time.Minute
	var cancel context.CancelFunc
	d.ctx, cancel = context.WithCancel(t.Context())
	stepTimer := time.AfterFunc(stepTimeout, cancel)
	defer stepTimer.Stop()
	queued := generateContent(2 << 20)
	d.sendStream("sat-002:9000", queued)
	loads := []*echoLoad{d.startEchoLoad(0), d.startEchoLoad(1), d.startEchoLoad(2)}
	finishStep := func(step string) {
		t.Helper()
		d.requireProgress(step, loads)
		stepTimer.Reset(stepTimeout)
	}
	finishStep("start")

	names := []string{"gateway-1", "gateway-2", "gateway-3"}
	for index, name := range names {
		d.runAsOperator(0, "cluster", "safe-to-stop", name, "--wait")
		d.stopNodes(syscall.SIGTERM, name)
		d.runAsOperator(1, "cluster", "safe-to-stop", names[(index+1)%len(names)])
		d.startNodes("gateway", name)
	}
	finishStep("rolling restart")

	d.runAsOperator(1, "cluster", "remove-gateway", "gateway-1")
	d.runAsOperator(0, "cluster", "drain", "gateway-1")
	finishStep("drain")
	d.runAsOperator(0, "cluster", "undrain", "gateway-1")
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-4", d.hostPrefix+"4")
	d.startNodes("gateway", "gateway-4")
	d.waitForReplicas("gateway-4")
	finishStep("add-gateway")

	d.runAsOperator(0, "cluster", "remove-gateway", "gateway-1", "--keep-wireguard-key")
	finishStep("remove-gateway")
	waitUntil(d.ctx, t, "the spacecraft revokes the link key of gateway-1", func() bool {
		return strings.Contains(d.nodes["sat-001"].stderr.String(), "revoked the ground's earlier link keys")
	})

	replacement := d.startAsOperator("cluster", "replace-gateway", "gateway-2", "gateway-5", d.hostPrefix+"5", "--keep-wireguard-key")
	waitUntil(d.ctx, t, "gateway-5 has a configuration", func() bool {
		_, err := os.Stat(d.getConfigPath("gateway-5"))
		return err == nil
	})
	d.startNodes("gateway", "gateway-5")
	replacement.requireExitCode(t, 0)
	requireText(t, d.runAsOperator(0, "cluster", "show").stdout.String(), "gateway-5  west")
	d.stopNodes(syscall.SIGKILL, "gateway-1", "gateway-2")
	finishStep("replace-gateway")

	d.runAsOperator(1, "cluster", "add-gateway", "gateway-1", d.hostPrefix+"6")
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-6", d.hostPrefix+"6")
	d.runAsOperator(0, "cluster", "safe-to-stop", "gateway-3", "--wait")
	d.stopNodes(syscall.SIGKILL, "gateway-3")
	finishStep("a crash while a registered gateway has not started")
	d.startNodes("gateway", "gateway-6")
	d.waitForReplicas("gateway-6", "gateway-3")
	finishStep("automatic rebuild")
	d.runAsOperator(0, "cluster", "remove-gateway", "gateway-3", "--keep-wireguard-key")

	// None of the gateways that saved the queued stream is left.
	d.addContact("gs-01", "sat-002")
	d.waitForSinkContent(queued)
	finishStep("delivery")
}

func (d *deployment) waitForSinkContent(expected []byte) {
	d.t.Helper()
	waitUntil(d.ctx, d.t, "the sink's connection has ended", func() bool {
		connections := d.sink.listConnections()
		return len(connections) == 1 && connections[0].endCause != nil
	})
	requireEqualBytes(d.t, "the delivered stream", d.sink.listConnections()[0].content, expected)
}

func requireText(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Fatalf("output is %q, expected it to contain %q", actual, expected)
	}
}

func TestFleetChangesUnderLoad(t *testing.T) {
	t.Parallel()
	d := startDeploymentWithSettings(t, `"shard_count": 1`)
	loads := []*echoLoad{d.startEchoLoad(0)}
	d.runAsOperator(0, "cluster", "add-station", "gs-02", "--antenna-count", "2")
	d.startNodes("station", "gs-02")
	d.addContact("gs-02", "sat-001")
	d.runAsOperator(0, "cluster", "drain", "gs-01")
	waitUntil(d.ctx, t, "gs-01 has a draining standby route", func() bool {
		var list api.RouteList
		return d.fetchReport(&list, "route", "list") && slices.ContainsFunc(list.Routes, func(route api.Route) bool {
			return route.Station == "gs-01" && route.IsDraining && !route.IsSelected
		})
	})
	d.runAsOperator(1, "fleet", "station", "remove", "gs-01")
	rows := slices.DeleteFunc(strings.Split(d.runAsOperator(0, "plan", "show").stdout.String(), "\n"), func(row string) bool { return strings.Contains(row, "gs-01") })
	d.runAsOperator(0, "plan", "apply", "--force", writeFile(t, d.root, "plan.csv", []byte(strings.Join(rows, "\n"))))
	d.runAsOperator(0, "fleet", "station", "remove", "gs-01")
	d.requireProgress("the change of station", loads)

	// These fill the only shard, so sat-003 is on an added one.
	for index := range 10 {
		d.runAsOperator(0, "cluster", "add-spacecraft", fmt.Sprint("spare-", index), "--customer", "acme")
	}
	waitUntil(d.ctx, t, "the cluster has added shards", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && len(status.Groups) > 2
	})
	d.runAsOperator(0, "cluster", "add-spacecraft", "sat-003", "--customer", "acme")
	d.startSpacecraft("sat-003")
	d.addContact("gs-02", "sat-003")
	content := generateContent(100_000)
	d.sendStream("sat-003:9000", content)
	d.waitForSinkContent(content)

	d.runCLI(d.getProfilePath("engineer.2"), 0, content, "send", "sat-002:9000")
	requireText(t, d.runAsOperator(0, "fleet", "device", "retire", "2").stdout.String(), "queued")
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	requireText(t, d.runCLI(d.manifest.EngineerProfile, 0, nil, "events").stdout.String(), "device_revoked")

	stream := d.sendStream("sat-002:9000", content)
	requireText(t, d.runAsOperator(1, "fleet", "spacecraft", "remove", "sat-002").stderr.String(), "1 pending streams and 100000 ")
	d.runAsOperator(0, "fleet", "spacecraft", "remove", "sat-002", "--force")
	events := d.runCLI(d.manifest.EngineerProfile, 0, nil, "events").stdout.String()
	if !slices.ContainsFunc(strings.Split(events, "\n"), func(line string) bool { return strings.Contains(line, stream.ID) && strings.Contains(line, "failed") }) {
		t.Fatalf("stream %s has no failed event in:\n%s", stream.ID, events)
	}
	d.requireProgress("the retirement", loads)
}

func TestRestoreReachesRunningSpacecraft(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.runAsOperator(0, "fleet", "device", "invite", "laptop", "engineer", "invitation.json")
	d.runAsOperator(0, "join", "invitation.json", "laptop.json")
	d.runAsOperator(1, "join", "invitation.json", "second.json")
	d.manifest.EngineerProfile = filepath.Join(d.root, "laptop.json")
	d.runAsOperator(0, "cluster", "backup", "backup.json")
	// These raise the station's revision and the spacecraft's fence above those of the backup.
	d.runAsOperator(0, "cluster", "drain", "gateway-1")
	d.runAsOperator(0, "cluster", "drain", "gateway-2")
	d.requireEcho()
	d.requireProgress("start", []*echoLoad{d.startEchoLoad(2)})
	names := []string{"gateway-1", "gateway-2", "gateway-3"}
	for range 2 {
		d.stopNodes(syscall.SIGKILL, names...)
		for _, name := range names {
			requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", name)))
		}
		d.startNodes("gateway", names...)
		waitUntil(d.ctx, t, "the empty gateways ask for a restore", func() bool {
			return slices.ContainsFunc(names, func(name string) bool {
				return strings.Contains(d.nodes[name].stderr.String(), "cluster restore")
			})
		})
		d.stopNodes(syscall.SIGKILL, names...)
		d.runAsOperator(0, "cluster", "restore", "backup.json")
		d.startNodes("gateway", names...)
		d.waitForReplicas("gateway-1")
		d.requireEcho()
	}
	content := generateContent(1000)
	d.sendStream("sat-002:9000", content)
	d.addContact("gs-01", "sat-002")
	d.waitForSinkContent(content)
}

func TestRecoveryOverrideKeepsSavedBytes(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.requireEcho()
	content := generateContent(500_000)
	stream := d.sendStream("sat-002:9000", content)
	d.cutPower("gateway-1", "gateway-2")
	d.startNodes("gateway", "gateway-2")
	waitUntil(d.ctx, t, "status names the override", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
			return strings.Contains(problem.Remedy, "override-recovery gateway-2") && strings.HasSuffix(problem.Message, "from gateway-1")
		})
	})
	requireErrorMessage(t, d.runAsOperator(1, "cluster", "override-recovery", "gateway-2", "--dir", "absent"), "recovery_key")
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.addContact("gs-01", "sat-002")
	d.retryAfterFailure(stream.ID)
	d.waitForSinkContent(content)
	d.requireEcho()
}

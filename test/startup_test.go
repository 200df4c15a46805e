package test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

// startGatewaysOnly starts a deployment of gatewayCount gateways. No station runs, so every stream stays queued.
func startGatewaysOnly(t *testing.T, gatewayCount int) *deployment {
	d := newDeployment(t)
	fleetFile := fmt.Sprintf(fleetTemplate, filepath.Join(d.root, "data"), d.hostPrefix, `"dead_gateway_timeout_s": 0`)
	if before, after, isFound := strings.Cut(fleetFile, fmt.Sprintf(`, {"name": "gateway-%d"`, gatewayCount+1)); isFound {
		fleetFile = before + after[strings.Index(after, "]"):]
	}
	writeFile(t, d.root, "fleet.json", []byte(fleetFile))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	d.startNodes("gateway", deployedGateways[:gatewayCount]...)
	d.waitForReplicas("gateway-1")
	return d
}

func (d *deployment) waitForBlockedRecovery() api.Status {
	d.t.Helper()
	return d.waitForProblem("recovery_blocked")
}

// waitForAPIs waits until each of names answers, since `status` needs only one gateway.
func (d *deployment) waitForAPIs(names ...string) {
	profile, err := api.LoadProfile(d.getProfilePath("operator"))
	requireSuccess(d.t, err)
	for _, gateway := range profile.Gateways {
		if slices.Contains(names, gateway.Name) {
			waitUntil(d.ctx, d.t, gateway.Name+" answers", func() bool {
				status, _ := callGateway(d.ctx, profile, gateway, "GET", "/v1/health", "")
				return status != 0
			})
		}
	}
}

func (d *deployment) waitForProblem(code string) (status api.Status) {
	d.t.Helper()
	waitUntil(d.ctx, d.t, "status reports "+code, func() bool {
		return d.fetchReport(&status, "status") && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == code })
	})
	return status
}

// resumeWithoutStations ends the suspension that follows an override while no station runs.
func (d *deployment) resumeWithoutStations() {
	d.waitForRestoreProblem("restore_replaying", "gs-01")
	d.runAsOperator(0, "cluster", "stop-replay")
	d.runAsOperator(0, "cluster", "resume-access")
}

func (d *deployment) waitForLocalPayload(gateway string, content []byte) {
	waitUntil(d.ctx, d.t, gateway+" has logged the payload", func() bool {
		paths, err := filepath.Glob(filepath.Join(d.root, "data", gateway, "*.log"))
		return err == nil && slices.ContainsFunc(paths, func(path string) bool { return bytes.Contains(readFile(d.t, path), content) })
	})
}

func TestRestartedSingleGatewayServesOnlyAfterItsStationHasConfirmedItsDisk(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	requireRefusal := func(code string) {
		t.Helper()
		d.waitForProblem(code)
		profile, err := api.LoadProfile(d.getProfilePath("engineer.1"))
		requireSuccess(t, err)
		_, content := callGateway(d.ctx, profile, profile.Gateways[0], "POST", "/v1/streams", `{"target": "sat-001", "port": 9000}`)
		requireText(t, content, "waits for the stations")
	}
	addCustomer := func(name string) {
		d.waitForReplicas("gateway-1")
		d.runAsOperator(0, "fleet", "customer", "add", name)
	}
	d.startNodes("station", "gs-01")
	addCustomer("first")
	d.waitForStoredRemoval()
	d.stopNodes(syscall.SIGTERM, "gateway-1", "gs-01")
	restartOnSnapshot := d.copyFirstMachine()

	d.startNodes("gateway", "gateway-1")
	requireRefusal("stations_awaited")
	d.runAsOperator(1, "cluster", "resume-access", "gateway-1", "--dir", "absent")
	d.runAsOperator(0, "cluster", "resume-access", "gateway-1")
	addCustomer("second")
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	d.startNodes("gateway", "gateway-1")
	d.startNodes("station", "gs-01")
	addCustomer("third")
	d.waitForStoredRemoval()

	restartOnSnapshot()
	requireRefusal("gateway_rolled_back")
}

func TestSingleGatewayOnACopyThatLacksOnlyTrafficNeedsAnOverride(t *testing.T) {
	checkOverrideOfLostTraffic(t, false)
}

func TestStationThatReturnsAfterASingleGatewayHasResumedStopsItUntilAnOverride(t *testing.T) {
	checkOverrideOfLostTraffic(t, true)
}

func checkOverrideOfLostTraffic(t *testing.T, isStationLate bool) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	d.startNodes("radio", "radio-1")
	d.startNodes("station", "gs-01")
	d.startSpacecraft("sat-001")
	d.startSpacecraft("sat-002")
	d.runAsOperator(0, "fleet", "station", "set-antennas", "gs-01", "2")
	d.addContact("gs-01", "sat-001")
	d.requireEcho()
	cancelled := d.sendStream("sat-002:9000", []byte("cancelled command"))
	d.waitForStoredRemoval()
	d.stopNodes(syscall.SIGTERM, "gateway-1")
	restartOnSnapshot := d.copyFirstMachine()

	d.startNodes("gateway", "gateway-1")
	d.waitForReplicas("gateway-1")
	d.runAsEngineer(new(any), "stream", "cancel", cancelled.ID)
	var lost api.Stream
	d.waitForLaterMark(func() { lost = d.sendStream("sat-001:7", []byte("lost")) })
	d.stopNodes(syscall.SIGKILL, "gs-01")
	if restartOnSnapshot(); isStationLate {
		d.waitForProblem("stations_awaited")
		d.runAsOperator(0, "cluster", "resume-access", "gateway-1")
		d.startNodes("station", "gs-01")
		waitUntil(d.ctx, t, "gateway-1 has exited", d.nodes["gateway-1"].hasExited)
		requireText(t, d.nodes["gateway-1"].stderr.String(), "gs-01 knows of commits")
		d.stopNodes(syscall.SIGKILL, "gs-01") // The gateway must not need a second report.
		d.startNodes("gateway", "gateway-1")
	} else {
		d.startNodes("station", "gs-01")
	}
	d.waitForProblem("gateway_rolled_back")
	requireText(t, d.runAsOperator(1, "cluster", "resume-access", "gateway-1").stderr.String(), "override-recovery gateway-1")

	if isStationLate {
		d.startNodes("station", "gs-01")
	}
	d.overrideSingleGateway()
	d.addContact("gs-01", "sat-002")
	if repeated := d.sendStream("sat-001:7", []byte("new")); repeated.ID == lost.ID {
		t.Errorf("the new stream has the ID %s of a lost one", lost.ID)
	}
	d.requireEcho()
	content := []byte("later command")
	d.sendStream("sat-002:9000", content)
	d.waitForSinkContent(content)
}

// waitForLaterMark returns once gs-01 has stored a traffic mark during or after commitChange.
func (d *deployment) waitForLaterMark(commitChange func()) {
	markPath := filepath.Join(d.root, "data", "gs-01", "mark")
	earlierMark := readFile(d.t, markPath)
	commitChange()
	waitUntil(d.ctx, d.t, "the station has stored a later mark", func() bool { return !bytes.Equal(readFile(d.t, markPath), earlierMark) })
}

func (d *deployment) overrideSingleGateway() {
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-1")
	waitUntil(d.ctx, d.t, "the gateway serves again", func() bool {
		isError := func(problem api.Problem) bool { return problem.Severity == api.SeverityError }
		return d.fetchReport(new(any), "cluster", "show") && !slices.ContainsFunc(d.fetchProblems(), isError)
	})
}

func TestRolledBackSingleGatewayExitsWhenALaterOneDialsIt(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	d.stopNodes(syscall.SIGTERM, "gateway-1")
	restartOnSnapshot := d.copyFirstMachine()
	d.restartWithoutStations()
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-2", d.hostPrefix+"2")
	d.startNodes("gateway", "gateway-2")
	restartOnSnapshot()
	waitUntil(d.ctx, t, "gateway-1 has exited", d.nodes["gateway-1"].hasExited)
	requireText(t, d.nodes["gateway-1"].stderr.String(), "before the cluster grew")
}

// copyFirstMachine copies the data and the configuration directory of gateway-1, which is stopped.
func (d *deployment) copyFirstMachine() (restartOnSnapshot func()) {
	copyPaths := map[string]string{filepath.Join(d.root, "data", "gateway-1"): filepath.Join(d.root, "old-data"), filepath.Dir(d.getConfigPath("gateway-1")): filepath.Join(d.root, "old-config")}
	for path, copyPath := range copyPaths {
		requireSuccess(d.t, os.CopyFS(copyPath, os.DirFS(path)))
	}
	return func() {
		d.stopNodes(syscall.SIGKILL, "gateway-1")
		for path, copyPath := range copyPaths {
			requireSuccess(d.t, errors.Join(os.RemoveAll(path), os.Rename(copyPath, path)))
		}
		d.startNodes("gateway", "gateway-1")
	}
}

func (d *deployment) restartWithoutStations() {
	d.startNodes("gateway", "gateway-1")
	d.waitForProblem("stations_awaited")
	d.runAsOperator(0, "cluster", "resume-access", "gateway-1")
	d.waitForReplicas("gateway-1")
}

// waitForStoredRemoval returns once the stations have stored the current registry.
func (d *deployment) waitForStoredRemoval() {
	waitUntil(d.ctx, d.t, "the stations have stored a removal", func() bool {
		name := fmt.Sprint("customer-", rand.Uint32())
		d.runAsOperator(0, "fleet", "customer", "add", name)
		return !strings.Contains(d.runAsOperator(0, "fleet", "customer", "remove", name).stderr.String(), "can undo")
	})
}

func TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	dataPath, oldPath := filepath.Join(d.root, "data", "gateway-1"), filepath.Join(d.root, "old-disk")
	d.runAsOperator(0, "fleet", "customer", "add", "early") // Its entry has the seed's commit index, without which the old disk would know no token.
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	requireSuccess(t, os.CopyFS(oldPath, os.DirFS(dataPath)))
	d.restartWithoutStations()
	for index, name := range deployedGateways[1:] {
		d.runAsOperator(0, "cluster", "add-gateway", name, fmt.Sprint(d.hostPrefix, index+2))
		d.startNodes("gateway", name)
	}
	d.runAsOperator(0, "cluster", "safe-to-stop", "gateway-1", "--wait")
	stream := d.sendStream("sat-001:7", []byte("command"))
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	requireSuccess(t, os.RemoveAll(dataPath))
	requireSuccess(t, os.Rename(oldPath, dataPath))

	d.startNodes("gateway", "gateway-1")
	status := d.waitForBlockedRecovery()
	if slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool { return group.LocalState != "recovering" }) {
		t.Errorf("the groups are %+v, expected all to be recovering", status.Groups)
	}
	if !slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "clock_unset" }) {
		t.Errorf("gateway-1 took the cluster time %s from its own clock", status.Time)
	}

	// Its peers have replicas, so a corrupt log is rebuilt.
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	writeFile(t, dataPath, "checkpoint", generateContent(100))
	writeFile(t, dataPath, "checkpoint-copy", generateContent(100))
	d.startNodes("gateway", deployedGateways...)
	d.waitForReplicas("gateway-1")
	d.runCLI(d.manifest.EngineerProfile, 0, nil, "stream", "show", stream.ID)
}

func TestRestartedProcessesNeedNoOverride(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	stream := d.sendStream("sat-001:7", generateContent(100))
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	d.startNodes("gateway", "gateway-2", "gateway-3")
	waitUntil(d.ctx, t, "the saved stream is still queued", func() bool {
		var served api.Stream
		return d.fetchReport(&served, "stream", "show", stream.ID) && served.State == stream.State
	})
}

// The third gateway has missed the revocation.
func TestTwoEmptyDisksAndAnOldOneUndoNoRevocation(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 0)
	d.requireEcho()
	d.stopNodes(syscall.SIGKILL, "gateway-3")
	d.runAsOperator(0, "fleet", "device", "revoke", "2")
	d.stopNodes(syscall.SIGKILL, "gateway-1", "gateway-2")
	for _, name := range []string{"gateway-1", "gateway-2"} {
		requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", name)))
	}
	d.startNodes("gateway", deployedGateways...)
	waitUntil(d.ctx, t, "both empty gateways wait for an override", func() bool {
		const message = "most voters have lost their log"
		return strings.Contains(d.nodes["gateway-1"].stderr.String(), message) && strings.Contains(d.nodes["gateway-2"].stderr.String(), message)
	})
	d.waitForProblem("no_leader")
	d.requireProfileRejection("engineer.2")
	waitUntil(d.ctx, t, "an override has resumed the cluster", func() bool {
		for _, name := range []string{"gateway-3", "gateway-1"} {
			_ = d.buildCLICommand(d.getProfilePath("operator"), "cluster", "override-recovery", name, "--dir", filepath.Join(d.root, "deployment")).Run()
		}
		return d.fetchReport(new(any), "cluster", "show")
	})
	d.requireEcho()
	d.requireProfileRejection("engineer.2")
}

func TestOverrideResumesRestartedGatewaysWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"intact": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startGatewaysOnly(t, 3)
			content := generateContent(100)
			stream := d.sendStream("sat-001:7", content)
			d.waitForLocalPayload("gateway-3", content)
			d.cutPower(deployedGateways...)
			if isWiped {
				requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", "gateway-2")))
			}
			d.startNodes("gateway", "gateway-2", "gateway-3")
			d.waitForBlockedRecovery()
			d.waitForAPIs("gateway-2", "gateway-3")
			d.runAsOperator(1, "cluster", "override-recovery", "gateway-2", "--dir", "absent")
			d.runAsOperator(0, "cluster", "override-recovery", "gateway-3")
			d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
			d.resumeWithoutStations()
			waitUntil(d.ctx, t, "the saved stream is served", func() bool {
				var served api.Stream
				return d.fetchReport(&served, "stream", "show", stream.ID) && served.SavedBytes == stream.SavedBytes
			})
		})
	}
}

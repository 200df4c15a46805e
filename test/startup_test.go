package test

import (
	"bytes"
	"fmt"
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

func (d *deployment) waitForBlockedRecovery() (status api.Status) {
	d.t.Helper()
	waitUntil(d.ctx, d.t, "status reports recovery_blocked", func() bool {
		return d.fetchReport(&status, "status") && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "recovery_blocked" })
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

func TestFirstGatewayWaitsForLaterOnesOnADiskFromBeforeThem(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	dataPath, oldPath := filepath.Join(d.root, "data", "gateway-1"), filepath.Join(d.root, "old-disk")
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	requireSuccess(t, os.CopyFS(oldPath, os.DirFS(dataPath)))
	d.startNodes("gateway", "gateway-1")
	d.waitForReplicas("gateway-1")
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

func TestOverrideResumesRestartedGatewaysWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"intact": false, "empty": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startGatewaysOnly(t, 3)
			content := generateContent(100)
			stream := d.sendStream("sat-001:7", content)
			d.waitForLocalPayload("gateway-3", content)
			d.stopNodes(syscall.SIGKILL, deployedGateways...)
			if isWiped {
				requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", "gateway-2")))
			}
			d.startNodes("gateway", "gateway-2", "gateway-3")
			d.waitForBlockedRecovery()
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

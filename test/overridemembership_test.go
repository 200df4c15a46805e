package test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestOverrideKeepsAGatewayThatOnlyTheDeploymentDirectoryKnows(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 3)
	content := generateContent(100)
	d.sendStream("sat-001:7", content)
	d.waitForLocalPayload("gateway-3", content)
	d.runAsOperator(0, "cluster", "safe-to-stop", "gateway-1", "--wait")
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	oldPaths := map[string]string{}
	for _, path := range []string{filepath.Join(d.root, "data", "gateway-3"), filepath.Join(d.root, "deployment", "nodes")} {
		oldPaths[path] = t.TempDir()
		requireSuccess(t, os.CopyFS(oldPaths[path], os.DirFS(path)))
	}
	d.startNodes("gateway", deployedGateways...)
	d.waitForReplicas("gateway-1")
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-4", d.hostPrefix+"4")
	d.stopNodes(syscall.SIGKILL, deployedGateways...)
	requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", "gateway-2")))
	for path, oldPath := range oldPaths {
		requireSuccess(t, os.RemoveAll(path))
		requireSuccess(t, os.Rename(oldPath, path))
	}
	d.startNodes("gateway", "gateway-2", "gateway-3")
	d.waitForBlockedRecovery()
	d.waitForAPIs("gateway-2", "gateway-3")
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-3")
	d.runAsOperator(0, "cluster", "override-recovery", "gateway-2")
	d.resumeWithoutStations()
	var state api.ClusterState
	waitUntil(d.ctx, t, "access has resumed", func() bool {
		return d.fetchReport(new(any), "fleet", "audit") && d.fetchReport(&state, "cluster", "show")
	})
	if !slices.ContainsFunc(state.Gateways, func(gateway api.GatewayState) bool { return gateway.Name == "gateway-4" }) {
		t.Errorf("the gateways are %+v, expected gateway-4 among them", state.Gateways)
	}
}

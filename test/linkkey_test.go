package test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestLinkKeyRotationReachesASpacecraftWithAnEmptyDisk(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	restartGateways := func(names ...string) {
		for _, name := range names {
			d.runAsOperator(0, "cluster", "safe-to-stop", name, "--wait")
			d.stopNodes(syscall.SIGKILL, name)
			d.startNodes("gateway", name)
		}
		d.requireEcho()
	}
	hasRevoked := func() bool {
		_, err := os.Stat(filepath.Join(d.root, "data", "sat-001", "link-revocation"))
		return err == nil
	}
	d.runAsOperator(1, "cluster", "rotate-link-key", "--finish")
	d.runAsOperator(0, "cluster", "rotate-link-key")
	restartGateways("gateway-1", "gateway-2")
	d.runAsOperator(1, "cluster", "rotate-link-key", "--finish")
	if restartGateways("gateway-3"); hasRevoked() {
		t.Fatal("the spacecraft revoked a key before --finish")
	}
	d.runAsOperator(0, "cluster", "rotate-link-key", "--finish")
	restartGateways("gateway-1", "gateway-2", "gateway-3")
	waitUntil(d.ctx, t, "the spacecraft revokes the first key", hasRevoked)

	d.stopNodes(syscall.SIGKILL, "sat-001")
	requireSuccess(t, os.RemoveAll(filepath.Join(d.root, "data", "sat-001")))
	d.startNodes("spacecraft", "sat-001")
	waitUntil(d.ctx, t, "the empty spacecraft revokes the first key", hasRevoked)
	d.requireEcho()
}

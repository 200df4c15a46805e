package test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// reinstallFirstGateway restarts gateway-1 with only the files that the operator's commands wrote, and returns the time of its start.
func (d *deployment) reinstallFirstGateway() time.Time {
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(d.getConfigPath("gateway-1")), "generation*"))
	requireSuccess(d.t, err)
	for _, path := range append(paths, filepath.Join(d.root, "data", "gateway-1")) {
		requireSuccess(d.t, os.RemoveAll(path))
	}
	startTime := time.Now()
	d.startNodes("gateway", "gateway-1")
	return startTime
}

func (d *deployment) waitForFirstGatewayAPI() {
	waitUntil(d.ctx, d.t, "gateway-1 listens for its API, or has exited", func() bool {
		connection, err := new(net.Dialer).DialContext(d.ctx, "tcp", d.hostPrefix+"1:7443")
		return err == nil && connection.Close() == nil || d.nodes["gateway-1"].hasExited()
	})
}

func TestReinstalledFirstGatewayJoinsTheGrownCluster(t *testing.T) {
	t.Parallel()
	d := startGatewaysOnly(t, 1)
	for index, name := range deployedGateways[1:] {
		d.runAsOperator(0, "cluster", "add-gateway", name, fmt.Sprint(d.hostPrefix, index+2))
		d.startNodes("gateway", name)
	}
	content := generateContent(100)
	d.sendStream("sat-001:7", content)
	d.runAsOperator(0, "cluster", "safe-to-stop", "gateway-1", "--wait")
	d.reinstallFirstGateway()
	if d.waitForFirstGatewayAPI(); d.nodes["gateway-1"].hasExited() {
		t.Fatal("gateway-1 exited, expected it to join its peers")
	}
	d.waitForLocalPayload("gateway-1", content)
}

// A busy machine only lengthens the delay.
func TestSingleGatewayOnAnEmptyDiskListensForPeersBeforeItServes(t *testing.T) {
	t.Parallel()
	const minDelay = 500 * time.Millisecond
	d := startGatewaysOnly(t, 1)
	startTime := d.reinstallFirstGateway()
	d.waitForFirstGatewayAPI()
	if delay := time.Since(startTime); delay < minDelay {
		t.Errorf("gateway-1 served or exited after %s, expected at least %s", delay, minDelay)
	}
}

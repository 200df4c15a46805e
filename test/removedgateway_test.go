package test

import (
	"context"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect"
)

func TestKeysOfARemovedGatewayStopWorking(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	profile, err := api.LoadProfile(d.getProfilePath("engineer.2"))
	requireSuccess(t, err)
	session, err := connect.Start(connect.Config{Profile: profile})
	requireSuccess(t, err)
	defer session.Close()
	connection, err := session.DialContext(d.ctx, "tcp", "sat-001:7")
	requireSuccess(t, err)
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-4", d.hostPrefix+"4")
	d.startNodes("gateway", "gateway-4")
	d.waitForReplicas("gateway-4")
	remaining, previousConfigs := []string{"gateway-2", "gateway-3", "gateway-4"}, map[string][]byte{}
	for _, name := range remaining {
		previousConfigs[name] = readFile(t, d.getConfigPath(name))
	}

	loaded, err := session.DialContext(d.ctx, "tcp", "sat-001:7")
	requireSuccess(t, err)
	load := d.startEchoRounds(loaded, connection)
	d.requireProgress("add-gateway", []*echoLoad{load})
	d.runAsOperator(0, "cluster", "remove-gateway", "gateway-1")
	d.stopNodes(syscall.SIGKILL, "gateway-1")
	d.requireProgress("the replacement of the keys", []*echoLoad{load})
	load.pause.Lock()
	defer load.pause.Unlock()
	waitUntil(d.ctx, t, "the load receives its pending rounds", func() bool { return load.countPendingRounds() == 0 })
	requireText(t, d.runAsOperator(0, "cluster", "remove-gateway", "gateway-1").stderr.String(), "already complete")
	for range 2 { // An addition can be repeated.
		d.runAsOperator(0, "cluster", "add-station", "gs-spare")
	}
	d.runAsOperator(0, "fleet", "station", "remove", "gs-spare")
	d.runAsOperator(1, "cluster", "remove-gateway", "gs-spare")
	d.requireSmallEcho("the echo through connect", connection)
	stockProfile, err := api.LoadProfile(d.getProfilePath("engineer.3"))
	requireSuccess(t, err)
	ctx, cancel := context.WithTimeout(d.ctx, 2*time.Second)
	defer cancel()
	if _, err := connectProfile(d.ctx, t, stockProfile, 1).DialTCP(ctx, netip.MustParseAddrPort("10.128.1.2:7")); ctx.Err() == nil {
		t.Errorf("a client with the previous WireGuard key got an answer, with error %v", err)
	}

	waitUntil(d.ctx, t, "the spacecraft revokes the previous link key", func() bool {
		return strings.Contains(d.nodes["sat-001"].stderr.String(), "revoked the ground's earlier link keys")
	})
	swapConfigs := func() {
		d.stopNodes(syscall.SIGKILL, remaining...)
		for name, config := range previousConfigs {
			previousConfigs[name] = readFile(t, d.getConfigPath(name))
			requireSuccess(t, os.WriteFile(d.getConfigPath(name), config, 0o600))
		}
		d.startNodes("gateway", remaining...)
	}
	d.wipeNodes("sat-001")
	swapConfigs()
	d.startNodes("spacecraft", "sat-001")
	d.waitForReplicas("gateway-2")
	content := generateContent(1000)
	d.sendStream("sat-001:9000", content)
	waitUntil(d.ctx, t, "the wiped spacecraft ignores the previous link key", func() bool {
		output, _ := d.buildCLICommand(d.getProfilePath("operator"), "route", "explain", "sat-001", "--json").Output()
		return strings.Contains(string(output), "no_reply")
	})
	time.Sleep(3 * time.Second) // A handshake that is accepted also starts with no_reply.
	if connections := d.sink.listConnections(); len(connections) > 0 {
		t.Fatalf("the payload accepted %d connections under a revoked link key", len(connections))
	}
	swapConfigs()
	d.waitForSinkContent(content)
}

package test

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/tunnel"
)

func TestWireGuardKeyRotationKeepsConnectionsOpen(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	dialEcho := func(ctx context.Context, profileName string) (*tunnel.TCPConn, error) {
		profile, err := api.LoadProfile(d.getProfilePath(profileName))
		requireSuccess(t, err)
		return connectProfile(d.ctx, t, profile, 0).DialTCP(ctx, netip.MustParseAddrPort("10.128.1.2:7"))
	}
	restartGateways := func(connection *tunnel.TCPConn, names ...string) {
		for _, name := range names {
			d.runAsOperator(0, "cluster", "safe-to-stop", name, "--wait")
			d.stopNodes(syscall.SIGKILL, name)
			d.startNodes("gateway", name)
			d.requireSmallEcho("the echo after the restart of "+name, connection)
		}
	}
	withPreviousKey, err := dialEcho(d.ctx, "engineer.1")
	requireSuccess(t, err)
	requireSuccess(t, os.CopyFS(filepath.Join(d.root, "outdated"), os.DirFS(filepath.Join(d.root, "deployment"))))
	expectKeyWarning := func(directory string, isExpected bool) {
		stderr := d.runAsOperator(0, "cluster", "write-config", "gateway-1", "--dir", directory).stderr.String()
		if strings.Contains(stderr, "lacks the WireGuard key") != isExpected {
			t.Errorf("write-config with --dir %s printed %q; warning expected: %t", directory, stderr, isExpected)
		}
	}
	d.runAsOperator(0, "fleet", "device", "invite", "6", "engineer", "earlier.json")
	for range 2 { // A repetition must keep the previous key.
		d.runAsOperator(0, "cluster", "rotate-wireguard-key")
	}
	d.runAsOperator(1, "cluster", "rotate-wireguard-key", "--finish")
	expectKeyWarning("deployment", false)
	restartGateways(withPreviousKey, "gateway-1", "gateway-2")
	d.runAsOperator(1, "cluster", "rotate-wireguard-key", "--finish")
	restartGateways(withPreviousKey, "gateway-3")
	expectKeyWarning("deployment", false)
	expectKeyWarning("outdated", true)
	requireText(t, d.runAsOperator(1, "cluster", "rotate-wireguard-key").stderr.String(), "no new key")
	d.runAsOperator(0, "join", "earlier.json", d.getProfilePath("engineer.6"))

	d.runCLI(d.getProfilePath("engineer.2"), 0, nil, "profile", "refresh")
	d.runAsOperator(0, "fleet", "device", "invite", "4", "engineer", "invitation.json")
	d.runAsOperator(0, "join", "invitation.json", d.getProfilePath("engineer.4"))
	d.runAsOperator(0, "fleet", "device", "add", "5", "engineer", d.getProfilePath("engineer.5"))
	withNewKey, err := dialEcho(d.ctx, "engineer.2")
	requireSuccess(t, err)
	d.runAsOperator(0, "cluster", "rotate-wireguard-key", "--finish")
	restartGateways(withNewKey, "gateway-1")
	for _, profileName := range []string{"engineer.4", "engineer.5", "engineer.6"} {
		_, err = dialEcho(d.ctx, profileName)
		requireSuccess(t, err)
	}
	ctx, cancel := context.WithTimeout(d.ctx, 2*time.Second)
	defer cancel()
	if _, err := dialEcho(ctx, "engineer.3"); ctx.Err() == nil {
		t.Errorf("a client with the removed key got an answer, with error %v", err)
	}
}

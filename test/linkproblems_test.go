package test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

// Only the shard's leader hears that the spacecraft refuses its fence.
func TestEveryGatewayShowsARefusedFence(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	for range 8 { // Each restart raises the term, which must exceed any that the empty cluster reaches.
		d.stopNodes(syscall.SIGKILL, deployedGateways...)
		d.startNodes("gateway", deployedGateways...)
		d.waitForReplicas("gateway-1")
		d.requireEcho()
	}
	d.stopNodes(syscall.SIGKILL, append([]string{"gs-01"}, deployedGateways...)...)
	for _, pattern := range []string{"data/g*", "deployment/nodes/*/generation*"} {
		paths, err := filepath.Glob(filepath.Join(d.root, pattern))
		requireSuccess(t, err)
		for _, path := range paths {
			requireSuccess(t, os.RemoveAll(path))
		}
	}
	d.startNodes("gateway", deployedGateways...)
	d.startNodes("station", "gs-01")
	d.waitForReplicas("gateway-1")
	d.addContact("gs-01", "sat-001")
	operator, err := api.LoadProfile(d.getProfilePath("operator"))
	requireSuccess(t, err)
	for index, name := range deployedGateways {
		waitUntil(d.ctx, t, name+" shows fence_refused", func() bool {
			_, status := callGateway(d.ctx, operator, operator.Gateways[index], http.MethodGet, "/v1/status", "")
			return strings.Contains(status, `"fence_refused"`)
		})
	}
}

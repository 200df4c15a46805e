package test

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/deploy"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sim/cluster"
	"github.com/kovarra-orbital/passvpn/internal/station"
)

func TestPassWorksOverTheLongestBackhaul(t *testing.T) {
	f := startCluster(t, func(options *cluster.Options) { options.Fleet.BackhaulDelayMS = 750 })
	f.openPass()
	f.requireEcho()
	if output := f.runCLI(f.manifest.OperatorProfile, 0, nil, "report", "passes").stdout.String(); !strings.Contains(output, "udp, 15") {
		t.Errorf("the pass report lacks the backhaul's transport and round trip:\n%s", output)
	}
}

func TestPassWorksWhenItsStationReachesOnlyAFollowerOverTCP(t *testing.T) {
	t.Parallel()
	d := startDeployment(t, 600)
	var config station.Config
	requireSuccess(t, node.ReadJSONFile(d.getConfigPath("gs-01"), &config))
	config.Peers["gateway-1"], config.Peers["gateway-2"], config.DisableUDP = d.hostPrefix+"201:7400", d.hostPrefix+"202:7400", true
	requireSuccess(t, deploy.WriteJSONFile(d.getConfigPath("gs-01"), config))
	d.stopNodes(syscall.SIGKILL, "gs-01")
	d.startNodes("station", "gs-01")
	waitUntil(d.ctx, t, "status shows the relay to the leader of sat-001, and warns of TCP", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && slices.ContainsFunc(status.Paths, func(path api.NodePath) bool {
			return path.Gateway == status.Groups[1].Leader && path.Peer == "gs-01" && path.Relay == "gateway-3" && path.Transport == "tcp"
		}) && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == "udp_blocked" })
	})
	d.requireEcho()
}

package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestOverrideOfTwoOfFourControlGatewaysSetsClusterTime(t *testing.T) {
	t.Parallel()
	d, gateways := newDeployment(t), []string{"gateway-1", "gateway-2", "gateway-3", "gateway-4"}
	template := strings.Replace(fleetTemplate, `"%[2]s3"}`, `"%[2]s3"}, {"name": "gateway-4", "host": "%[2]s4"}`, 1)
	writeFile(t, d.root, "fleet.json", fmt.Appendf(nil, template, filepath.Join(d.root, "data"), d.hostPrefix, `"dead_gateway_timeout_s": 0`))
	d.runAsOperator(0, "cluster", "init", "fleet.json")
	d.startNodes("gateway", gateways...)
	d.waitForReplicas("gateway-4")
	d.runAsOperator(0, "cluster", "add-gateway", "gateway-5", d.hostPrefix+"5") // It never starts.
	waitUntil(d.ctx, t, "the control group is placed on four gateways", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && len(status.Groups[0].Replicas) == len(gateways)
	})
	d.waitForReplicas("gateway-4")
	const marker = "after-the-promotion"
	d.runAsOperator(0, "fleet", "customer", "add", marker)
	for _, name := range gateways[2:] {
		d.waitForLocalPayload(name, []byte(marker))
	}
	d.cutPower(gateways...)
	d.startNodes("gateway", gateways[2:]...)
	waitUntil(d.ctx, t, "gateway-3 and gateway-4 are connected", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && len(slices.DeleteFunc(status.Gateways, func(gateway api.NodeStatus) bool { return !gateway.IsReachable })) == 2
	})
	for _, name := range gateways[2:] {
		d.runAsOperator(0, "cluster", "override-recovery", name)
	}
	d.resumeWithoutStations()
	waitUntil(d.ctx, t, "cluster time is set, and access has resumed", func() bool {
		var status api.Status
		return d.fetchReport(&status, "status") && !slices.ContainsFunc(status.Problems, func(problem api.Problem) bool {
			return problem.Code == "clock_unset" || problem.Code == "restore_replaying"
		})
	})
	d.runAsOperator(0, "fleet", "customer", "add", "after-the-override")
}

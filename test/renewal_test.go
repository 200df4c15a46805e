package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"passvpn/api"
)

func (d *deployment) countLogLines(name, text string) int {
	return bytes.Count(d.nodes[name].stderr.Bytes(), []byte(text))
}

func (d *deployment) waitForRenewals(expectedCount int, names ...string) {
	d.t.Helper()
	for _, name := range names {
		waitUntil(d.ctx, d.t, fmt.Sprintf("%s has renewed %d times", name, expectedCount), func() bool {
			return d.countLogLines(name, "certificate renewed") >= expectedCount
		})
	}
}

func TestCertificatesExpireAndRenew(t *testing.T) {
	const lifetime = 15 * time.Second
	d := startDeploymentWithSettings(t, fmt.Sprintf(`"certificate_lifetime_s": %g`, lifetime.Seconds()))
	gateways := []string{"gateway-1", "gateway-2", "gateway-3"}
	d.waitForRenewals(1, append(gateways, "gs-01")...)

	// Every certificate expires during the outage. gateway-3 joins a cluster that already has its time.
	d.stopNodes(syscall.SIGKILL, gateways...)
	time.Sleep(lifetime + time.Second)
	d.startNodes("gateway", "gateway-1", "gateway-2")
	d.waitForRenewals(1, "gateway-1")
	d.startNodes("gateway", "gateway-3")
	d.waitForRenewals(2, append(gateways, "gs-01")...)

	// Two nodes are off past their expiry while the cluster runs.
	expiredNames := []string{"gateway-3", "gs-01"}
	d.stopNodes(syscall.SIGKILL, expiredNames...)
	time.Sleep(lifetime + time.Second)
	d.startNodes("gateway", "gateway-3")
	d.startNodes("station", "gs-01")
	for _, name := range expiredNames {
		waitUntil(d.ctx, t, "status reports the expiry of "+name, func() bool {
			return slices.ContainsFunc(d.fetchProblems(), func(problem api.Problem) bool {
				return problem.Code == "certificate_expired" && strings.Contains(problem.Remedy, "cluster write-config "+name)
			})
		})
		if count := d.countLogLines(name, "certificate renewed"); count > 0 {
			t.Fatalf("%s renewed an expired certificate %d times", name, count)
		}
	}

	d.stopNodes(syscall.SIGKILL, expiredNames...)
	for _, name := range expiredNames {
		d.runAsOperator(0, "cluster", "write-config", name)
	}
	d.startNodes("gateway", "gateway-3")
	d.startNodes("station", "gs-01")
	d.waitForRenewals(4, expiredNames...)

	// certificate_file has expired by now, so this start depends on the stored lease.
	d.stopNodes(syscall.SIGKILL, expiredNames...)
	d.startNodes("gateway", "gateway-3")
	d.startNodes("station", "gs-01")
	d.waitForRenewals(1, expiredNames...)
	d.requireProgress("renewal", []*echoLoad{d.startEchoLoad(2)})
}

// fetchProblems ignores the exit code of `status`, which is not 0 while there is a problem.
func (d *deployment) fetchProblems() []api.Problem {
	var status api.Status
	output, _ := d.buildCLICommand(d.getProfilePath("operator"), "status", "--json").Output()
	_ = json.Unmarshal(output, &status)
	return status.Problems
}

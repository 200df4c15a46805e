package fleetcmd_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/clitest"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestCommandsShowWhatARecorderHolds(t *testing.T) {
	cluster, now := clitest.StartAPICluster(t, apitest.Operator), time.Now().Truncate(time.Second)
	contact := api.Contact{ID: "pass-1", Station: "gs-02", Spacecraft: "sat-001", Start: now.Add(-time.Minute), End: now.Add(time.Hour), UplinkBPS: 1e6, DownlinkBPS: 1e6}
	if _, err := cluster.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{Contacts: []api.Contact{contact}}); err != nil {
		t.Fatal(err)
	}
	cluster.AddRecorder(contact.ID, now)
	// The smaller customer shares the backhaul with the larger one until it has finished.
	smallText, totalText := "60 MiB at site-2 until "+display.FormatTime(now.Add(120*time.Second)), "660 MiB at site-2 until "+display.FormatTime(now.Add(660*time.Second))
	clitest.RunCases(t, []clitest.Case{
		{Line: "status", Stdout: "680 MiB of 700 MiB"},
		{Line: "status", Stdout: display.FormatTime(now.Add(660 * time.Second))},
		{Line: "status", Stdout: "recorder_full"},
		{Line: "status", Stdout: "gs-02 is not connected to site-2 at 192.0.2.1:7410"},
		{Line: "queue list", Stdout: smallText},
		{Line: "report passes", Stdout: totalText},
		{Line: "fleet recorder set-stations site-2 gs-01 gs-02", Stdout: "gs-01,gs-02"},
		{Line: "fleet recorder set-stations site-2 gs-09", Code: session.ExitFailure, Stderr: "gs-09"},
		{Line: "fleet recorder set-stations site-2", Code: session.ExitUsage, Stderr: "--help"},
	}...)

	clitest.SelectProfile(t, cluster, apitest.Engineer)
	for _, line := range []string{"queue list", "report passes", "stream show " + clitest.RunForStreamID(t, "send sat-001:7", "hello")} {
		if output := clitest.RunCases(t, clitest.Case{Line: line, Stdout: smallText}); strings.Contains(output, "600 MiB") || strings.Contains(output, "660 MiB") {
			t.Errorf("passvpn %s shows an engineer the bytes of another customer:\n%s", line, output)
		}
	}
	clitest.RunCases(t,
		clitest.Case{Line: "fleet recorder list --json", Stdout: `"recorders": []`},
		clitest.Case{Line: "fleet recorder remove site-2", Code: session.ExitFailure, Stderr: "operator"})

	clitest.SelectProfile(t, cluster, apitest.Operator)
	clitest.RunCases(t, clitest.Case{Line: "fleet recorder remove site-2", Stdout: "removed recorder site-2"})
	if output := clitest.RunCases(t, clitest.Case{Line: "queue list"}); strings.Contains(output, "site-2") {
		t.Errorf("the queues name a removed recorder:\n%s", output)
	}
}

package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestCommandsShowWhatARecorderHolds(t *testing.T) {
	cluster, now := startAPICluster(t, apitest.Operator), time.Now().Truncate(time.Second)
	contact := api.Contact{ID: "pass-1", Station: "gs-02", Spacecraft: "sat-001", Start: now.Add(-time.Minute), End: now.Add(time.Hour), UplinkBPS: 1e6, DownlinkBPS: 1e6}
	if _, err := cluster.NewClient(apitest.Operator).ApplyPlan(t.Context(), api.PlanRequest{Contacts: []api.Contact{contact}}); err != nil {
		t.Fatal(err)
	}
	cluster.AddRecorder(contact.ID, now)
	// The smaller customer shares the backhaul with the larger one until it has finished.
	smallText, totalText := "60 MiB at site-2 until "+display.FormatTime(now.Add(120*time.Second)), "660 MiB at site-2 until "+display.FormatTime(now.Add(660*time.Second))
	runCommandCases(t, []commandCase{
		{line: "status", stdout: "680 MiB of 700 MiB"},
		{line: "status", stdout: display.FormatTime(now.Add(660 * time.Second))},
		{line: "status", stdout: "recorder_full"},
		{line: "status", stdout: "gs-02 is not connected to site-2 at 192.0.2.1:7410"},
		{line: "queue list", stdout: smallText},
		{line: "report passes", stdout: totalText},
		{line: "fleet recorder set-stations site-2 gs-01 gs-02", stdout: "gs-01,gs-02"},
		{line: "fleet recorder set-stations site-2 gs-09", code: exitFailure, stderr: "gs-09"},
		{line: "fleet recorder set-stations site-2", code: exitUsage, stderr: "--help"},
	}...)

	selectProfile(t, cluster, apitest.Engineer)
	for _, line := range []string{"queue list", "report passes", "stream show " + runForStreamID(t, "send sat-001:7", "hello")} {
		if output := runCommandCases(t, commandCase{line: line, stdout: smallText}); strings.Contains(output, "600 MiB") || strings.Contains(output, "660 MiB") {
			t.Errorf("passvpn %s shows an engineer the bytes of another customer:\n%s", line, output)
		}
	}
	runCommandCases(t,
		commandCase{line: "fleet recorder list --json", stdout: `"recorders": []`},
		commandCase{line: "fleet recorder remove site-2", code: exitFailure, stderr: "operator"})

	selectProfile(t, cluster, apitest.Operator)
	runCommandCases(t, commandCase{line: "fleet recorder remove site-2", stdout: "removed recorder site-2"})
	if output := runCommandCases(t, commandCase{line: "queue list"}); strings.Contains(output, "site-2") {
		t.Errorf("the queues name a removed recorder:\n%s", output)
	}
}

package dashboard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRolloutIsFoundByNameAndShowsItsStagesAndTargets(t *testing.T) {
	cluster := apitest.Start(t)
	engineer := cluster.NewClient(apitest.Engineer)
	blob, _, err := cluster.Blobs.PutBlob(t.Context(), 1, strings.NewReader("firmware"), 0)
	request := api.CreateJobRequest{ID: "fleet-update", Path: markupLabel, Targets: []string{"demo-payload"}, Content: &api.JobContent{Blob: blob.String()}}
	request.Stages, request.Check = []string{"1", "50%"}, &api.JobCheck{Command: "secret-check"}
	for index := 1; index < 6 && err == nil; index++ {
		request.Targets = append(request.Targets, fmt.Sprint("camera-", index))
		_, err = cluster.NewClient(apitest.Operator).AddPayload(t.Context(), api.Payload{Name: request.Targets[index], Spacecraft: "sat-001", Customer: "demo"})
	}
	for index := 0; index <= 200 && err == nil; index++ { // Only a search finds the first.
		_, err = engineer.CreateJob(t.Context(), request)
		request = api.CreateJobRequest{ID: fmt.Sprint("job-", index), Path: "table", Targets: request.Targets[:1], Content: request.Content}
	}
	if err != nil {
		t.Fatal(err)
	}
	tab := startBrowser(t, startLocalServer(t, engineer))
	tab.clickElement(`nav a[href="#/jobs"]`)
	tab.waitForPanelText("Jobs", "1–40 of 200")
	tab.typeText("Fleet-Update camera-5")
	tab.waitForPanelText("Jobs", "6 targets1 queued5 waitingrunning")
	tab.clickElement(`a[href="#/jobs/fleet-update"]`)
	tab.waitForText(".explanation", "push "+markupLabel)
	for _, row := range []string{"1demo-payloadqueued", "22 targets2 waiting", "33 targets3 waiting"} {
		tab.waitForPanelText("Stages", row)
	}
	if _, err := engineer.HaltJob(t.Context(), "fleet-update"); err != nil {
		t.Fatal(err)
	}
	tab.waitForText("main", "rollout halted requested by "+apitest.Engineer)
	tab.waitForPanelText("Targets", "camera-53halted")
	evaluateScript[bool](tab, `!!fetch("v1/jobs/fleet-update", {headers: {Authorization: "Bearer " + sessionStorage["passvpn-token"]}})
		.then(response => response.text()).then(text => document.body.append(text))`)
	tab.waitForText("body", `"stage_sizes":[1,2,3]`)
	tab.expectNoText("secret-check")
}

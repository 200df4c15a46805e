package webhook

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func correctClock(cluster *apitest.Cluster) {
	records := cluster.Registry.Load().Records
	records.RecordUTCOffset(cluster.Now())
	records.UTCOffset += 3 * time.Second
	cluster.SetRecords(records)
}

// receiveFirstID returns the Webhook-Id of the first post to a new endpoint.
func receiveFirstID(t *testing.T, cluster *apitest.Cluster) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ids := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		ids <- request.Header.Get("Webhook-Id")
	}))
	config := Config{StateDirectory: t.TempDir(), Endpoints: []Endpoint{{"demo", server.URL, make([]byte, minSecretBytes)}}}
	err := Run(ctx, cluster.NewClient(apitest.Operator), config, slog.New(slog.DiscardHandler))
	if server.Close(); err != nil || len(ids) == 0 {
		t.Fatalf("Run returned %v, and the endpoint got %d posts", err, len(ids))
	}
	return <-ids
}

func fetchOnlyEvent(t *testing.T, cluster *apitest.Cluster) api.Event {
	t.Helper()
	page, err := cluster.NewClient(apitest.Engineer).ListEvents(t.Context(), client.EventFilter{})
	if err != nil || len(page.Events) != 1 {
		t.Fatalf("events are %+v with error %v, expected one", page.Events, err)
	}
	return page.Events[0]
}

func TestClockCorrectionKeepsTheWebhookID(t *testing.T) {
	cluster := apitest.Start(t)
	createEvent(t, cluster, apitest.Engineer)
	idBefore := receiveFirstID(t, cluster)
	correctClock(cluster)
	if idAfter, eventID := receiveFirstID(t, cluster), fetchOnlyEvent(t, cluster).ID; idAfter != idBefore || idAfter != eventID {
		t.Errorf("Webhook-Id is %q before and %q after the correction, expected the event's %q", idBefore, idAfter, eventID)
	}
}

func TestClockCorrectionKeepsTheTimeOfAnEvent(t *testing.T) {
	cluster := apitest.Start(t)
	createEvent(t, cluster, apitest.Engineer)
	timeBefore := fetchOnlyEvent(t, cluster).Time
	correctClock(cluster)
	if timeAfter := fetchOnlyEvent(t, cluster).Time; !timeAfter.Equal(timeBefore) {
		t.Errorf("the event's time changed from %s to %s", timeBefore, timeAfter)
	}
}

func TestBodyWithoutAnIDKeepsItsWebhookID(t *testing.T) {
	const body = `{"time":"2027-01-01T00:00:00Z","kind":"delivered"}`
	if id, expectedID := getWebhookID([]byte(body)), "evt_"+protocol.HashNames(body)[:32]; id != expectedID {
		t.Errorf("Webhook-Id is %s, expected %s", id, expectedID)
	}
}

func TestValidateRejectsEndpointsThatWouldShareTheirState(t *testing.T) {
	secret, otherSecret := make([]byte, minSecretBytes), make([]byte, minSecretBytes+1)
	config := Config{"state", []Endpoint{{"demo", "https://hooks.invalid", secret}, {"other", "https://hooks.invalid", secret}, {"demo", "https://hooks.invalid/2", secret}}}
	if err := config.Validate(); err != nil {
		t.Error(err)
	}
	config.Endpoints = append(config.Endpoints, Endpoint{"demo", "https://hooks.invalid", otherSecret})
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "endpoints[3] has the customer and url of endpoints[0]") {
		t.Errorf("error is %v, expected one that names both endpoints", err)
	}
}

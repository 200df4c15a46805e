package webhook

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

type testEndpoint struct {
	config Config
	// acceptedIDs gets the stream of each event that was answered with 200.
	acceptedIDs chan string
	// minTimestamp refuses the posts that a stopped sender left in flight.
	minTimestamp *atomic.Int64
}

func startEndpoint(t *testing.T, customer string, getStatus func(streamID string) int) testEndpoint {
	acceptedIDs, minTimestamp := make(chan string, 100), new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var event api.Event
		if err := json.NewDecoder(request.Body).Decode(&event); err != nil {
			return // The sender was stopped.
		}
		status := getStatus(event.StreamID)
		if timestamp, _ := strconv.ParseInt(request.Header.Get("Webhook-Timestamp"), 10, 64); timestamp < minTimestamp.Load() {
			status = http.StatusServiceUnavailable
		}
		if writer.WriteHeader(status); status == http.StatusOK {
			acceptedIDs <- event.StreamID
		}
	}))
	t.Cleanup(server.Close)
	return testEndpoint{Config{StateDirectory: t.TempDir(), Endpoints: []Endpoint{{customer, server.URL, make([]byte, minSecretBytes)}}}, acceptedIDs, minTimestamp}
}

func (e testEndpoint) startSender(t *testing.T, cluster *apitest.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped, operator := make(chan error, 1), cluster.NewClient(apitest.Operator)
	go func() { stopped <- Run(ctx, operator, e.config, slog.New(slog.DiscardHandler)) }()
	return func() {
		if cancel(); <-stopped != nil {
			t.Error("Run failed")
		}
	}
}

func (e testEndpoint) expectEvents(t *testing.T, expectedIDs ...string) {
	t.Helper()
	for _, expected := range expectedIDs {
		select {
		case actual := <-e.acceptedIDs:
			if actual != expected {
				t.Fatalf("the endpoint got stream %s, expected %s of %v", actual, expected, expectedIDs)
			}
		case <-time.After(time.Minute):
			t.Fatalf("timeout waiting for stream %s of %v", expected, expectedIDs)
		}
	}
}

func (e testEndpoint) waitForBacklog(t *testing.T, expectedCount int) (names []string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); len(names) != expectedCount; time.Sleep(10 * time.Millisecond) {
		if names, _ = filepath.Glob(e.config.StateDirectory + "/*.backlog/*"); time.Now().After(deadline) {
			t.Fatalf("the backlog is %v, expected %d events", names, expectedCount)
		}
	}
	return names
}

// ageBacklog makes the events of the backlog a day old, the first one last.
func (e testEndpoint) ageBacklog(t *testing.T, expectedCount int) {
	t.Helper()
	for _, name := range slices.Backward(e.waitForBacklog(t, expectedCount)) {
		if err := os.Chtimes(name, time.Time{}, time.Now().Add(-24*time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOutageWithStatus500KeepsTheOrder(t *testing.T) {
	cluster := apitest.Start(t)
	var ids []string
	for range 4 {
		ids = append(ids, createEvent(t, cluster, apitest.Engineer))
	}
	var firstPostCount atomic.Int32
	var hasRecovered atomic.Bool
	endpoint := startEndpoint(t, "demo", func(streamID string) int { // It recovers in the middle of any round that passes the first event.
		if streamID == ids[2] || streamID == ids[0] && firstPostCount.Add(1) > maxDirectAttempts+2 {
			hasRecovered.Store(true)
		}
		if hasRecovered.Load() {
			return http.StatusOK
		}
		return http.StatusInternalServerError
	})
	defer endpoint.startSender(t, cluster)()
	endpoint.ageBacklog(t, len(ids))
	endpoint.expectEvents(t, ids...)
}

func TestLaterEventsWaitUntilARefusedOneIsAcceptedOrDropped(t *testing.T) {
	for _, isDropped := range []bool{false, true} {
		cluster := apitest.Start(t)
		refusedID, laterID := createEvent(t, cluster, apitest.Engineer), createEvent(t, cluster, apitest.Engineer)
		var refusalCount atomic.Int32
		endpoint := startEndpoint(t, "demo", func(streamID string) int {
			if streamID == refusedID && (isDropped || refusalCount.Add(1) <= maxDirectAttempts+2) {
				return http.StatusBadRequest
			}
			return http.StatusOK
		})
		stop := endpoint.startSender(t, cluster)
		if endpoint.ageBacklog(t, 2); !isDropped {
			endpoint.expectEvents(t, refusedID)
		} else if err := os.Remove(endpoint.waitForBacklog(t, 2)[0]); err != nil {
			t.Fatal(err)
		}
		endpoint.expectEvents(t, laterID)
		stop()
	}
}

func TestBacklogOutlastsTheGatewaysEventsAndKeepsItsOrder(t *testing.T) {
	cluster := apitest.Start(t)
	ids := []string{createEvent(t, cluster, apitest.Engineer), createEvent(t, cluster, apitest.Engineer), createEvent(t, cluster, apitest.Engineer)}
	var status atomic.Int32
	status.Store(http.StatusServiceUnavailable)
	endpoint := startEndpoint(t, "demo", func(string) int { return int(status.Load()) })
	stop := endpoint.startSender(t, cluster)
	endpoint.waitForBacklog(t, len(ids))
	stop()
	endpoint.minTimestamp.Store(time.Now().Unix() + 1)
	status.Store(http.StatusOK)
	defer endpoint.startSender(t, apitest.Start(t))() // This cluster has none of the events.
	endpoint.expectEvents(t, ids...)
}

func TestEventsOfARemovedCustomerArePosted(t *testing.T) {
	cluster := apitest.Start(t)
	id := createEvent(t, cluster, apitest.Engineer)
	for _, record := range []string{"payloads/demo-payload", "engineers/" + apitest.Engineer, "engineers/" + apitest.Colleague, "engineers/" + apitest.Administrator, "customers/demo"} {
		request, response := httptest.NewRequest(http.MethodDelete, "/v1/fleet/"+record, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+apitest.Operator)
		if cluster.Gateways[0].Config.Handler.ServeHTTP(response, request); response.Code != http.StatusOK {
			t.Fatalf("the removal of %s gave %d %s", record, response.Code, response.Body)
		}
	}
	endpoint := startEndpoint(t, "demo", func(string) int { return http.StatusOK })
	defer endpoint.startSender(t, cluster)()
	endpoint.expectEvents(t, id)
}

func TestBacklogIsPostedWhileNoGatewayAnswers(t *testing.T) {
	var postCount atomic.Int64
	endpoint := startEndpoint(t, "customer", func(string) int {
		if postCount.Add(1) == 1 {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	state, err := os.OpenRoot(endpoint.config.StateDirectory)
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	stored := backlog{directory: protocol.HashNames("customer", endpoint.config.Endpoints[0].URL) + ".backlog"}
	if err := protocol.WriteAtomically(state, ".", stored.getFileName(0), 0, protocol.CopyFrom(strings.NewReader(`{"stream_id":"1-2"}`))); err != nil {
		t.Fatal(err)
	}
	cluster := apitest.Start(t)
	for _, gateway := range cluster.Gateways {
		gateway.Kill()
	}
	defer endpoint.startSender(t, cluster)()
	endpoint.expectEvents(t, "1-2")
}

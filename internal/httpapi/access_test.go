package httpapi_test

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

var streamOperations = []struct {
	line, body string
	// isContent marks what an operator may not do either.
	isContent bool
}{
	{"PATCH {stream}", `{"priority": "bulk"}`, false},
	{"POST {stream}/cancel", "", false},
	{"POST {stream}/retry", "", true},
	{"POST {stream}/abort", "", true},
	{"PUT {stream}/data", "injected", true},
	{"GET {stream}/data", "", true},
	{"GET {stream}/reply", "", true},
	{"POST {stream}/reply/acknowledge", `{"offset": 0}`, true},
}

func TestStreamAccessDependsOnCustomerAndRole(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	before := c.sendRequest("GET "+stream, "").body
	other := c.withToken(apitest.OtherCustomer)
	for _, operation := range streamOperations {
		line := strings.Replace(operation.line, "{stream}", stream, 1)
		other.expectError(404, line, operation.body)
		c.withToken(apitest.Colleague).expectError(403, line, operation.body)
		if operation.isContent {
			c.withToken(apitest.Operator).expectError(403, line, operation.body)
		}
	}
	hidden, absent := other.sendRequest("GET "+stream, "").body, other.sendRequest("GET /v1/streams/1-fe", "").body
	if strings.Replace(absent, "1-fe", path.Base(stream), 1) != hidden {
		t.Errorf("a hidden stream gives %q, an absent one %q", hidden, absent)
	}
	other.expectError(404, "POST /v1/streams", `{"target": "sat-001", "port": 7, "after": "`+path.Base(stream)+`"}`)
	if after := c.withToken(apitest.Colleague).sendRequest("GET "+stream, "").body; after != before {
		t.Errorf("rejected requests changed the stream from %s to %s", before, after)
	}
	fetchJSON[api.Stream](c.withToken(apitest.Administrator), 200, "PATCH "+stream, `{"priority": "bulk"}`)
	fetchJSON[api.Stream](c.withToken(apitest.Operator), 200, "POST "+stream+"/cancel", "")
}

func TestListsHideOtherCustomers(t *testing.T) {
	c := newCaller(t)
	other, operator := c.withToken(apitest.OtherCustomer), c.withToken(apitest.Operator)
	fetchJSON[api.PlanDiff](operator, 200, "POST /v1/plan", `{"contacts": [{"station": "gs-01", "spacecraft": "sat-002",
		"start": "2100-01-01T00:00:00Z", "end": "2100-01-01T00:05:00Z", "uplink_bps": 1000, "downlink_bps": 1000}], "horizon": "2020-01-01T00:00:00Z"}`)
	c.sendStream(echoRequest, "own")
	other.sendStream(echoRequest, "secret")
	fetchJSON[api.Stream](other, 200, "POST "+other.sendStream(`{"target": "sat-002", "port": 7}`, "secret")+"/cancel", "")
	isLeaking := func(body string) bool { return strings.Contains(body, "other") || strings.Contains(body, "sat-002") }
	for _, resource := range []string{"streams?all=true", "streams?all=true&device_id=2", "events?all=true", "queues", "passes", "routes", "fleet", "status"} {
		if body := operator.sendRequest("GET /v1/"+resource, "").body; !isLeaking(body) {
			t.Errorf("%s shows an operator nothing of the other customer: %s", resource, body)
		}
		for _, token := range []string{apitest.Engineer, apitest.Administrator} {
			if received := c.withToken(token).sendRequest("GET /v1/"+resource, ""); received.status != 200 || isLeaking(received.body) {
				t.Errorf("%s as %s: %+v", resource, token, received)
			}
		}
	}
	if queues := fetchJSON[api.QueueList](c, 200, "GET /v1/queues", "").Queues; queues[0].UplinkBytes != 3 {
		t.Errorf("queues = %+v, expected only the customer's 3 bytes", queues)
	}
	for _, target := range []string{"other-payload", "10.128.1.3", "sat-002"} {
		c.expectError(404, "POST /v1/streams", `{"target": "`+target+`", "port": 7}`)
		for _, resource := range []string{"targets/", "passes?target=", "routes?target=", "streams?target="} {
			c.expectError(404, "GET /v1/"+resource+target, "")
		}
	}
}

func TestAdministratorCannotLeaveOwnCustomer(t *testing.T) {
	engineer := newCaller(t)
	engineer.expectError(403, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "demo-administrator"}`)
	c := engineer.withToken(apitest.Administrator)
	c.expectError(403, "GET /v1/plan", "")
	c.expectError(403, "POST /v1/plan", `{"contacts": []}`)
	c.expectError(403, "POST /v1/fleet/payloads", `{"name": "p", "spacecraft": "sat-002", "customer": "demo"}`)
	c.expectError(403, "POST /v1/fleet/engineers", `{"name": "e", "role": "operator"}`)
	c.expectError(400, "POST /v1/fleet/engineers", `{"name": "e", "role": "Operator"}`)
	c.expectError(404, "POST /v1/fleet/engineers", `{"name": "e", "customer": "other"}`)
	c.expectError(404, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "operator"}`)
	c.expectError(404, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "other-engineer"}`)
	c.expectError(404, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "demo-engineer", "device_id": 2}`)
	c.expectError(404, "POST /v1/fleet/customers/other/port-rules", `{"port": 22, "is_live_only": true}`)
	c.expectError(404, "DELETE /v1/fleet/engineers/operator", "")
	c.expectError(404, "DELETE /v1/fleet/devices/2", "")
	c.expectError(404, "DELETE /v1/fleet/tokens/"+api.HashToken(apitest.OtherCustomer)[:16], "")
	if version := fetchJSON[api.Fleet](c, 200, "GET /v1/fleet", "").Version; version != 1 {
		t.Errorf("registry version = %d after rejected changes, expected 1", version)
	}
	fetchJSON[api.Customer](c, 200, "POST /v1/fleet/customers/demo/port-rules", `{"port": 7, "is_live_only": true}`)
	engineer.expectError(507, "POST /v1/streams", echoRequest)
}

func TestRevocationEndsRequestInProgress(t *testing.T) {
	c := newCaller(t)
	operator := c.withToken(apitest.Operator)
	expired := fetchJSON[api.Token](operator, 200, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "operator", "expires_at": "2020-01-01T00:00:00Z"}`)
	for _, token := range []string{"", "unknown", expired.Secret} {
		c.withToken(token).expectError(401, "GET /v1/streams", "")
	}
	fetchJSON[api.Stream](c, 200, "POST "+c.sendStream(echoRequest, "x")+"/cancel", "")
	err := c.cluster.NewClient(apitest.Engineer).FollowEvents(t.Context(), client.EventFilter{}, func(api.Event) error {
		fetchJSON[api.Removal](operator, 200, "DELETE /v1/fleet/devices/1", "")
		return nil
	})
	if !client.HasCode(err, api.CodeUnauthenticated) {
		t.Errorf("FollowEvents = %v, expected unauthenticated", err)
	}
}

func TestHealthNeedsQuorumButNoToken(t *testing.T) {
	c := newCaller(t).withToken("")
	fetchJSON[api.Health](c, 200, "GET /v1/health", "")
	c.cluster.Gateways[0].HasNoQuorum.Store(true)
	c.expectError(503, "GET /v1/health", "")
}

func TestGatewayWithoutQuorumShowsItsRegistryOnlyToOperators(t *testing.T) {
	c := newCaller(t)
	c.cluster.Gateways[0].HasNoQuorum.Store(true)
	for _, name := range strings.Fields("status routes routes/sat-001 positions fleet fleet/gateways audit") {
		c.withToken(apitest.Administrator).expectError(503, "GET /v1/"+name, "")
		fetchJSON[map[string]any](c.withToken(apitest.Operator), 200, "GET /v1/"+name, "")
	}
}

func TestRecoveryOverrideNeedsAnOperatorButNoQuorum(t *testing.T) {
	const line = "POST /v1/cluster/override-recovery"
	c := newCaller(t)
	c.cluster.Gateways[0].HasNoQuorum.Store(true)
	c.withToken(apitest.Administrator).expectError(403, line, "")
	fetchJSON[api.RecoveryOverride](c.withToken(apitest.Operator), 200, line, "")
}

func TestRecoveryOverrideWaitsForAStaleRegistryToCatchUp(t *testing.T) {
	c := newCaller(t).withToken(apitest.Operator)
	records := c.cluster.Registry.Load().Records
	records.Tokens = nil
	c.cluster.IsRegistryStale.Store(true)
	time.AfterFunc(200*time.Millisecond, func() { c.cluster.Registry.Store(fleet.NewRegistry(records)) })
	if _, err := c.cluster.NewClient(apitest.Operator).OverrideRecovery(t.Context(), c.cluster.NewProfile("").Gateways[0].Name, ""); !client.HasCode(err, api.CodeUnauthenticated) && !client.HasCode(err, api.CodeUnavailable) {
		t.Errorf("OverrideRecovery = %v, expected a refusal of the revoked token", err)
	}
}

func TestNullCoordinateIsRefused(t *testing.T) {
	operator := newCaller(t).withToken(apitest.Operator)
	operator.expectError(400, "POST /v1/fleet/stations", `{"name": "gs-03", "latitude": null, "longitude": 5}`)
	operator.expectError(400, "POST /v1/fleet/stations", `{"name": "gs-03", "latitude": 5, "longitude": null}`)
}

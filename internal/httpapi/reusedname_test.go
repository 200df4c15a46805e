package httpapi_test

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestEventsOfARemovedCustomerLoseAReusedName(t *testing.T) {
	c := newCaller(t)
	fetchJSON[any](c, 200, "POST "+c.sendStream(echoRequest, "x")+"/cancel", "")
	operator := c.withToken(apitest.Operator)
	for _, record := range []string{"payloads/demo-payload", "engineers/" + apitest.Engineer, "engineers/" + apitest.Colleague, "engineers/" + apitest.Administrator} {
		fetchJSON[any](operator, 200, "DELETE /v1/fleet/"+record, "")
	}
	for _, step := range []struct{ line, body, expectedName string }{
		{"DELETE /v1/fleet/customers/demo", "", "demo"},
		{"POST /v1/fleet/customers", `{"name": "demo"}`, "demo (removed customer 1)"},
		{"DELETE /v1/fleet/customers/demo", "", "demo (removed customer 1)"},
	} {
		fetchJSON[any](operator, 200, step.line, step.body)
		if events := fetchJSON[api.EventPage](operator, 200, "GET /v1/events?all=true", "").Events; len(events) == 0 || events[0].Customer != step.expectedName {
			t.Errorf("after %s, the events are %+v, expected the customer %q", step.line, events, step.expectedName)
		}
	}
}

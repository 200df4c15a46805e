package httpapi_test

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestRetiredDeviceOfARemovedAccountCanBeRevoked(t *testing.T) {
	c := newCaller(t).withToken(apitest.Operator)
	device := fetchJSON[api.Device](c, 200, "POST /v1/fleet/devices", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "public_key": %q}`, fleet.Key{7}))
	fetchJSON[any](c, 200, "DELETE /v1/fleet/engineers/demo-engineer?retire=true", "")
	fetchJSON[any](c, 200, fmt.Sprint("DELETE /v1/fleet/devices/", device.ID), "")
}

func TestRevocationRemovesEveryTokenWithTheID(t *testing.T) {
	c, hash := newCaller(t).withToken(apitest.Operator), api.HashToken("secret")
	for index, tokenHash := range []string{fmt.Sprintf("%.16s%048d", hash, 0), hash} {
		invitation := fetchJSON[api.Token](c, 200, "POST /v1/fleet/tokens", `{"name": "spare", "engineer": "demo-engineer", "is_invitation": true}`)
		enrollment := api.Enrollment{Invitation: invitation.Secret, PublicKey: fleet.Key{7, byte(index)}.String(), TokenHash: tokenHash}
		if _, err := c.cluster.NewClient(c.token).EnrollDevice(t.Context(), enrollment); err != nil {
			t.Fatal(err)
		}
	}
	fetchJSON[any](c, 200, "DELETE /v1/fleet/tokens/"+hash[:16], "")
	c.withToken("secret").expectError(401, "GET /v1/fleet", "")
}

func TestStreamOutlivesTheRecordsThatItNames(t *testing.T) {
	c := newCaller(t)
	stream, operator := c.sendStream(echoRequest, "x"), c.withToken(apitest.Operator)
	before := fetchJSON[api.Stream](operator, 200, "GET "+stream, "")
	fetchJSON[any](operator, 200, "DELETE /v1/fleet/engineers/demo-engineer?retire=true", "")
	fetchJSON[any](operator, 200, "DELETE /v1/fleet/spacecraft/sat-001?force=true", "")
	operator.waitForStream(stream, "failed with its names", func(after api.Stream) bool {
		return after.State == api.StateFailed && after.Engineer == before.Engineer && after.Payload == before.Payload && after.Spacecraft == before.Spacecraft
	})
}

func TestRevocationCancelsAStreamThatTheDeviceResumed(t *testing.T) {
	c := newCaller(t)
	stream, operator := c.openStream(echoRequest), c.withToken(apitest.Operator)
	for _, opener := range fetchJSON[api.Fleet](c, 200, "GET /v1/fleet", "").Devices {
		fetchJSON[any](operator, 200, fmt.Sprintf("DELETE /v1/fleet/devices/%d?retire=true", opener.ID), "")
	}
	device := fetchJSON[api.Device](operator, 200, "POST /v1/fleet/devices", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "public_key": %q}`, fleet.Key{7}))
	token := fetchJSON[api.Token](operator, 200, "POST /v1/fleet/tokens", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "device_id": %d}`, device.ID))
	fetchJSON[any](c.withToken(token.Secret), 200, "PUT "+stream+"/data", "x")
	fetchJSON[any](operator, 200, fmt.Sprint("DELETE /v1/fleet/devices/", device.ID), "")
	operator.waitForStream(stream, "cancelled", func(after api.Stream) bool { return after.State == api.StateCancelled })
}

func TestAnotherDeviceUploadsToTheUnusedStreamOfARetiredOne(t *testing.T) {
	c := newCaller(t)
	operator, streams := c.withToken(apitest.Operator), make([]string, 50) // The reset raced the first byte.
	for index := range streams {
		streams[index] = c.openStream(echoRequest)
	}
	for _, opener := range fetchJSON[api.Fleet](c, 200, "GET /v1/fleet", "").Devices {
		fetchJSON[any](operator, 200, fmt.Sprintf("DELETE /v1/fleet/devices/%d?retire=true", opener.ID), "")
	}
	device := fetchJSON[api.Device](operator, 200, "POST /v1/fleet/devices", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "public_key": %q}`, fleet.Key{7}))
	token := fetchJSON[api.Token](operator, 200, "POST /v1/fleet/tokens", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "device_id": %d}`, device.ID))
	for _, stream := range streams {
		fetchJSON[any](c.withToken(token.Secret), 200, "PUT "+stream+"/data", "x")
	}
}

func TestPassReportsOutliveTheirSpacecraft(t *testing.T) {
	c := newCaller(t)
	contact := &fleet.Contact{ID: "past", Spacecraft: "sat-002", Station: "gs-01", Start: 1, End: 2}
	c.cluster.Passes.Store(&[]passlog.PassRecord{{PassObservation: passlog.PassObservation{Contact: contact}}})
	fetchJSON[any](c.withToken(apitest.Operator), 200, "DELETE /v1/fleet/spacecraft/sat-002?force=true", "")
	for token, expectedCount := range map[string]int{apitest.Operator: 1, apitest.OtherCustomer: 1, apitest.Colleague: 0} {
		if reports := fetchJSON[api.PassReportList](c.withToken(token), 200, "GET /v1/pass-reports", "").Reports; len(reports) != expectedCount {
			t.Errorf("%s sees %d reports, expected %d", token, len(reports), expectedCount)
		}
	}
}

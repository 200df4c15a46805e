package httpapi_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
)

func formatEnrollment(invitation string, key byte, token string) string {
	return fmt.Sprintf(`{"invitation": %q, "public_key": "%s", "token_hash": %q}`, invitation, fleet.Key{key, key}, api.HashToken(token))
}

func TestInvitationEnrollsOneDevice(t *testing.T) {
	const line, request = "POST /v1/enrollments", `{"name": "laptop", "engineer": "demo-engineer", "is_invitation": true`
	c := newCaller(t).withToken("")
	administrator := c.withToken(apitest.Administrator)
	invitation := fetchJSON[api.Token](administrator, 200, "POST /v1/fleet/tokens", request+"}").Secret
	expired := fetchJSON[api.Token](administrator, 200, "POST /v1/fleet/tokens", request+`, "expires_at": "2020-01-01T00:00:00Z"}`).Secret
	c.withToken(invitation).expectError(401, "GET /v1/fleet", "")
	for _, secret := range []string{"", expired, apitest.Engineer} {
		c.expectError(401, line, formatEnrollment(secret, 9, "new"))
	}
	c.expectError(409, line, formatEnrollment(invitation, 9, apitest.Operator))
	device := fetchJSON[api.Device](c, 200, line, formatEnrollment(invitation, 9, "new"))
	if repeated := fetchJSON[api.Device](c, 200, line, formatEnrollment(invitation, 9, "new")); repeated != device || device.Engineer != "demo-engineer" {
		t.Errorf("enrolled %+v, then %+v; expected one device of demo-engineer", device, repeated)
	}
	c.expectError(401, line, formatEnrollment(invitation, 10, "second"))
	c.withToken("new").sendStream(echoRequest, "x")
}

func TestQuotasRefuseExcess(t *testing.T) {
	const line, quota = "POST /v1/fleet/customers/demo/quota", `{"account_count": 1, "device_count": 1, "token_count": 1, "queue_bytes": 4}`
	c := newCaller(t)
	administrator := c.withToken(apitest.Administrator)
	administrator.expectError(403, line, quota)
	fetchJSON[api.Customer](c.withToken(apitest.Operator), 200, line, quota)
	administrator.expectError(409, "POST /v1/fleet/engineers", `{"name": "e"}`)
	administrator.expectError(409, "POST /v1/fleet/tokens", `{"name": "t", "engineer": "demo-engineer"}`)
	administrator.expectError(409, "POST /v1/fleet/devices", fmt.Sprintf(`{"name": "d", "engineer": "demo-engineer", "public_key": "%s"}`, fleet.Key{9, 9}))
	c.sendStream(echoRequest, "full")
	c.expectError(507, "POST /v1/streams", echoRequest)
	c.withToken(apitest.OtherCustomer).sendStream(echoRequest, "unaffected")
	fetchJSON[api.Removal](administrator, 200, "DELETE /v1/fleet/devices/1", "")
}

func TestAuditLogShowsOnlyOwnCustomer(t *testing.T) {
	c := newCaller(t)
	operator, administrator := c.withToken(apitest.Operator), c.withToken(apitest.Administrator)
	fetchJSON[api.Engineer](operator, 200, "POST /v1/fleet/engineers", `{"name": "foreign", "customer": "other"}`)
	fetchJSON[api.Engineer](administrator, 200, "POST /v1/fleet/engineers", `{"name": "own", "role": "administrator"}`)
	c.expectError(403, "GET /v1/audit", "")
	const own = "demo-administrator: add administrator own"
	for reader, expected := range map[caller][]string{operator: {"operator: add engineer foreign", own}, administrator: {own}} {
		var actual []string
		for _, entry := range fetchJSON[api.AuditLog](reader, 200, "GET /v1/audit", "").Entries {
			actual = append(actual, entry.Author+": "+entry.Action+" "+entry.Subject)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s sees %q, expected %q", reader.token, actual, expected)
		}
	}
}

func TestRemovedPayloadAddressIsNotReused(t *testing.T) {
	const line, request = "POST /v1/fleet/payloads", `{"name": "new", "spacecraft": "sat-001", "customer": "demo"`
	c := newCaller(t).withToken(apitest.Operator)
	removed := fetchJSON[api.Payload](c, 200, "GET /v1/targets/other-payload", "")
	fetchJSON[api.Removal](c, 200, "DELETE /v1/fleet/payloads/other-payload", "")
	c.expectError(409, line, request+`, "address": "`+removed.Address.String()+`"}`)
	if added := fetchJSON[api.Payload](c, 200, line, request+"}"); added.Address == removed.Address {
		t.Errorf("the new payload has the removed one's address %s", added.Address)
	}
}

func TestRevokedDevicesCannotUseUpAllAddresses(t *testing.T) {
	c := newCaller(t).withToken(apitest.Administrator)
	setQuota := func(deviceCount int) {
		fetchJSON[api.Customer](c.withToken(apitest.Operator), 200, "POST /v1/fleet/customers/demo/quota", fmt.Sprintf(`{"device_count": %d}`, deviceCount))
	}
	formatDevice := func(key byte) string {
		return fmt.Sprintf(`{"name": "d%d", "engineer": "demo-engineer", "public_key": "%s"}`, key, fleet.Key{9, key})
	}
	setQuota(1)
	fetchJSON[api.Removal](c, 200, "DELETE /v1/fleet/devices/1", "")
	second := fetchJSON[api.Device](c, 200, "POST /v1/fleet/devices", formatDevice(1))
	fetchJSON[api.Removal](c, 200, fmt.Sprint("DELETE /v1/fleet/devices/", second.ID), "")
	c.expectError(409, "POST /v1/fleet/devices", formatDevice(2))
	setQuota(2)
	fetchJSON[api.Device](c, 200, "POST /v1/fleet/devices", formatDevice(2))
}

func TestSetTLEMovesTheSpacecraft(t *testing.T) {
	c := newCaller(t).withToken(apitest.Operator)
	fetchPosition := func() api.Position { return fetchJSON[api.PositionList](c, 200, "GET /v1/positions", "").Spacecraft[0] }
	constellation, err := orbit.GenerateConstellation(99, 2, 1)
	if err != nil {
		t.Fatal(err)
	}
	for _, generated := range constellation.Spacecraft {
		before := fetchPosition()
		line, body := "POST /v1/fleet/spacecraft/"+before.Name+"/tle", fmt.Sprintf(`{"tle": %q}`, generated.TLE)
		c.withToken(apitest.Administrator).expectError(403, line, body)
		c.expectError(404, "POST /v1/fleet/spacecraft/unknown/tle", body)
		c.expectError(400, line, fmt.Sprintf(`{"tle": %q}`, generated.TLE[:100]))
		fetchJSON[api.Spacecraft](c, 200, line, body)
		if after := fetchPosition(); len(after.Track) == 0 || slices.Equal(after.Track, before.Track) {
			t.Errorf("the track is %v, and was %v", after.Track, before.Track)
		}
	}
}

func TestTokenWithoutAnExpiryGetsARenewableOne(t *testing.T) {
	administrator := newCaller(t).withToken(apitest.Administrator)
	token := fetchJSON[api.Token](administrator, 200, "POST /v1/fleet/tokens", `{"name": "pipeline", "engineer": "demo-engineer"}`)
	if lifetime := time.Until(token.ExpiresAt).Round(time.Hour); !token.IsRenewable || lifetime != fleet.TokenLifetime {
		t.Errorf("the token is %+v, expected a renewable one with a lifetime of %s", token, fleet.TokenLifetime)
	}
}

func TestGatewayWithAReplayedTombstoneCanBeRemoved(t *testing.T) {
	c := newCaller(t).withToken(apitest.Operator)
	members := map[fleet.GroupID]control.GroupMembers{}
	for _, placement := range c.cluster.Registry.Load().Groups {
		members[placement.Group] = control.GroupMembers{Voters: placement.Replicas}
	}
	c.cluster.Gateways[0].Members.Store(&members)
	added := fleet.Records{Gateways: []fleet.Gateway{{Name: "replayed"}}}
	added.Tombstones = added.BuildTombstones(1)
	if _, err := c.cluster.Control.ChangeRegistry(t.Context(), "", control.RegistryChange{Add: added}); err != nil {
		t.Fatal(err)
	}
	fetchJSON[api.Removal](c, 200, "DELETE /v1/fleet/gateways/replayed", "")
}

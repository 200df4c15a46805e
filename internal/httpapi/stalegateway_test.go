package httpapi_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/grant"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// commitChange acts as another gateway.
func (c caller) commitChange(change control.RegistryChange) control.Result {
	c.t.Helper()
	result, err := c.cluster.Control.ChangeRegistry(c.t.Context(), "", change)
	if err != nil {
		c.t.Fatal(err)
	}
	return result
}

func (c caller) revokeOwnToken() {
	c.commitChange(control.RegistryChange{Remove: fleet.Records{Tokens: []fleet.Token{{Hash: api.HashToken(c.token)}}}})
}

// startRequest sends a request whose body continues until the caller closes body.
func (c caller) startRequest(line string) (body *io.PipeWriter, result <-chan response) {
	reader, writer := io.Pipe()
	c.t.Cleanup(func() { _ = writer.Close() })
	received := make(chan response, 1)
	go func() { received <- c.sendBody(line, reader) }()
	return writer, received
}

// startSavedUpload returns once the stream has saved the request's first byte.
func (c caller) startSavedUpload(stream string) (body *io.PipeWriter, result <-chan response) {
	body, result = c.startRequest("PUT " + stream + "/data")
	_, _ = body.Write([]byte("a"))
	c.waitForStream(stream, "the first byte is saved", func(stream api.Stream) bool { return stream.SavedBytes == 1 })
	return body, result
}

func TestRevokedTokenSavesNothingThroughAStaleGateway(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	body, result := c.startSavedUpload(stream)
	c.cluster.FreezeView(true)
	c.revokeOwnToken()
	_, _ = body.Write([]byte("later"))
	_ = body.Close()
	status := (<-result).status
	if saved := fetchJSON[api.Stream](c.withToken(apitest.Administrator), 200, "GET "+stream, ""); status != 401 || saved.SavedBytes != 1 || saved.IsComplete {
		t.Errorf("the upload has status %d, and the stream is %+v, expected 401 and 1 byte without a FIN", status, saved)
	}
}

func TestUploadOutlastsAChangeOfGrantsThatStillAllowsIt(t *testing.T) {
	c := newCaller(t)
	c.addGrant(`"ports": ["7"]`)
	unused := strings.TrimPrefix(c.addGrant(`"ports": ["8"]`), "/v1/fleet/grants/")
	stream := c.openStream(echoRequest)
	body, result := c.startSavedUpload(stream)
	c.cluster.FreezeView(true)
	c.commitChange(control.RegistryChange{Remove: fleet.Records{Grants: []fleet.Grant{{ID: unused}}}})
	_, _ = body.Write([]byte("later"))
	c.withToken(apitest.OtherCustomer).sendStream(`{"target": "other-payload", "port": 7}`, "The leader rejects the append meanwhile.")
	c.cluster.UnfreezeView()
	_ = body.Close()
	if received := <-result; received.status != 200 {
		t.Errorf("the upload has status %d: %s", received.status, received.body)
	}
}

func TestRevokedTokenReadsNoLaterReplyThroughAStaleGateway(t *testing.T) {
	c := newCaller(t)
	c.cluster.SetContact(true)
	stream := c.openStream(echoRequest)
	body, result := c.startSavedUpload(stream)
	administrator, gateway := c.withToken(apitest.Administrator), c.cluster.Gateways[0]
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, gateway.URL+stream+"/reply", nil)
	request.Header.Set("Authorization", "Bearer "+administrator.token)
	reply, err := gateway.Client().Do(request) // The headers arrive with the first byte.
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	c.cluster.FreezeView(true)
	administrator.revokeOwnToken()
	_, _ = body.Write([]byte("later"))
	_ = body.Close()
	<-result
	if data, err := io.ReadAll(reply.Body); string(data) != "a" || err == nil {
		t.Errorf("the read gave %q and %v, expected only the first byte, and an error", data, err)
	}
}

func TestStaleGatewayGivesNoFinalErrorOrWrongValue(t *testing.T) {
	newGrant, err := grant.Normalize(fleet.Grant{Customer: 1, Engineer: 1, Targets: []string{"*"}, Ports: []fleet.PortRange{{First: 7, Last: 7}}})
	if err != nil {
		t.Fatal(err)
	}
	newToken := fleet.Token{Hash: api.HashToken("new"), Name: "new", Engineer: 3, Expiry: 1 << 62}
	invitation := newToken
	invitation.IsInvitation = true
	for name, test := range map[string]struct {
		token, line, body string
		change            control.RegistryChange
		expectedStatus    int
	}{
		"new token":      {"new", "GET /v1/streams", "", control.RegistryChange{Add: fleet.Records{Tokens: []fleet.Token{newToken}}}, 200},
		"unknown token":  {"unknown", "GET /v1/streams", "", control.RegistryChange{}, 401},
		"new invitation": {"", "POST /v1/enrollments", formatEnrollment("new", 9, "secret"), control.RegistryChange{Add: fleet.Records{Tokens: []fleet.Token{invitation}}}, 200},
		"new grant":      {apitest.Engineer, "POST /v1/streams", echoRequest, control.RegistryChange{Add: fleet.Records{Grants: []fleet.Grant{newGrant}}}, 200},
		"new payload": {apitest.Colleague, "GET /v1/targets/radar", "",
			control.RegistryChange{Add: fleet.Records{Payloads: []fleet.Payload{{Name: "radar", Spacecraft: 1, Customer: 1}}}}, 200},
		"revoked token": {apitest.Colleague, "GET /v1/fleet", "",
			control.RegistryChange{Remove: fleet.Records{Tokens: []fleet.Token{{Hash: api.HashToken(apitest.Colleague)}}}}, 401},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCaller(t).withToken(test.token)
			c.commitChange(control.RegistryChange{Update: fleet.Records{Engineers: []fleet.Engineer{{ID: 1, Name: apitest.Engineer, Customer: 1, Role: fleet.AccessEngineer, IsRestricted: true}}}})
			c.cluster.FreezeView(true)
			c.commitChange(test.change)
			c.expectError(503, test.line, test.body)
			c.cluster.FreezeView(false)
			received := c.sendRequest(test.line, test.body)
			// A credential is looked up after the barrier. Any other record is missed by the request during which the gateway catches up.
			if received.status == 503 && len(test.change.Add.Grants)+len(test.change.Add.Payloads) > 0 {
				received = c.sendRequest(test.line, test.body)
			}
			if received.status != test.expectedStatus {
				t.Errorf("after the partition, the status is %d, expected %d: %s", received.status, test.expectedStatus, received.body)
			}
		})
	}
}

func TestStaleGatewayOmitsNoName(t *testing.T) {
	c := newCaller(t)
	administrator := c.withToken(apitest.Administrator)
	before := c.cluster.Registry.Load()
	c.commitChange(control.RegistryChange{Add: fleet.Records{
		Engineers: []fleet.Engineer{{Name: "alice", Customer: 1, Role: fleet.AccessEngineer}}, Devices: []fleet.Device{{Name: "laptop", PublicKey: fleet.Key{9}}},
		Tokens: []fleet.Token{{Hash: api.HashToken("alice"), Name: "alice", Expiry: 1 << 62}},
	}})
	alice := c.withToken("alice")
	fetchJSON[api.Stream](alice, 200, "POST "+alice.sendStream(echoRequest, "command")+"/cancel", "")
	current := c.cluster.Registry.Swap(before)
	c.cluster.FreezeView(true)
	c.cluster.Registry.Store(current)
	administrator.expectError(503, "GET /v1/events?all=true", "")
	administrator.expectError(503, "GET /v1/streams?all=true", "")
	c.cluster.FreezeView(false)
	if events := fetchJSON[api.EventPage](administrator, 200, "GET /v1/events?all=true", "").Events; len(events) != 1 || events[0].Engineer != "alice" {
		t.Errorf("the events are %+v, expected one of alice", events)
	}
}

func TestDigestAloneProvesNoPossessionOfABlob(t *testing.T) {
	c := newCaller(t)
	c.withToken(apitest.Colleague).uploadContent("secret")
	c.addGrant(`"write_paths": ["own"]`)
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte("secret")))
	body, result := c.startRequest("PUT /v1/blobs/" + digest + "?bytes=0")
	waitForCondition(t, "the upload exists", func() bool {
		_, err := c.cluster.Blobs.ResumeUpload(t.Context(), 1, "api/1/"+digest)
		return err == nil
	})
	c.expectError(409, "PUT /v1/blobs/"+digest+"?bytes=0", "")
	_ = body.Close()
	if received := <-result; received.status != 409 {
		t.Errorf("the first request has status %d, expected 409: %s", received.status, received.body)
	}
	c.expectError(409, "POST /v1/jobs", buildPushBody("stolen-blob", digest, "own/file", ""))
}

func TestQueuesShowRecordingsOnlyOfGrantedPayloads(t *testing.T) {
	c := newCaller(t)
	held := []segment.Held{{Spacecraft: 1, Customer: 1, ByteCount: 100}}
	c.commitChange(control.RegistryChange{Add: fleet.Records{Recorders: []fleet.Recorder{{Name: "site", Address: "127.0.0.1:1"}}}})
	c.cluster.Gateways[0].Recorders.Store(&map[string]backhaul.RecorderState{"site": {Report: segment.Report{Held: held}}})
	hasRecording := func() bool { return strings.Contains(c.sendRequest("GET /v1/queues", "").body, `"site"`) }
	grantPath := c.addGrant(`"ports": ["7"]`)
	if !hasRecording() {
		t.Error("the queue of a granted payload has no recording")
	}
	if c.removeGrant(grantPath); hasRecording() {
		t.Error("an account without a grant sees a recording")
	}
}

package httpapi_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

const closedPortRequest = `{"target": "sat-001", "port": 9}`

func (c caller) waitForStream(stream, description string, isReached func(api.Stream) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isReached(fetchJSON[api.Stream](c, 200, "GET "+stream, "")); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("%s is not %s after 20 s", stream, description)
		}
	}
}

// failStreams runs a pass until the streams have failed.
func (c caller) failStreams(streams ...string) {
	c.t.Helper()
	c.cluster.SetContact(true)
	for _, stream := range streams {
		c.waitForStream(stream, "failed", func(stream api.Stream) bool { return stream.State == api.StateFailed })
	}
	c.cluster.SetContact(false)
}

func TestRetryNeedsItsDependencyToBeRetried(t *testing.T) {
	c := newCaller(t)
	upload := c.sendStream(closedPortRequest, "firmware")
	command := c.sendStream(fmt.Sprintf(`{"target": "sat-001", "port": 7, "after": %q}`, path.Base(upload)), "activate")
	c.failStreams(upload, command)
	c.expectError(409, "POST "+command+"/retry", "")
	retried := fetchJSON[api.StreamList](c, 200, "POST /v1/stream-retries?state=failed", "").Streams
	if len(retried) != 2 {
		t.Fatalf("the retries are %+v, expected 2", retried)
	}
	c.cluster.SetContact(true)
	if ended := fetchJSON[api.Stream](c, 200, "GET /v1/streams/"+retried[0].ID+"?wait=true", ""); ended.Reason != "dependency_not_delivered" {
		t.Errorf("the retried command is %+v, expected it to fail with the retried upload", ended)
	}
}

func TestRetryAndLowerPriorityAreAdmitted(t *testing.T) {
	c := newCaller(t)
	content := strings.Repeat("x", 600_000)
	failed := c.sendStream(`{"target": "sat-001", "port": 9, "lifetime_s": 7200}`, content)
	c.failStreams(failed)
	formatContact := func(delay time.Duration) string {
		start := time.Now().Add(delay)
		return fmt.Sprintf(`{"station": "gs-01", "spacecraft": "sat-001", "start": %q, "end": %q, "uplink_bps": 80000, "downlink_bps": 80000}`,
			start.Format(time.RFC3339), start.Add(100*time.Second).Format(time.RFC3339))
	}
	fetchJSON[any](c.withToken(apitest.Operator), 200, "POST /v1/plan", `{"contacts": [`+formatContact(time.Hour)+","+formatContact(3*time.Hour)+","+formatContact(5*time.Hour)+`]}`)
	urgent := c.sendStream(`{"target": "sat-001", "port": 7, "lifetime_s": 7200}`, content)
	c.sendStream(`{"target": "sat-001", "port": 7, "lifetime_s": 14400}`, content)
	for line, body := range map[string]string{"POST " + failed + "/retry": "", "PATCH " + urgent: `{"priority": "bulk"}`} {
		if refusal := c.expectError(507, line, body); refusal.Reason != "contact_volume" {
			t.Errorf("%s gave %+v, expected contact_volume", line, refusal)
		}
	}
	fetchJSON[any](c.withToken(apitest.Operator), 200, "POST /v1/fleet/customers/demo/port-rules", `{"port": 9, "is_live_only": true}`)
	if refusal := c.expectError(507, "POST "+failed+"/retry", ""); refusal.Reason != "not_in_contact" {
		t.Errorf("the retry to a live-only port gave %+v, expected not_in_contact", refusal)
	}
}

func TestFilteredChangeReachesOnlyStreamsThatWereAndAreSelected(t *testing.T) {
	c := newCaller(t)
	delivered := c.sendStream(echoRequest, "reply")
	if selected := fetchJSON[api.StreamList](c, 200, "POST /v1/stream-cancellations?port=7&dry_run=true", "").Streams; len(selected) != 1 {
		t.Fatalf("the dry run selected %+v, expected 1 stream", selected)
	}
	c.cluster.SetContact(true)
	c.waitForStream(delivered, "delivered with its reply", func(stream api.Stream) bool { return stream.State == api.StateDelivered && stream.IsReplyComplete })
	c.cluster.SetContact(false)
	other := c.withToken(apitest.OtherCustomer)
	queued, later, foreign := c.sendStream(echoRequest, "a"), c.sendStream(echoRequest, "b"), other.sendStream(echoRequest, "c")
	body := fmt.Sprintf(`{"stream_ids": [%q, %q, %q]}`, path.Base(foreign), path.Base(queued), path.Base(delivered))
	for range 2 {
		if changed := fetchJSON[api.StreamList](c, 200, "POST /v1/stream-cancellations?port=7", body).Streams; len(changed) != 1 || changed[0].ID != path.Base(queued) {
			t.Errorf("the changed streams are %+v, expected %s", changed, queued)
		}
	}
	if reply := c.sendRequest("GET "+delivered+"/reply", ""); reply.body != "reply" {
		t.Errorf("the reply is %+v, expected it in custody", reply)
	}
	for _, stream := range []api.Stream{fetchJSON[api.Stream](c, 200, "GET "+later, ""), fetchJSON[api.Stream](other, 200, "GET "+foreign, "")} {
		if stream.State != api.StateQueued {
			t.Errorf("stream %s is %s, expected queued", stream.ID, stream.State)
		}
	}
}

func TestChangeWithoutABodyRejectsFields(t *testing.T) {
	c := newCaller(t)
	stream := c.sendStream(echoRequest, "firmware")
	c.expectError(400, "POST /v1/stream-cancellations?target=sat-001", `{"label": "obsolete"}`)
	c.withToken(apitest.Operator).expectError(400, "DELETE /v1/fleet/devices/1", `{"retire": true}`)
	if state := fetchJSON[api.Stream](c, 200, "GET "+stream, "").State; state != api.StateQueued {
		t.Errorf("the stream is %s, expected queued", state)
	}
	fetchJSON[api.Stream](c, 200, "POST "+stream+"/cancel", "{}")
}

// startIdleUpload sends content at offset, and leaves the body open until disconnect is called.
func (c caller) startIdleUpload(stream string, offset int, content string) (disconnect func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	idle, idleWriter := io.Pipe()
	context.AfterFunc(ctx, func() { idleWriter.CloseWithError(ctx.Err()) })
	gateway := c.cluster.Gateways[0]
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, fmt.Sprintf("%s%s/data?offset=%d", gateway.URL, stream, offset), io.MultiReader(strings.NewReader(content), idle))
	if err != nil {
		c.t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	go func() {
		if received, err := gateway.Client().Do(request); err == nil {
			received.Body.Close()
		}
	}()
	c.waitForStream(stream, "saved", func(stream api.Stream) bool { return stream.SavedBytes == uint64(offset+len(content)) })
	return cancel
}

func TestUploadThatAnotherRequestContinuesIsNotAbandoned(t *testing.T) {
	c := newCaller(t)
	complete, live, departed := c.openStream(echoRequest), c.openStream(echoRequest), c.openStream(echoRequest)
	disconnects := []func(){c.startIdleUpload(complete, 0, "a"), c.startIdleUpload(live, 0, "a")}
	fetchJSON[api.Stream](c, 200, "PUT "+complete+"/data?offset=1", "")
	c.startIdleUpload(live, 1, "b")
	for _, disconnect := range disconnects {
		disconnect()
	}
	c.startIdleUpload(departed, 0, strings.Repeat("x", 100_000))()
	c.waitForStream(departed, "abandoned", func(stream api.Stream) bool { return stream.IsAbandoned && stream.Priority == "bulk" })
	if events := fetchJSON[api.EventPage](c, 200, "GET /v1/events", "").Events; len(events) != 1 {
		t.Errorf("the events are %+v, expected only that of %s", events, departed)
	}
	disconnect := c.startIdleUpload(departed, 100_000, "")
	c.waitForStream(departed, "resumed without a byte", func(stream api.Stream) bool { return !stream.IsAbandoned && stream.Priority == "normal" })
	disconnect()
	c.waitForStream(departed, "abandoned again", func(stream api.Stream) bool { return stream.IsAbandoned })
}

func TestContentHashIsOnlyForThoseWhoMayRead(t *testing.T) {
	c := newCaller(t)
	stream := c.sendStream(`{"target": "sat-001", "port": 7, "idempotency_key": "k"}`, "unlock 12345678")
	for token, mayRead := range map[string]bool{apitest.Engineer: true, apitest.Administrator: true, apitest.Colleague: false, apitest.Operator: false} {
		if hash := fetchJSON[api.Stream](c.withToken(token), 200, "GET "+stream, "").ContentHash; (hash != nil) != mayRead {
			t.Errorf("%s gets content_crc64 %v, but mayRead is %t", token, hash, mayRead)
		}
	}
}

func TestTokenWithoutADeviceCannotSend(t *testing.T) {
	c := newCaller(t)
	failed, open := c.sendStream(closedPortRequest, "x"), c.openStream(echoRequest)
	c.failStreams(failed)
	token := fetchJSON[api.Token](c.withToken(apitest.Operator), 200, "POST /v1/fleet/tokens", `{"name": "viewer", "engineer": "demo-engineer"}`)
	for _, line := range []string{"PUT " + open + "/data", "POST " + failed + "/retry", "POST /v1/stream-retries?state=failed"} {
		c.withToken(token.Secret).expectError(403, line, "")
	}
}

func TestListingOfAPayloadOmitsItsNeighbor(t *testing.T) {
	c := newCaller(t)
	c.sendStream(echoRequest, "x")
	fetchJSON[any](c.withToken(apitest.Operator), 200, "POST /v1/fleet/payloads", `{"name": "neighbor", "spacecraft": "sat-001", "customer": "demo"}`)
	if streams := fetchJSON[api.StreamList](c, 200, "GET /v1/streams?target=neighbor", "").Streams; len(streams) != 0 {
		t.Errorf("the listing has %+v, expected no stream", streams)
	}
}

func TestFollowNamesWhatIsRegisteredAfterItsStart(t *testing.T) {
	c := newCaller(t)
	var events []api.Event
	fetchJSON[any](c, 200, "POST "+c.sendStream(echoRequest, "x")+"/cancel", "")
	_ = c.cluster.NewClient(c.token).FollowEvents(t.Context(), client.EventFilter{}, func(event api.Event) error {
		if events = append(events, event); len(events) > 1 {
			return io.EOF
		}
		fetchJSON[any](c.withToken(apitest.Operator), 200, "POST /v1/fleet/payloads", `{"name": "added", "spacecraft": "sat-001", "customer": "demo"}`)
		fetchJSON[any](c, 200, "POST "+c.sendStream(`{"target": "added", "port": 7}`, "x")+"/cancel", "")
		return nil
	})
	if len(events) != 2 || events[1].Payload != "added" {
		t.Errorf("the events are %+v, expected the second to name the payload added", events)
	}
}

func TestUploadIsAbandonedAlthoughAnEarlierRequestIsStillOpen(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	c.startIdleUpload(stream, 0, "a")
	c.startIdleUpload(stream, 1, "b")()
	c.waitForStream(stream, "abandoned", func(stream api.Stream) bool { return stream.IsAbandoned })
}

// A gateway that stops closes its connections itself, and clients leave one that has no quorum.
func TestUploadThatEndsOnAnUnhealthyGatewayIsNotAbandoned(t *testing.T) {
	c := newCaller(t)
	gateway, interrupted, departed := c.cluster.Gateways[0], c.openStream(echoRequest), c.openStream(echoRequest)
	for _, stream := range []string{interrupted, departed} {
		fetchJSON[api.Stream](c, 200, "PUT "+stream+"/data?final=false", "a")
		gateway.HasNoQuorum.Store(stream == interrupted)
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, stream+"/data?offset=1", iotest.ErrReader(io.ErrUnexpectedEOF))
		request.Header.Set("Authorization", "Bearer "+c.token)
		gateway.Config.Handler.ServeHTTP(httptest.NewRecorder(), request)
		gateway.HasNoQuorum.Store(false)
	}
	c.waitForStream(departed, "abandoned", func(stream api.Stream) bool { return stream.IsAbandoned })
	if stream := fetchJSON[api.Stream](c, 200, "GET "+interrupted, ""); stream.IsAbandoned {
		t.Errorf("the stream is %+v, expected it not to be abandoned", stream)
	}
}

func TestStreamOfARevokedDeviceIsNotRetried(t *testing.T) {
	c := newCaller(t)
	failed, operator := c.sendStream(closedPortRequest, "command"), c.withToken(apitest.Operator)
	c.failStreams(failed)
	device := fetchJSON[api.Device](operator, 200, "POST /v1/fleet/devices", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "public_key": %q}`, fleet.Key{7}))
	token := fetchJSON[api.Token](operator, 200, "POST /v1/fleet/tokens", fmt.Sprintf(`{"name": "spare", "engineer": "demo-engineer", "device_id": %d}`, device.ID))
	fetchJSON[any](operator, 200, "DELETE /v1/fleet/devices/1", "")
	c.withToken(token.Secret).expectError(409, "POST "+failed+"/retry", "")
	var content strings.Builder
	if _, err := c.cluster.NewClient(token.Secret).ReadUndelivered(t.Context(), path.Base(failed), 0, &content); err != nil || content.String() != "command" {
		t.Errorf("ReadUndelivered = %q, %v; expected the failed stream's bytes", content.String(), err)
	}
}

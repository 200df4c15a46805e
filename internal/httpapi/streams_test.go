package httpapi_test

import (
	"fmt"
	"io"
	"net/netip"
	"path"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

func TestUploadResumesByOffset(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	fetchJSON[api.Stream](c, 200, "PUT "+stream+"/data?final=false", "abcdef")
	if failure := c.expectError(409, "PUT "+stream+"/data?offset=7", "h"); *failure.SavedBytes != 6 {
		t.Errorf("saved_bytes = %d after a gap, expected 6", *failure.SavedBytes)
	}
	c.expectError(409, "PUT "+stream+"/data", "abc")
	for range 2 {
		if saved := fetchJSON[api.Stream](c, 200, "PUT "+stream+"/data?offset=3", "defghi"); saved.SavedBytes != 9 || !saved.IsComplete {
			t.Fatalf("stream = %+v, expected 9 bytes and the FIN", saved)
		}
	}
	c.expectError(409, "PUT "+stream+"/data?offset=9", "j")
	if body := c.sendRequest("GET "+stream+"/data?offset=2", "").body; body != "cdefghi" {
		t.Errorf("undelivered bytes = %q", body)
	}
	if early := c.sendRequest("GET "+stream+"/reply?wait=false", ""); early.status != 200 || early.body != "" {
		t.Errorf("reply in a gap = %+v, expected an empty body", early)
	}
	c.cluster.SetContact(true)
	if reply := c.sendRequest("GET "+stream+"/reply", ""); reply.body != "abcdefghi" || reply.readErr != nil {
		t.Errorf("reply = %+v", reply)
	}
	c.expectError(409, "POST "+stream+"/reply/acknowledge", `{"offset": 10}`)
	fetchJSON[api.ReplyAcknowledgement](c, 200, "POST "+stream+"/reply/acknowledge", `{"offset": 9}`)
	c.expectError(410, "GET "+stream+"/reply", "")
}

func TestUploadEndsWhenAnotherWriterFinishesTheStream(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	body, writer := io.Pipe()
	responses := make(chan response, 1)
	go func() { responses <- c.sendBody("PUT "+stream+"/data", body) }()
	fmt.Fprint(writer, "abc")
	for fetchJSON[api.Stream](c, 200, "GET "+stream, "").SavedBytes < 3 {
		time.Sleep(time.Millisecond)
	}
	fetchJSON[api.Stream](c, 200, "PUT "+stream+"/data", "abcdef")
	fmt.Fprint(writer, "def")
	writer.Close()
	select {
	case received := <-responses:
		if received.status != 200 {
			t.Errorf("response = %+v, expected status 200", received)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the first upload did not end")
	}
}

func TestCutReplyNeverEndsCleanly(t *testing.T) {
	for _, port := range []int{apitest.ResetPort, apitest.UnackedFINPort} {
		t.Run(strconv.Itoa(port), func(t *testing.T) { checkCutReply(t, port) })
	}
}

func checkCutReply(t *testing.T, port int) {
	c := newCaller(t)
	c.cluster.SetContact(true)
	stream := c.sendStream(`{"target": "sat-001", "port": `+strconv.Itoa(port)+`}`, "prefix")
	if reply := c.sendRequest("GET "+stream+"/reply", ""); reply.body != "prefix" || reply.readErr == nil {
		t.Errorf("reply = %+v, expected the prefix and a read error", reply)
	}
	if failure := c.expectError(410, "GET "+stream+"/reply?offset=6", ""); failure.Code != api.CodeStreamCut {
		t.Errorf("code = %s", failure.Code)
	}
	if reply := c.sendRequest("GET "+stream, ""); !strings.Contains(reply.body, `"delivered"`) {
		t.Errorf("reply = %+v, expected the state delivered", reply)
	}
}

func TestFullQueueRefusesWithSavedOffset(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	refusal := c.expectError(507, "PUT "+stream+"/data", strings.Repeat("x", apitest.QueueLimitBytes+1))
	saved := fetchJSON[api.Stream](c, 200, "GET "+stream, "")
	if refusal.Reason != "queue_full" || *refusal.SavedBytes != saved.SavedBytes || saved.SavedBytes == 0 || saved.IsComplete {
		t.Errorf("refusal %+v at %d does not match stream %+v", refusal, *refusal.SavedBytes, saved)
	}
	early := c.sendRequest("POST /v1/streams", `{"target": "sat-001", "port": 7, "expected_bytes": 99999}`)
	if seconds, _ := strconv.Atoi(early.header.Get("Retry-After")); early.status != 507 || seconds < 1 {
		t.Errorf("response = %+v, expected 507 with Retry-After", early)
	}
	events := fetchJSON[api.EventPage](c, 200, "GET /v1/events", "").Events
	if len(events) != 2 || events[0].Kind != "refused" || events[0].StreamID != saved.ID {
		t.Errorf("events = %+v, expected both refusals", events)
	}
	if never := c.sendRequest("POST /v1/streams", `{"target": "sat-001", "port": 7, "expected_bytes": 99999999}`); never.status != 507 || never.header.Get("Retry-After") != "" {
		t.Errorf("response = %+v, expected 507 without Retry-After", never)
	}
}

func TestIdempotencyKeyDependencyAndPriority(t *testing.T) {
	c := newCaller(t)
	const open = `{"target": "SAT-001", "port": 7, "idempotency_key": "k", "label": "job-1", "priority": "Bulk"}`
	first := c.sendStream(open, "firmware")
	if repeat := c.sendStream(open, "firmware"); repeat != first {
		t.Errorf("the repeat opened %s, expected %s", repeat, first)
	}
	c.expectError(409, "POST /v1/streams", `{"target": "sat-001", "port": 8, "idempotency_key": "k"}`)
	if updated := fetchJSON[api.Stream](c, 200, "PATCH "+first, `{"priority": "expedited"}`); updated.Priority != "expedited" {
		t.Errorf("priority = %s", updated.Priority)
	}
	second := c.sendStream(`{"target": "10.128.1.2", "port": 7, "after": "`+path.Base(first)+`"}`, "activate")
	if list := fetchJSON[api.StreamList](c, 200, "GET /v1/streams?label=job-1", ""); len(list.Streams) != 1 {
		t.Errorf("streams with the label = %+v", list)
	}
	if list := fetchJSON[api.StreamList](c, 200, "GET /v1/streams?limit=1", ""); len(list.Streams) != 1 || !list.IsTruncated {
		t.Errorf("limited list = %+v", list)
	}
	fetchJSON[api.Stream](c, 200, "POST "+first+"/cancel", "")
	if ended := fetchJSON[api.Stream](c, 200, "GET "+second+"?wait=true", ""); ended.State != api.StateFailed {
		t.Errorf("the dependent stream is %s, expected failed", ended.State)
	}
}

func TestTransientKeyIsEvictedWithTheGatewaysOwn(t *testing.T) {
	c := newCaller(t)
	expected := path.Base(c.openStream(`{"target": "sat-001", "port": 7, "idempotency_key": "transient:k"}`))
	attachment, err := c.cluster.Ground.OpenStream(t.Context(), shard.OpenRequest{
		DeviceAddress: netip.MustParseAddrPort("10.144.0.1:0"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:7"), Key: "\x00api:transient:k",
	})
	if err != nil || attachment.GetInfo().ID.String() != expected {
		t.Fatalf("the key of stream %s does not start with a NUL; error %v", expected, err)
	}
}

func TestPassesJoinOverlapsAndSubtractBacklog(t *testing.T) {
	c := newCaller(t)
	start := time.Now().Add(time.Hour).Truncate(time.Second)
	buildRow := func(station string, from, to int) string {
		return fmt.Sprintf(`{"station": %q, "spacecraft": "sat-001", "start": %q, "end": %q, "uplink_bps": 8000, "downlink_bps": 8000}`,
			station, start.Add(time.Duration(from)*time.Second).Format(time.RFC3339), start.Add(time.Duration(to)*time.Second).Format(time.RFC3339))
	}
	rows := []string{buildRow("gs-01", 0, 60), buildRow("gs-02", 50, 100), buildRow("gs-01", 500, 600)}
	fetchJSON[api.PlanDiff](c.withToken(apitest.Operator), 200, "POST /v1/plan", `{"contacts": [`+strings.Join(rows, ",")+`]}`)
	c.sendStream(echoRequest, strings.Repeat("x", 100_000))
	passes := fetchJSON[api.PassList](c, 200, "GET /v1/passes?target=demo-payload", "").Passes
	if len(passes) != 2 || len(passes[0].Stations) != 2 || passes[0].UplinkBytes != passes[1].UplinkBytes ||
		passes[0].FreeUplinkBytes != 0 || passes[1].FreeUplinkBytes != 2*passes[0].UplinkBytes-100_000 {
		t.Errorf("passes = %+v", passes)
	}
	for token, expectedBytes := range map[string]uint64{apitest.Operator: 0, apitest.OtherCustomer: passes[0].UplinkBytes} {
		if first := fetchJSON[api.PassList](c.withToken(token), 200, "GET /v1/passes?target=sat-001", "").Passes[0]; first.FreeUplinkBytes != expectedBytes {
			t.Errorf("%s sees free_uplink_bytes %d, expected %d", token, first.FreeUplinkBytes, expectedBytes)
		}
	}
}

func TestLiveOnlyUploadInAGapIsRefused(t *testing.T) {
	c := newCaller(t)
	stream := c.openStream(echoRequest)
	fetchJSON[api.Customer](c.withToken(apitest.Administrator), 200, "POST /v1/fleet/customers/demo/port-rules", `{"port": 7, "is_live_only": true}`)
	if refusal := c.expectError(507, "PUT "+stream+"/data", "command"); refusal.Reason != "not_in_contact" || *refusal.SavedBytes != 0 {
		t.Errorf("refusal = %+v, expected not_in_contact with 0 saved bytes", refusal)
	}
	if repeat := c.expectError(410, "PUT "+stream+"/data", "command"); repeat.Code != api.CodeStreamCut {
		t.Errorf("the repeated upload gave %+v, expected stream_cut", repeat)
	}
}

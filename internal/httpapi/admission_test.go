package httpapi_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
	"github.com/kovarra-orbital/passvpn/internal/overload"
)

func (c caller) pollUntil(isDone func() bool) {
	for !isDone() && c.t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func TestOverloadGets507WithRetryAfterAndTheSavedOffset(t *testing.T) {
	c := newCaller(t)
	limiter, running, idle := c.cluster.Limiter, c.openStream(echoRequest), c.openStream(echoRequest)
	reader, writer := io.Pipe()
	defer writer.Close()
	responses := make(chan response)
	go func() { responses <- c.sendBody("PUT "+running+"/data", reader) }()
	_, _ = io.WriteString(writer, "saved")
	c.pollUntil(func() bool { return fetchJSON[api.Stream](c, http.StatusOK, "GET "+running, "").SavedBytes == 5 })

	backlog := &overload.Request{Customer: 1}
	limiter.Submit(backlog, limiter.GetStatus().WindowCost)
	_, _ = io.WriteString(writer, "refused")
	go func() { responses <- c.sendRequest("POST /v1/streams", echoRequest) }()
	go func() { responses <- c.sendRequest("PUT "+idle+"/data", "refused") }()
	c.pollUntil(func() bool { return limiter.GetStatus().DelayedRequests == 3 })
	c.withToken(apitest.OtherCustomer).sendStream(`{"target": "sat-002", "port": 7}`, "within its share")
	c.cluster.LimiterTime.Store(int64(overload.MaxWait))
	limiter.Tick(overload.Load{IsSaturated: true})
	limiter.DecideRequests()
	var bodies string
	for range 3 {
		refusal := <-responses
		if bodies += refusal.body; refusal.status != http.StatusInsufficientStorage || refusal.header.Get("Retry-After") == "" || !strings.Contains(refusal.body, `"overloaded"`) {
			t.Errorf("the response is %+v, expected 507 with Retry-After and the reason overloaded", refusal)
		}
	}
	if compact := strings.ReplaceAll(bodies, " ", ""); !strings.Contains(compact, `"saved_bytes":5`) || !strings.Contains(compact, `"saved_bytes":0`) {
		t.Errorf("the refusals are %s, expected saved_bytes of 5 and 0", bodies)
	}
	c.pollUntil(func() bool {
		var count uint64
		pausedAt := map[string]uint64{}
		for _, event := range fetchJSON[api.EventPage](c, http.StatusOK, "GET /v1/events", "").Events {
			if event.Kind == "refused" && event.Reason == "overloaded" {
				count += event.Count
			}
			if event.IsPause {
				pausedAt["/v1/streams/"+event.StreamID] = event.SavedBytes
			}
		}
		return count == 3 && maps.Equal(pausedAt, map[string]uint64{running: 5, idle: 0})
	})

	limiter.Finish(backlog)
	if stream := fetchJSON[api.Stream](c, http.StatusOK, "PUT "+running+"/data?offset=5", "resumed"); stream.SavedBytes != 12 {
		t.Errorf("the resumed stream has %d bytes, expected 12", stream.SavedBytes)
	}
}

func TestOverloadRefusesNewJobsAndBlobsButNoCancellation(t *testing.T) {
	c := newCaller(t)
	limiter, stream, aborted := c.cluster.Limiter, c.openStream(echoRequest), c.openStream(echoRequest)
	limiter.Tick(overload.Load{IsSaturated: true})
	for range 2 { // The first is in flight, and the second fills the queue.
		limiter.Submit(&overload.Request{Customer: 1}, 1<<20)
	}
	for _, line := range []string{"POST /v1/jobs", "PUT /v1/blobs/" + strings.Repeat("0", 64), "POST /v1/targets/sat-001/files/refresh", "POST " + stream + "/retry"} {
		if refusal := c.expectError(http.StatusInsufficientStorage, line, ""); refusal.Reason != "overloaded" {
			t.Errorf("%s gave %+v, expected the reason overloaded", line, refusal)
		}
	}
	if refusal := c.sendRequest("POST /v2/image/blobs/uploads/", ""); refusal.status != http.StatusTooManyRequests || refusal.header.Get("Retry-After") == "" {
		t.Errorf("the registry answered %+v, expected 429 with Retry-After", refusal)
	}
	fetchJSON[api.Stream](c, http.StatusOK, "POST "+stream+"/cancel", "")
	c.expectError(http.StatusInsufficientStorage, "PUT "+aborted+"/data", "refused")
	fetchJSON[api.Stream](c, http.StatusOK, "POST "+aborted+"/abort", "") // A client aborts the upload that was refused.
}

func TestAdmittedUploadsAndJobsWaitForTheirShare(t *testing.T) {
	c := newCaller(t)
	limiter, content := c.cluster.Limiter, "content"
	admittedCount := limiter.GetStatus().AdmittedRequests
	reader, writer := io.Pipe()
	responses := make(chan response)
	go func() {
		responses <- c.sendBody(fmt.Sprintf("PUT /v1/blobs/%x?bytes=%d", sha256.Sum256([]byte(content)), len(content)), reader)
	}()
	_, _ = io.WriteString(writer, content[:1])
	c.pollUntil(func() bool { return limiter.GetStatus().AdmittedRequests > admittedCount })
	backlog := &overload.Request{Customer: 1}
	limiter.Submit(backlog, limiter.GetStatus().WindowCost)
	_, _ = io.WriteString(writer, content[1:])
	writer.Close()
	c.pollUntil(func() bool { return limiter.GetStatus().DelayedRequests == 1 })
	c.cluster.LimiterTime.Store(int64(overload.MaxWait))
	limiter.Tick(overload.Load{IsSaturated: true})
	limiter.DecideRequests()
	overdue := limiter.GetStatus()
	limiter.Finish(backlog)
	if saved := <-responses; saved.status != http.StatusOK || overdue.QueuedCost == 0 {
		t.Errorf("the upload gave %+v after status %+v, expected it to wait beyond MaxWait, and to succeed", saved, overdue)
	}

	admittedCount = limiter.GetStatus().AdmittedRequests
	c.sendRequest("POST /v1/targets/sat-001/files/refresh", "")
	c.pollUntil(func() bool { return limiter.GetStatus().AdmittedRequests == admittedCount+2 }) // the request and its attempt
}

package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

// After a restore or the removal of a grant, the gateways reject the repeat of a request whose job has run.
func TestRejectedRepeatOfAJobRequestHasAnUnknownOutcome(t *testing.T) {
	for expected, lostResponseCount := range map[api.ErrorCode]int32{api.CodeBlobMissing: 0, api.CodeOutcomeUnknown: 1} {
		var requestCount atomic.Int32
		c := newInterceptedClient(t, apitest.Start(t), "/v1/jobs", func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) <= lostResponseCount {
				panic(http.ErrAbortHandler)
			}
			writeError(writer, http.StatusConflict, api.Error{Code: api.CodeBlobMissing, Message: "no blob"})
		})
		if _, err := c.CreateJob(t.Context(), api.CreateJobRequest{ID: "job-1"}); !client.HasCode(err, expected) {
			t.Errorf("CreateJob gave %v after %d lost responses, expected the code %s", err, lostResponseCount, expected)
		}
	}
}

// An overloaded gateway refuses a repeat before it looks for the first attempt.
func TestRefusedRepeatOfARequestHasAnUnknownOutcome(t *testing.T) {
	for expected, lostResponseCount := range map[api.ErrorCode]int32{api.CodeRefused: 0, api.CodeOutcomeUnknown: 1} {
		var requestCount atomic.Int32
		c := newInterceptedClient(t, apitest.Start(t), "/v1/jobs/job-1/retry", func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
			if requestCount.Add(1) <= lostResponseCount {
				panic(http.ErrAbortHandler)
			}
			writeError(writer, http.StatusInsufficientStorage, api.Error{Code: api.CodeRefused, Reason: "overloaded", Message: "refused"})
		})
		if _, err := c.RetryJob(t.Context(), "job-1", api.RetryJobRequest{}); !client.HasCode(err, expected) {
			t.Errorf("RetryJob gave %v after %d lost responses, expected the code %s", err, lostResponseCount, expected)
		}
	}
}

package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/skiptest"
)

func TestResumedUploadMustContinueTheSameContent(t *testing.T) {
	c := newCaller(t)
	path := "PUT /v1/streams/" + fetchJSON[api.Stream](c, http.StatusOK, "POST /v1/streams", `{"target": "sat-001", "port": 7, "idempotency_key": "k"}`).ID + "/data"
	var ownHash api.ContentHash
	_, _ = io.WriteString(&ownHash, "12")
	fetchJSON[api.Stream](c, http.StatusOK, path+"?final=false", "1234")
	for query, body := range map[string]string{"": "abcd56789", "?offset=4&prefix_crc64=1": "56789", "?offset=2&prefix_crc64=" + ownHash.String(): "cd56789"} {
		if failure := c.expectError(http.StatusConflict, path+query, body); failure.Code != api.CodeContentMismatch || *failure.SavedBytes != 4 {
			t.Errorf("query %q gave %+v, expected content_mismatch with 4 bytes saved", query, failure)
		}
	}
	c.expectError(http.StatusBadRequest, path+"?prefix_crc64=xyz", "")
	// This is the check value of CRC-64/XZ.
	if stream := fetchJSON[api.Stream](c, http.StatusOK, path+"?offset=2&prefix_crc64="+ownHash.String(), "3456789"); stream.ContentHash.String() != "995dc9bbdf1939fa" {
		t.Errorf("content_crc64 is %s, expected that of 123456789", stream.ContentHash)
	}
}

// Each call of the shard stays within its timeout of 5 s, as on a saturated path between the gateways.
func TestSmallUploadIsAnsweredWithinEightSecondsBySlowShards(t *testing.T) {
	t.Parallel()
	c := newCaller(t)
	path := c.openStream(echoRequest)
	c.cluster.StreamLookupDelay.Store(int64(4500 * time.Millisecond))
	skiptest.ExpectFailure(t, "leases-3", func() error {
		start := time.Now()
		if status := c.sendRequest("PUT "+path+"/data?final=false", "x").status; time.Since(start) > 8500*time.Millisecond {
			return fmt.Errorf("status %d came after %s, expected any answer within 8 s", status, time.Since(start))
		}
		return nil
	})
}

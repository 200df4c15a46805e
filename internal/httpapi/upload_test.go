package httpapi_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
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
	// The two lookups would succeed after 9 s.
	if failure := c.expectError(http.StatusGatewayTimeout, "PUT "+path+"/data?final=false", "x"); failure.SavedBytes == nil || *failure.SavedBytes != 1 {
		t.Errorf("the error is %+v, expected outcome_unknown with 1 byte saved", failure)
	}
}

func TestUploadOutlastsAnIdleClient(t *testing.T) {
	t.Parallel()
	c := newCaller(t)
	body, result := c.startSavedUpload(c.openStream(echoRequest))
	time.Sleep(8 * time.Second)
	_, _ = body.Write([]byte("b"))
	_ = body.Close()
	if status := (<-result).status; status != http.StatusOK {
		t.Errorf("status is %d after an idle time of 8 s, expected 200", status)
	}
}

func TestUploadNeedsNoLookupThatWaitsForACommit(t *testing.T) {
	c := newCaller(t)
	c.addGrant(`"ports": ["7"]`)
	if c.sendStream(echoRequest, "x"); c.cluster.CurrentLookupCount.Load() != 0 {
		t.Errorf("%d lookups had shard.LookupCurrent, expected 0", c.cluster.CurrentLookupCount.Load())
	}
}

// A deposed leader may answer an upload's first lookup, so the attachment must check the token.
func TestLeaderRejectsAnAttachmentWithARevokedToken(t *testing.T) {
	c := newCaller(t)
	id := requireValue(fleet.ParseStreamID(strings.TrimPrefix(c.openStream(echoRequest), "/v1/streams/")))
	c.revokeOwnToken()
	ctx := rpc.WithCredential(t.Context(), rpc.Credential{TokenHash: api.HashToken(c.token)})
	if _, err := c.cluster.Ground.Attach(ctx, id, 0); !errors.Is(err, rpc.ErrRevoked) {
		t.Errorf("Attach gave %v, expected rpc.ErrRevoked", err)
	}
}

package httpapi_test

import (
	"path"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
)

func TestWaitingStreamNamesItsDependency(t *testing.T) {
	c := newCaller(t)
	firstID := path.Base(c.openStream(echoRequest))
	if stream := fetchJSON[api.Stream](c, 200, "POST /v1/streams", `{"target": "sat-001", "port": 7, "after": "`+firstID+`"}`); stream.After != firstID {
		t.Errorf("after is %q, expected %s", stream.After, firstID)
	}
}

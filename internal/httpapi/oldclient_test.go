package httpapi_test

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestPushOfAnEarlierClientIsRefusedByName(t *testing.T) {
	c, request := newCaller(t), protocol.Request{Operation: protocol.OperationPush, File: protocol.File{Path: "firmware"}, Version: 1}
	const format = `{"job_id": "job-a", "targets": [{"upload": {"stream": {"target": "sat-001"}, "request": %q}}]}`
	body := fmt.Sprintf(format, base64.StdEncoding.EncodeToString(protocol.EncodeMessage(request)))
	if failure := c.expectError(400, "POST /v1/jobs", body); !strings.Contains(failure.Message, "release 0.3") {
		t.Errorf("the error is %q, expected it to name release 0.3", failure.Message)
	}
}

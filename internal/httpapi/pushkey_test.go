package httpapi_test

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

func TestRestoreRejectsNoPushOfTheFirstClient(t *testing.T) {
	const format = `{"target": "sat-001", "port": %d, "label": "job-abcdefghij", "idempotency_key": %q}`
	c := newCaller(t)
	records := c.cluster.Registry.Load().Records
	records.Recovery.RestoredAt = c.cluster.Now()
	c.cluster.Registry.Store(fleet.NewRegistry(records))
	c.expectError(409, "POST /v1/streams", fmt.Sprintf(format, 7, "job-abcdefghij/sat-001/0/0"))
	c.expectError(409, "POST /v1/streams", fmt.Sprintf(format, protocol.Port, "capture"))
	c.openStream(fmt.Sprintf(format, protocol.Port, "job-abcdefghij/sat-001/0/0"))
}

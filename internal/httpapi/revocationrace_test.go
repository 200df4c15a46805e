package httpapi_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/apitest"
)

func TestUnrelatedChangesDelayNoRevocation(t *testing.T) {
	for _, line := range []string{"DELETE /v1/fleet/devices/1", "DELETE /v1/fleet/engineers/" + apitest.Engineer} {
		c := newCaller(t)
		var attemptCount atomic.Int32
		var addStation func()
		addStation = func() {
			count := attemptCount.Add(1)
			c.commitChange(control.RegistryChange{Add: fleet.Records{Stations: []fleet.Station{{Name: fmt.Sprint("added-", count)}}}})
			if count < 5 {
				c.cluster.InterceptChange(addStation)
			}
		}
		c.cluster.InterceptChange(addStation)
		if received := c.withToken(apitest.Administrator).sendRequest(line, ""); received.status != 200 || attemptCount.Load() != 1 {
			t.Errorf("%s has status %d after %d attempts, expected 200 after 1: %s", line, received.status, attemptCount.Load(), received.body)
		}
	}
}

func TestConcurrentRevocationsOfARemovedAccountsDeviceBothSucceed(t *testing.T) {
	c := newCaller(t).withToken(apitest.Administrator)
	expectSuccess := func(line string) {
		if received := c.sendRequest(line, ""); received.status != 200 {
			t.Errorf("%s has status %d, expected 200: %s", line, received.status, received.body)
		}
	}
	expectSuccess("DELETE /v1/fleet/engineers/" + apitest.Engineer + "?retire=true")
	c.cluster.InterceptChange(func() { expectSuccess("DELETE /v1/fleet/devices/1") })
	expectSuccess("DELETE /v1/fleet/devices/1")
}

package deterministic

import (
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
)

// The outage is too short for the leader to take the device's gateway for stopped.
func TestDatagramThatIsLostBetweenGatewaysGetsAnEvent(t *testing.T) {
	t.Parallel()
	const datagramCount = 5
	for _, isLost := range []bool{false, true} {
		r := startSizedDownloadRun(*firstSeed, false, 1, downloadBytesPerSecond)
		r.advanceTo(downloadFaultTime)
		if isLost {
			r.network.impairments = []*impairment{{from: r.leader, to: r.readers[0], loss: 1}}
		}
		payload := r.hosts[r.clients[0].transfer.request.PayloadAddress.Addr()]
		for range datagramCount {
			r.sendDatagram(payload, datagram{recipient: r.devices[0], spacecraft: r.spacecraft[0]}, defaultPort, make([]byte, 100))
		}
		r.scheduler.RunFor(300 * time.Millisecond)
		r.network.impairments = nil
		r.scheduler.RunFor(10 * time.Second)

		events, err := r.readEvents(1)
		var reportedCount int
		for _, event := range slices.DeleteFunc(events, func(event custody.Event) bool { return !event.IsDatagram }) {
			if reportedCount += int(event.Count); event.Kind != custody.EventOutcomeUnknown || event.Reason != "gateway_interrupted" || event.DeviceAddress.Addr() != r.devices[0].address {
				t.Errorf("the event is %+v, expected outcome_unknown (gateway_interrupted) for %s", event, r.devices[0].address)
			}
		}
		deliveredCount := r.result.Counts["datagram delivered"]
		if err != nil || r.result.Violation != nil || deliveredCount+reportedCount != datagramCount || (deliveredCount == 0) != isLost {
			t.Errorf("with isLost = %t, %d of %d datagrams were delivered and %d reported (error %v, violation %v)", isLost, deliveredCount, datagramCount, reportedCount, err, r.result.Violation)
		}
	}
}

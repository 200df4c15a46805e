package statusapi

import (
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/backhaul"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/segment"
)

// reachableRecorder is the Monitor and the Control of one recorder that hands over 1,000 bytes a second.
type reachableRecorder struct {
	call.Monitor
	call.Control
	held []segment.Held
}

func (m reachableRecorder) ListRecorders() map[string]backhaul.RecorderState {
	return map[string]backhaul.RecorderState{"site": {IsReachable: true, ReportedAt: 1, Report: segment.Report{RateBytesPerSecond: 1000, Held: m.held}}}
}

func (reachableRecorder) GetNodeVersion(string) string { return "" }

func TestSegmentsThatNoLeaderFetchesHaveNoHandoverTime(t *testing.T) {
	recorder := reachableRecorder{held: []segment.Held{{Spacecraft: 1, Customer: 1, ByteCount: 5000}, {Spacecraft: 2, Customer: 1, ByteCount: 9000, IsStalled: true}}}
	r := &call.Request{
		Handler: &call.Handler{Config: call.Config{Monitor: recorder, Control: recorder}},
		Account: &fleet.Engineer{ID: 1, Role: fleet.AccessOperator},
		Registry: fleet.NewRegistry(fleet.Records{
			Spacecraft: []fleet.Spacecraft{{ID: 1, Name: "sat-001"}, {ID: 2, Name: "sat-002"}}, Recorders: []fleet.Recorder{{Name: "site"}},
			Payloads: []fleet.Payload{{Spacecraft: 1, Customer: 1}, {Spacecraft: 2, Customer: 1}}, Engineers: []fleet.Engineer{{ID: 1}},
		}),
	}
	var status api.Status
	describeRecorders(r, &status)
	described, queues := status.Recorders[0], addQueueRecordings(r, nil)
	if described.HeldBytes != 14000 || !described.EstimatedHandover.IsZero() {
		t.Errorf("the recorder is %+v, expected 14,000 bytes and no handover time", described)
	}
	if fetched := queues[0].Recordings[0].EstimatedHandover.Sub(described.ReportedAt); fetched.Seconds() != 5 || !queues[1].Recordings[0].EstimatedHandover.IsZero() {
		t.Errorf("the queues are %+v, expected a handover after 5 s only for sat-001", queues)
	}
}

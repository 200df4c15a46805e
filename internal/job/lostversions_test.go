package job

import (
	"fmt"
	"testing"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
)

func TestGatewaysOrderThePushOfAnAgentWithANewState(t *testing.T) {
	const stateID, isQueued = 7, protocol.Status(255)
	for laterStatus, expected := range map[protocol.Status]struct {
		state   api.JobState
		stateID int64
	}{protocol.StatusOK: {state: api.JobSuperseded}, protocol.StatusRolledBack: {stateID: stateID}, isQueued: {stateID: stateID}, 0: {}} {
		t.Run(fmt.Sprint(laterStatus), func(t *testing.T) {
			f := startPayloadFixture(t)
			earlier, later := f.createJob(f.newSmallPush("earlier")), f.createJob(f.newSmallPush("later"))
			if laterStatus != isQueued {
				f.deliverStream(later, laterStatus)
			}
			earlier = f.endStream(earlier, custody.StateDelivered, "", protocol.Receipt{Status: protocol.StatusIncomplete, Offset: earlier.Request.BodyBytes, StateID: stateID})
			if earlier.State != expected.state || earlier.Request.VerifiedStateID != expected.stateID {
				t.Errorf("the earlier push is %+v with the verified state %d, expected %+v", earlier.Outcome, earlier.Request.VerifiedStateID, expected)
			}
		})
	}
}

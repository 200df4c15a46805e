package job

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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

func TestLaterJobThatTheAgentHasRecordedDoesNotEndAHeldPush(t *testing.T) {
	for _, isLaterJobHeld := range []bool{false, true} {
		t.Run(fmt.Sprint(isLaterJobHeld), func(t *testing.T) {
			f := startPayloadFixture(t)
			earlier, later := f.createJob(f.newSmallPush("earlier")), f.createJob(f.newSmallPush("later"))
			createdAt := time.UnixMicro(later.Request.Version)
			if isLaterJobHeld {
				createdAt = createdAt.Add(time.Microsecond)
			}
			held := protocol.Receipt{Status: protocol.StatusIncomplete, Offset: earlier.Request.BodyBytes, StateID: int64(fleet.FromTime(createdAt))}
			if isLaterJobHeld {
				later = f.takeSteps(f.endStream(later, custody.StateDelivered, "", held))
			}
			f.deliverStream(later, protocol.StatusOK)
			if earlier = f.endStream(earlier, custody.StateDelivered, "", held); earlier.State != "" || earlier.Request.VerifiedStateID != held.StateID {
				t.Errorf("the earlier push is %+v with the verified state %d, expected its release for %d", earlier.Outcome, earlier.Request.VerifiedStateID, held.StateID)
			}
		})
	}
}

func TestPushFromBeforeARestoreIsNotReleasedForANewState(t *testing.T) {
	f := startPayloadFixture(t)
	push := f.createJob(f.newSmallPush("earlier"))
	f.restoreScriptedJobs()
	push = f.retryTransfer(push)
	push.lostAt = 0 // The leader's copy is not from a listing.
	push = f.endStream(push, custody.StateDelivered, "", protocol.Receipt{Status: protocol.StatusIncomplete, Offset: push.Request.BodyBytes, StateID: 7})
	if push.State != api.JobFailed || push.Request.VerifiedStateID != 0 || !strings.Contains(push.Message, "create it again") {
		t.Errorf("the push is %+v with the verified state %d, expected a failure with advice, and no release", push.Outcome, push.Request.VerifiedStateID)
	}
}

func TestPushIsNotReleasedForANewStateAfterTheEvictionOfLaterJobs(t *testing.T) {
	for _, hasEviction := range []bool{false, true} {
		t.Run(fmt.Sprint(hasEviction), func(t *testing.T) {
			f := startPayloadFixture(t)
			push := f.createJob(f.newSmallPush("earlier"))
			other := f.deliverStream(f.createJob(f.newSmallPush("later")), protocol.StatusRolledBack)
			for index := 0; hasEviction && index < 40; index++ {
				other.JobID, other.version, other.Message = fmt.Sprint("other-", index), 0, strings.Repeat("x", limitBytesByKind[kindTransfer]/32)
				other.ObsoleteStreams = nil
				requireSuccess(f.saveTransfer(t.Context(), other))
			}
			push.createdAt = 0 // The leader's copy can lack it.
			push = f.endStream(push, custody.StateDelivered, "", protocol.Receipt{Status: protocol.StatusIncomplete, Offset: push.Request.BodyBytes, StateID: 7})
			if (push.State == api.JobFailed) != hasEviction || (push.Request.VerifiedStateID == 0) != hasEviction {
				t.Errorf("the push is %+v with the verified state %d, expected a failure after an eviction, and otherwise a release", push.Outcome, push.Request.VerifiedStateID)
			}
		})
	}
}

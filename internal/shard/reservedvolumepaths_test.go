package shard

import (
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
)

// The only pass carries about 2.4 MB, so a firstUploadBytes and a secondUploadBytes do not both fit.
const firstUploadBytes, secondUploadBytes = 1_940_000, 1_090_000

type volumeLeader struct {
	*groundLeader
	q *queueLeader
}

func startVolumeLeader(t *testing.T) volumeLeader {
	g := startGroundLeader(t)
	start := g.config.Clock.Now().Add(10 * time.Minute)
	contactPlan, err := plan.New(1, start.Add(2*time.Hour), []fleet.Contact{{
		ID: "c-1", Station: "gs-1", Spacecraft: "sat-1", Start: start, End: start.Add(20 * time.Second),
		Rates: []fleet.RateSegment{{Start: start, UplinkBPS: 1e6, DownlinkBPS: 1e6}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	g.config.GetPlan = func() *plan.Plan { return contactPlan }
	g.request.Lifetime, g.request.ExpectedBytes = 30*time.Minute, secondUploadBytes
	g.replicas[1].queues[1].queue.GetCustomerUsage(2)
	return volumeLeader{g, g.replicas[1].queues[1]}
}

func buildFirstOpen() *custody.Open {
	return &custody.Open{Spec: custody.Spec{Customer: 2, Lifetime: 30 * time.Minute}, ExpectedBytes: firstUploadBytes, RegistryVersion: 1 << 20}
}

func (v volumeLeader) reserveFirstUpload() {
	v.q.proposeCommand(0, custody.Command{Open: buildFirstOpen()}, nil, func(result *custody.Result) {
		v.q.writers.reservations.reserveRemainder(result.Stream.ID.Number)
	})
	v.RunFor(time.Second)
}

func TestOpenLeavesTheVolumeOfAnUncommittedOpen(t *testing.T) {
	v := startVolumeLeader(t)
	free := v.q.writers.reservations.reserveForOpen(buildFirstOpen(), false)
	if _, err := v.openWithKey(""); err == nil {
		t.Error("the second upload was admitted, expected contact_volume")
	}
	free()
	v.requireOpen("")
}

func TestRetryLeavesTheReservedVolume(t *testing.T) {
	for _, hasFirstUpload := range []bool{false, true} {
		v := startVolumeLeader(t)
		handle := v.requireOpen("")
		v.writeUpTo(handle, secondUploadBytes)
		handle.CloseWrite(secondUploadBytes)
		v.RunFor(time.Second)
		if callLocalLeader(v.groundLeader, methodCommand, custody.Command{Stream: handle.info.ID, Forbid: true}); hasFirstUpload {
			v.reserveFirstUpload()
		}
		reply := callLocalLeader(v.groundLeader, methodChangeStream, changeRequest{Command: custody.Command{Stream: handle.info.ID, Retry: true}})
		if (reply.Refusal != nil) != hasFirstUpload {
			t.Errorf("the retry got the refusal %v with hasFirstUpload %t", reply.Refusal, hasFirstUpload)
		}
		if !hasFirstUpload && !v.q.admission.takesReservedVolume(&buildFirstOpen().Spec, firstUploadBytes) {
			t.Error("the volume of the admitted retry is not reserved")
		}
	}
}

func TestResumedUploadLeavesTheReservedVolume(t *testing.T) {
	for _, hasFirstUpload := range []bool{false, true} {
		v := startVolumeLeader(t)
		handle := v.requireOpen("")
		if v.RunFor(reservationTimeout); hasFirstUpload {
			v.reserveFirstUpload()
		}
		v.writeUpTo(handle, secondUploadBytes)
		if refusal := handle.status.Refusal; (refusal != nil && refusal.Reason == ReasonContactVolume) != hasFirstUpload {
			t.Errorf("the resumed upload has %+v with hasFirstUpload %t", handle.status, hasFirstUpload)
		}
	}
}

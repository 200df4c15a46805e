package job

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"sync"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

// These senders belong to the customer of testSender. Only restrictedSender has a grant.
var (
	restrictedSender   = Sender{Engineer: 3, Device: 3, DeviceAddress: netip.MustParseAddr("10.144.0.3")}
	secondDeviceSender = Sender{Engineer: 1, Device: 4, DeviceAddress: netip.MustParseAddr("10.144.0.4")}
)

// scriptedShards lets a test choose how a stream ends, and keeps the dependency of each stream.
type scriptedShards struct {
	Shards
	outcomes, replies, dependencies sync.Map
}

func (s *scriptedShards) OpenStream(ctx context.Context, request shard.OpenRequest) (shard.Attachment, error) {
	attachment, err := s.Shards.OpenStream(ctx, request)
	if err == nil {
		s.dependencies.Store(attachment.GetInfo().ID, request.After)
	}
	return attachment, err
}

func (s *scriptedShards) GetStream(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	if info, isScripted := s.outcomes.Load(id); isScripted {
		return info.(custody.StreamInfo), nil
	}
	return s.Shards.GetStream(ctx, id)
}

func (s *scriptedShards) WaitForOutcome(ctx context.Context, id fleet.StreamID) (custody.StreamInfo, error) {
	return s.GetStream(ctx, id)
}

func (s *scriptedShards) ReadReply(_ context.Context, id fleet.StreamID, offset uint64) ([]byte, error) {
	if reply, _ := s.replies.LoadOrStore(id, []byte{}); offset < uint64(len(reply.([]byte))) {
		return reply.([]byte)[offset:], nil
	}
	return nil, io.EOF
}

// payloadFixture is a gapFixture with three senders, in which the test is the payloads.
type payloadFixture struct {
	*gapFixture
	script *scriptedShards
}

func startPayloadFixture(t *testing.T) *payloadFixture {
	t.Parallel()
	records := shardtest.NewRecords()
	for index := range byte(2) {
		records.Payloads = append(records.Payloads, fleet.Payload{Name: "payload-" + string('a'+index), Spacecraft: 1, Customer: 1, Address: netip.AddrFrom4([4]byte{10, 128, 1, 10 + index})})
	}
	records.Engineers = append(records.Engineers, fleet.Engineer{ID: 3, Name: "pipeline", Customer: 1, Role: fleet.AccessEngineer, IsRestricted: true})
	records.Grants = []fleet.Grant{{ID: "1", Customer: 1, Engineer: 3, Targets: []string{"*"}, WritePaths: []string{"."}, AllowsExec: true}}
	for _, sender := range []Sender{restrictedSender, secondDeviceSender} {
		records.Devices = append(records.Devices, fleet.Device{ID: sender.Device, Name: sender.DeviceAddress.String(), Engineer: sender.Engineer, PublicKey: fleet.Key{byte(sender.Device)}, Address: sender.DeviceAddress})
	}
	f := &payloadFixture{gapFixture: startFixtureWithRecords(t, records)}
	f.script = &scriptedShards{Shards: f.Shards}
	f.Shards = f.script
	return f
}

// readRequest returns what the stream of a queued transfer has for the agent.
func (f *payloadFixture) readRequest(transfer *Transfer) protocol.Request {
	return requireResult(protocol.ReadMessage[protocol.Request](bytes.NewReader(f.readStream(transfer))))
}

// endStream gives the stream of a queued transfer an outcome, and returns the transfer after the leader's next step. A zero receipt is lost.
func (f *payloadFixture) endStream(transfer *Transfer, state custody.State, reason string, receipt protocol.Receipt) *Transfer {
	id := transfer.GetStreamID(transfer.Stream)
	info := requireResult(f.Shards.GetStream(f.t.Context(), id))
	if info.State, info.Reason = state, reason; state == custody.StateDelivered {
		info.DeliveredBytes = info.SavedBytes
	}
	if f.script.outcomes.Store(id, info); receipt.Status != 0 {
		f.script.replies.Store(id, protocol.EncodeMessage(receipt))
	}
	requireSuccess(f.settleAttempt(f.t.Context(), transfer))
	return requireResult(f.loadTransfer(f.t.Context(), transfer))
}

func (f *payloadFixture) deliverStream(transfer *Transfer, status protocol.Status) *Transfer {
	return f.endStream(transfer, custody.StateDelivered, "", protocol.Receipt{Status: status})
}

// createJob returns the stored first transfer.
func (f *payloadFixture) createJob(transfers ...*Transfer) *Transfer {
	transfers[0].TargetCount = len(transfers)
	requireSuccess(f.CreateJob(f.t.Context(), transfers))
	return requireResult(f.loadTransfer(f.t.Context(), transfers[0]))
}

// newSmallPush returns a push of a few bytes to the first payload.
func (f *payloadFixture) newSmallPush(jobID string) *Transfer {
	return f.newPush(jobID, []byte(jobID), f.payloads[0])[0]
}

func (f *payloadFixture) newRun(jobID, argument string, payload *fleet.Payload) *Transfer {
	return NewTransfer(jobID, payload, testSender, requireResult(protocol.BuildRunRequest(jobID, []string{"echo", argument}, 0)))
}

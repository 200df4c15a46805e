package server_test

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

func TestP3SpacecraftLimitsTheStreamsOfEachCustomersPayloads(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	for range admission.MaxPayloadStreamCount {
		require(f.Space[1].OpenStream(f.ctx, demoRequest))
	}
	_, err := f.Space[1].OpenStream(f.ctx, demoRequest)
	if refusal, ok := errors.AsType[*shard.RefusalError](err); !ok || refusal.Reason != shard.ReasonStreamLimit {
		t.Fatalf("the stream above the limit got %v, expected %s", err, shard.ReasonStreamLimit)
	}
	require(f.Space[1].OpenStream(f.ctx, otherRequest))
}

func TestBulkInboxStreamsLeaveRoomForOtherStreams(t *testing.T) {
	records := shardtest.NewRecords()
	records.Spacecraft[0].DownlinkLimitBytes = fleet.DefaultDownlinkLimitBytes
	f := startFixture(t, records)
	openInboxStream := func(priority fleet.Priority) error {
		request := demoRequest
		request.DeviceAddress = netip.AddrPortFrom(fleet.InboxAddress, fleet.InboxPort{Priority: priority}.Encode())
		_, err := f.Space[1].OpenStream(f.ctx, request)
		return err
	}
	openCount := 0
	for openCount <= admission.MaxStreamCount && openInboxStream(fleet.PriorityBulk) == nil {
		openCount++
	}
	if err := errors.Join(openInboxStream(fleet.PriorityNormal), openInboxStream(fleet.PriorityExpedited)); err != nil || openCount < 1600 {
		t.Errorf("after %d bulk streams, those of higher priorities got %v", openCount, err)
	}
	require(f.Space[1].OpenStream(f.ctx, demoRequest))
}

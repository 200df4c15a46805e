package server_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/plan"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/shardtest"
)

var (
	demoRequest  = shard.OpenRequest{DeviceAddress: netip.MustParseAddrPort("10.144.0.1:0"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:7")}
	otherRequest = shard.OpenRequest{DeviceAddress: netip.MustParseAddrPort("10.144.0.2:0"), PayloadAddress: netip.MustParseAddrPort("10.128.1.3:7")}
)

type fixture struct {
	*shardtest.Cluster
	t            *testing.T
	ctx          context.Context
	spaceNotices chan shard.Notice
}

func startFixture(t *testing.T, records fleet.Records) *fixture {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f := &fixture{Cluster: shardtest.Start(t, records), t: t, ctx: ctx, spaceNotices: make(chan shard.Notice, 4096)}
	f.Space[1].SetNoticeHandler(func(notice shard.Notice) { f.spaceNotices <- notice })
	return f
}

func require[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// writeAll writes data and a FIN under credit, and returns the status once they are saved or refused.
func (f *fixture) writeAll(attachment shard.Attachment, data []byte) shard.Status {
	for offset, length := uint64(0), uint64(len(data)); ; {
		status, changed := attachment.GetStatus()
		// A refusal may precede the commit of the last 2 KiB of credit.
		if status.IsFINSaved || status.Refusal != nil && status.Saved == status.Credit {
			return status
		}
		if end := min(status.Credit, length); end > offset {
			attachment.Write(offset, data[offset:end])
			if offset = end; end == length {
				attachment.CloseWrite(length)
			}
		} else if offset < length && status.Saved == offset {
			attachment.ReportBlockedByte(offset)
		}
		select {
		case <-changed:
		case <-f.ctx.Done():
			f.t.Fatalf("the upload stalled at %+v", status)
		}
	}
}

func (f *fixture) readAll(attachment shard.Attachment) []byte {
	var received []byte
	for {
		data, err := attachment.Read(f.ctx, uint64(len(received)), 1<<20)
		if errors.Is(err, io.EOF) {
			attachment.MarkDelivered(uint64(len(received)), true)
			return received
		}
		received = append(received, require(data, err)...)
	}
}

func (f *fixture) waitForNotice() shard.Notice {
	select {
	case notice := <-f.spaceNotices:
		return notice
	case <-f.ctx.Done():
		f.t.Fatal("no notice arrived")
		return shard.Notice{}
	}
}

func (f *fixture) waitForEvent(kind custody.EventKind) custody.Event {
	f.t.Helper()
	return f.waitForMatchingEvent(func(event custody.Event) bool { return event.Kind == kind })
}

func (f *fixture) waitForMatchingEvent(isMatch func(custody.Event) bool) custody.Event {
	f.t.Helper()
	for cursor := ""; f.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		events, next, _ := f.Ground.ListEvents(f.ctx, shard.EventFilter{Customer: 1, Cursor: cursor, Limit: 1})
		if cursor = next; len(events) == 1 && isMatch(events[0]) {
			return events[0]
		} else if len(events) == 0 {
			cursor = "" // A repeated refusal updates an earlier event.
		}
	}
	f.t.Fatal("no matching event arrived")
	return custody.Event{}
}

func TestStreamSavedInAGapIsEchoedAndFreed(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	data := make([]byte, 5<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	client := require(f.Ground.OpenStream(f.ctx, demoRequest))
	f.writeAll(client, data)
	f.SetContact(true)
	payload := require(f.Space[1].Attach(f.ctx, f.waitForNotice().Stream, 0))
	require(0, payload.SaveConnection(f.ctx, custody.Attach{Connection: []byte{1}, IsEstablished: true}))
	f.writeAll(payload, f.readAll(payload))
	if !bytes.Equal(f.readAll(client), data) {
		t.Fatal("the echo differs")
	}
	if event := f.waitForEvent(custody.EventDelivered); event.DeliveredBytes != uint64(len(data)) {
		t.Fatalf("the event is %+v", event)
	}
	for require(f.CountBodies(f.ctx)) > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestP3FullQueueRefusesExplicitlyAndSparesOthers(t *testing.T) {
	records := shardtest.NewRecords()
	records.Spacecraft[0].QueueLimitBytes = 3_200_000
	f := startFixture(t, records)
	bulk := demoRequest
	bulk.Priority = new(fleet.PriorityBulk)
	status := f.writeAll(require(f.Ground.OpenStream(f.ctx, bulk)), make([]byte, 4_000_000))
	if status.Refusal == nil || status.Refusal.Reason != shard.ReasonQueueFull || status.Saved != 2_325_000 {
		t.Fatalf("the overfull upload ended with %+v", status)
	}
	isFinalRefusal := func(event custody.Event) bool {
		return event.Kind == custody.EventRefused && event.SavedBytes == status.Saved
	}
	if event := f.waitForMatchingEvent(isFinalRefusal); event.RetryAt <= event.Time {
		t.Fatalf("the event is %+v", event)
	}
	if _, err := f.Ground.OpenStream(f.ctx, bulk); !errors.As(err, new(*shard.RefusalError)) {
		t.Fatalf("a new bulk stream got %v", err)
	}
	for _, request := range []shard.OpenRequest{demoRequest, otherRequest} {
		if status := f.writeAll(require(f.Ground.OpenStream(f.ctx, request)), make([]byte, 200)); !status.IsFINSaved {
			t.Fatalf("a command to %s ended with %+v", request.PayloadAddress, status)
		}
	}
	if status := f.writeAll(require(f.Ground.OpenStream(f.ctx, demoRequest)), make([]byte, 20_000)); status.Credit != 16384+128 {
		t.Fatalf("a normal stream ended with %+v, expected credit for 16 KiB and one unit of a scaled TCP window", status)
	}
}

func TestP3TrafficThatNoContactCanCarryIsRefused(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	f.Plan.Store(require(plan.New(1, f.Now().Add(time.Hour), nil)))
	request := demoRequest
	request.Lifetime = time.Minute
	var refusal *shard.RefusalError
	if _, err := f.Ground.OpenStream(f.ctx, request); !errors.As(err, &refusal) || refusal.Reason != shard.ReasonContactVolume {
		t.Fatalf("a deadline inside an empty plan gave %v", err)
	}
	request.Lifetime = 2 * time.Hour
	require(f.Ground.OpenStream(f.ctx, request)).Close()
}

func TestP5StreamsAndDatagramsAreReportedExpired(t *testing.T) {
	records := shardtest.NewRecords()
	records.Customers[0].PortRules = []fleet.PortRule{{Port: 7, Lifetime: 2 * time.Second}}
	f := startFixture(t, records)
	f.writeAll(require(f.Ground.OpenStream(f.ctx, demoRequest)), []byte("command"))
	f.Ground.SendDatagram(shard.Datagram{DeviceAddress: demoRequest.DeviceAddress, PayloadAddress: demoRequest.PayloadAddress, Packet: []byte{1}}, func(error) {})
	if event := f.waitForEvent(custody.EventExpired); event.SavedBytes != 7 || event.DeliveredBytes != 0 {
		t.Fatalf("the event is %+v", event)
	}
	f.waitForEvent(custody.EventDatagramExpired)
}

func TestP4DatagramsArriveOnceAndInOrder(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	for index := range 200 {
		f.SetContact(index%20 >= 10)
		datagram := shard.Datagram{DeviceAddress: demoRequest.DeviceAddress, PayloadAddress: demoRequest.PayloadAddress, Packet: []byte{byte(index)}}
		saved := make(chan error, 1)
		f.Ground.SendDatagram(datagram, func(err error) { saved <- err })
		require(0, <-saved)
	}
	for index := range 200 {
		if notice := f.waitForNotice(); notice.Packet[0] != byte(index) {
			t.Fatalf("datagram %d arrived in position %d", notice.Packet[0], index)
		}
	}
}

func TestOtherCustomersPayloadIsForbidden(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	request := shard.OpenRequest{DeviceAddress: demoRequest.DeviceAddress, PayloadAddress: otherRequest.PayloadAddress}
	if _, err := f.Ground.OpenStream(f.ctx, request); !errors.Is(err, shard.ErrForbidden) {
		t.Fatalf("the open gave %v", err)
	}
}

func TestRepeatedKeyOpensOneStream(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	request := demoRequest
	request.Key = "reboot-17"
	for range 2 {
		f.writeAll(require(f.Ground.OpenStream(f.ctx, request)), []byte("reboot"))
	}
	if streams := require(f.Ground.ListStreams(f.ctx, shard.StreamFilter{})); len(streams) != 1 || streams[0].SavedBytes != 6 {
		t.Fatalf("the streams are %+v", streams)
	}
}

func TestConnectionCommittedAfterItsEdgeEndedIsOfferedToTheOwner(t *testing.T) {
	f := startFixture(t, shardtest.NewRecords())
	notices := make(chan shard.Notice, 1)
	f.Ground.SetNoticeHandler(func(notice shard.Notice) { notices <- notice })
	require(f.Ground.ClaimDevice(f.ctx, shard.DeviceClaim{Device: 1}))
	request := demoRequest
	request.Key, request.Connection = "syn", []byte("record")
	ctx, cancel := context.WithCancel(f.ctx)
	cancel()
	// The loop is blocked, so that the cancellation precedes the commit.
	unblock := make(chan struct{})
	f.Ground.SendDatagram(shard.Datagram{}, func(error) { <-unblock })
	_, err := f.Ground.OpenStream(ctx, request)
	if close(unblock); !errors.Is(err, context.Canceled) {
		t.Fatalf("OpenStream returned %v, expected context.Canceled", err)
	}
	select {
	case notice := <-notices:
		if notice.Kind != shard.NoticeStream || notice.Device != 1 {
			t.Fatalf("the notice is %+v, expected NoticeStream for device 1", notice)
		}
	case <-f.ctx.Done():
		t.Fatal("the owner got no notice")
	}
}

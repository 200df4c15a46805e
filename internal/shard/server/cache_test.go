package server

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/replication"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/extentcache"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// Two spools read one stream at different offsets, while its extents are merged.
func TestCacheServesTwoReadersInRunsOfExtents(t *testing.T) {
	const writeCount = 3000
	scheduler, q, streams := startIndexFixture(t)
	number, source := streams[0].ID.Number, rand.NewChaCha8([32]byte{})
	var content []byte
	for range writeCount {
		data := make([]byte, 1+scheduler.Random.IntN(20))
		_, _ = source.Read(data)
		q.ProposeCommand(number, custody.Command{Operation: &custody.Append{Offset: uint64(len(content))}}, data, nil)
		content = append(content, data...)
	}
	var received [2][]byte
	for step := 0; len(received[0])+len(received[1]) < 2*len(content); step++ {
		if scheduler.RunFor(20 * time.Millisecond); step == writeCount/2 {
			t.Fatalf("%d reads returned %d and %d of %d bytes", step, len(received[0]), len(received[1]), len(content))
		}
		reader := &received[min(scheduler.Random.IntN(3), 1)]
		*reader = append(*reader, q.store.ReadStream(number, uint64(len(*reader)), 1+scheduler.Random.IntN(500))...)
	}
	scheduler.RunFor(3 * extentcache.SweepInterval)
	if streamCount, _ := q.store.CountCached(); !bytes.Equal(received[0], content) || !bytes.Equal(received[1], content) || streamCount > 0 {
		t.Errorf("a reader got other bytes than were written, or %d streams remain cached", streamCount)
	}
}

func TestP5BytesPastTheirDeadlineAreNotReadForTheLink(t *testing.T) {
	scheduler, q, streams := startIndexFixture(t)
	number := streams[0].ID.Number
	q.ProposeCommand(number, custody.Command{Operation: &custody.Append{}}, []byte("command"), nil)
	for range 2 {
		q.store.ReadStream(number, 0, 1)
		scheduler.RunFor(20 * time.Millisecond)
	}
	before := q.store.ReadStream(number, 0, 1)
	later := q.host.config.Clock.Now().Add(2 * time.Hour)
	q.host.config.Clock = fleet.ClockFunc(func() fleet.Time { return later })
	if after := q.store.ReadStream(number, 0, 1); before == nil || after != nil {
		t.Errorf("ReadStream returned %q before the deadline and %q after it, expected a byte and then nil", before, after)
	}
}

func TestLinkIsToldOfAFailedReadUntilItGetsBytes(t *testing.T) {
	payload := fleet.Payload{Spacecraft: 1, Customer: 1, Address: netip.MustParseAddr("10.128.1.1")}
	registry := fleet.NewRegistry(fleet.Records{Spacecraft: []fleet.Spacecraft{{ID: 1, Shard: 1}}, Groups: []fleet.Placement{{}, {Group: 1}}, Payloads: []fleet.Payload{payload}})
	l := startLocalLeader(0, vfs.NewMemory(), func(config *Config) { config.GetRegistry = func() *fleet.Registry { return registry } })
	q := l.replicas[1].queues[1]
	var number uint64
	open := &custody.Open{Spec: custody.Spec{Customer: 1, PayloadAddress: netip.AddrPortFrom(payload.Address, 7), Lifetime: time.Hour}}
	q.ProposeCommand(0, custody.Command{Operation: open}, nil, func(result *custody.Result) { number = result.Stream.ID.Number })
	l.RunFor(time.Second)
	q.ProposeCommand(number, custody.Command{Operation: &custody.Append{}}, []byte("request"), nil)
	l.RunFor(time.Second)
	for _, hasReadError := range []bool{true, false} {
		l.group.readErrors = map[uint64]error{}
		for index := range l.group.bodies {
			if hasReadError {
				l.group.readErrors[index] = replication.ErrBodyUnavailable
			}
		}
		for range 4 {
			q.store.ReadStream(number, 0, 1)
			l.RunFor(2 * leader.ReadRetryDelay)
		}
		if view, _ := q.store.GetStream(number); view.IsUnreadable != hasReadError {
			t.Errorf("IsUnreadable is %t, expected %t", view.IsUnreadable, hasReadError)
		}
	}
}

func TestReleasedBytesAreReadOnlyAsTheLinkTakesThem(t *testing.T) {
	const extentBytes, savedBytes = 256 << 10, extentcache.MaxPrefetchBytes + 4*extentcache.MaxReadAheadBytes
	scheduler, q, streams := startIndexFixture(t)
	number, content := streams[0].ID.Number, make([]byte, extentBytes)
	for offset := uint64(0); offset < savedBytes; offset += extentBytes {
		q.ProposeCommand(number, custody.Command{Operation: &custody.Append{Offset: offset}}, content, nil)
		scheduler.RunFor(10 * time.Millisecond)
	}
	for offset := uint64(0); offset < savedBytes; offset += extentBytes {
		q.store.PrefetchRange(number, offset, offset+extentBytes)
	}
	for offset := uint64(0); offset < savedBytes; offset += extentBytes {
		scheduler.RunFor(10 * time.Millisecond)
		_, byteCount := q.store.CountCached()
		if expected := min(extentcache.MaxPrefetchBytes, savedBytes-offset); byteCount != expected {
			t.Fatalf("the cache has %d bytes at offset %d, expected %d", byteCount, offset, expected)
		}
		if data := q.store.ReadStream(number, offset, extentBytes); len(data) != extentBytes {
			t.Fatalf("ReadStream returned %d bytes at offset %d, expected %d", len(data), offset, extentBytes)
		}
	}
}

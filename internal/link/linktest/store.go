// Package linktest provides a model of custody for tests of the link. It runs
// in virtual time, verifies every byte, and fails the test if the link breaks
// the contract of link.Store.
// A Store is used on one virtual loop.
package linktest

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// patternBytes is prime, so that misplaced bytes do not match. It is also the size of an extent.
const patternBytes = 65521

var pattern = func() []byte {
	data := make([]byte, patternBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}()

func readPattern(number, offset uint64, maxBytes int) []byte {
	data := pattern[(number%patternBytes*7919+offset)%patternBytes:]
	return data[:min(len(data), maxBytes)]
}

// NewKeys returns matching keys for the two ends of a link.
func NewKeys(t testing.TB) (ground, space session.Keys) {
	for index, keys := range []*session.Keys{&ground, &space} {
		keys.Private = fleet.Key{1: byte(index + 1)}
		private, err := ecdh.X25519().NewPrivateKey(keys.Private[:])
		if err != nil {
			t.Fatal(err)
		}
		keys.Public, keys.Entropy = fleet.Key(private.PublicKey().Bytes()), rand.NewChaCha8(keys.Private)
	}
	ground.PeerPublic, space.PeerPublic = space.Public, ground.Public
	return ground, space
}

// Stream is the committed state of one side of a stream.
type Stream struct {
	custody.LinkStream
	// PeerReport is the latest report of the other side.
	PeerReport custody.Report
	// Deadlines has the marks of the outbound bytes, and PeerDeadlines every mark that was saved.
	Deadlines, PeerDeadlines []custody.DeadlineMark

	loadedEnd uint64
}

// Store implements link.Store.
type Store struct {
	// HasEarlierRelease makes MayLogNewFormats false.
	HasEarlierRelease bool

	// DataKey is the argument of the last ShareDataKey.
	DataKey session.DataKey
	// Tallies has every tally that was saved.
	Tallies []passlog.Tally
	// DownlinkSource is the latest argument of SetDownlinkSource.
	DownlinkSource fleet.ContactID
	// CommitDelay must not be lowered while commits are pending. LoadDelay applies to each MiB that is read.
	CommitDelay, LoadDelay time.Duration
	// CongestionDelay is the result of GetCongestionDelay.
	CongestionDelay time.Duration
	// StorageClasses is indexed by stream number.
	StorageClasses map[uint64]admission.StorageClass
	// EndedStreams has the results of HasStreamEnded.
	EndedStreams map[uint64]bool
	// FullCustomer, if not 0, is the customer for which HasSpace is false, except with isSmall.
	FullCustomer fleet.CustomerID
	// UnheardBytes is the result of CountUnheardBytes.
	UnheardBytes uint64
	// HasFullBuffer is the result of IsBufferFull.
	HasFullBuffer bool
	Streams       map[uint64]*Stream
	// Peer is the argument of the last StartSession.
	Peer custody.PeerBoot
	// ReceivedBytes counts the committed bytes of all streams.
	ReceivedBytes uint64
	// ReceivedDatagrams holds the IDs of the delivered datagrams.
	ReceivedDatagrams map[uint64]bool

	t               testing.TB
	scheduler       *loop.Scheduler
	lastBoot        custody.KnownBoot
	oneWayProgress  []custody.StreamPosition
	spools          []custody.Spool
	numbers         []uint64
	datagrams       [][]byte
	datagramCount   uint64
	pendingBytes    int
	restartCount    int
	isGrowthIgnored bool
	onStream        func(uint64)
	onDatagrams     func()
}

// NewStore returns an empty store.
func NewStore(t testing.TB, scheduler *loop.Scheduler) *Store {
	store := &Store{CommitDelay: 5 * time.Millisecond, Streams: map[uint64]*Stream{}, ReceivedDatagrams: map[uint64]bool{}, t: t, scheduler: scheduler}
	store.Restart()
	return store
}

// Restart discards the subscription and all uncommitted writes.
func (s *Store) Restart() {
	s.restartCount++
	s.pendingBytes, s.onStream, s.onDatagrams = 0, func(uint64) {}, func() {}
}

func (s *Store) scheduleChange(delay time.Duration, apply func()) {
	restartCount := s.restartCount
	s.scheduler.Schedule(delay, func() {
		if restartCount == s.restartCount {
			apply()
		}
	})
}

func (s *Store) addStream(number uint64, spec *custody.Spec) *Stream {
	s.numbers = append(s.numbers, number)
	s.Streams[number] = &Stream{LinkStream: custody.LinkStream{
		Customer: spec.Customer, Priority: spec.Priority, Sequence: uint64(len(s.numbers)), IsReceiving: true,
		StageableUntil: spec.ConnectDeadline, Report: custody.Report{Number: number},
	}}
	return s.Streams[number]
}

// OpenStream adds a stream with byteCount saved bytes.
func (s *Store) OpenStream(number uint64, customer fleet.CustomerID, priority fleet.Priority, byteCount uint64) {
	spec := &custody.Spec{
		DeviceAddress: netip.MustParseAddrPort("10.144.0.2:40000"), PayloadAddress: netip.MustParseAddrPort("10.128.1.2:80"),
		Customer: customer, Priority: priority, Lifetime: fleet.DefaultStreamLifetime, ConnectDeadline: fleet.Time(1_900_000_000 * time.Second),
	}
	s.addStream(number, spec).Report.Spec = spec
	s.AppendBytes(number, byteCount)
}

// AppendBytes saves byteCount more bytes for the peer.
func (s *Store) AppendBytes(number, byteCount uint64) {
	stream := s.Streams[number]
	hasBacklog := stream.SendStart < stream.SendEnd
	stream.SendEnd += byteCount
	if stream.Report.Saved = stream.SendEnd; !hasBacklog || !s.isGrowthIgnored {
		s.onStream(number)
	}
}

// UpdateStream changes a stream and notifies the link.
func (s *Store) UpdateStream(number uint64, update func(*Stream)) {
	update(s.Streams[number])
	s.onStream(number)
}

// QueueDatagram adds a datagram of byteCount bytes, at least 8, with a unique ID.
func (s *Store) QueueDatagram(byteCount int) {
	packet := make([]byte, byteCount)
	s.datagramCount++
	binary.BigEndian.PutUint64(packet, s.datagramCount)
	s.datagrams = append(s.datagrams, packet)
	s.onDatagrams()
}

// IsDrained reports whether the peer has reported every byte durable, and no datagram waits.
func (s *Store) IsDrained() bool {
	return len(s.datagrams) == 0 && !slices.ContainsFunc(s.numbers, func(number uint64) bool {
		stream := s.Streams[number]
		return stream.SendStart < stream.SendEnd || stream.Report.Spec != nil
	})
}

// IgnoreBacklogGrowth implements link.Store.
func (s *Store) IgnoreBacklogGrowth(isIgnored bool) { s.isGrowthIgnored = isIgnored }

// Subscribe implements link.Store.
func (s *Store) Subscribe(onStream func(uint64), onDatagrams func()) {
	s.onStream, s.onDatagrams = onStream, onDatagrams
}

// StartSession implements link.Store.
func (s *Store) StartSession(peer custody.PeerBoot) { s.Peer = peer }

// MayLogNewFormats implements link.Store.
func (s *Store) MayLogNewFormats() bool { return !s.HasEarlierRelease }

// SaveBoot implements link.Store.
func (s *Store) SaveBoot(boot custody.KnownBoot) {
	s.scheduleChange(s.CommitDelay, func() { s.lastBoot = boot })
}

// SaveOneWayProgress implements link.Store.
func (s *Store) SaveOneWayProgress(positions []custody.StreamPosition) {
	s.scheduleChange(s.CommitDelay, func() { s.oneWayProgress = positions })
}

// GetOneWayProgress implements link.Store.
func (s *Store) GetOneWayProgress() []custody.StreamPosition { return s.oneWayProgress }

// SaveSpools implements link.Store.
func (s *Store) SaveSpools(spools []custody.Spool) {
	s.scheduleChange(s.CommitDelay, func() { s.spools = spools })
}

// GetSpools implements link.Store.
func (s *Store) GetSpools() []custody.Spool { return s.spools }

// HasStreamEnded implements link.Store.
func (s *Store) HasStreamEnded(number uint64) bool { return s.EndedStreams[number] }

// CountUnheardBytes implements link.Store.
func (s *Store) CountUnheardBytes() uint64 { return s.UnheardBytes }

// GetLastBoot implements link.Store.
func (s *Store) GetLastBoot() custody.KnownBoot { return s.lastBoot }

// StageStream implements link.Store.
func (s *Store) StageStream(number, limit uint64, end fleet.Time) {
	if until := s.Streams[number].StageableUntil; until <= end {
		s.t.Errorf("stream %d was staged until %s, expected before %s", number, end, until)
	}
	s.ReleaseStream(number, limit)
}

// ListStreams returns the numbers of all streams, oldest first.
func (s *Store) ListStreams() []uint64 { return s.numbers }

// OpenCursor implements link.Store.
func (s *Store) OpenCursor() func(limit int) ([]uint64, bool) {
	remaining := slices.Clone(s.numbers)
	return func(limit int) (numbers []uint64, isLast bool) {
		count := min(limit, len(remaining))
		numbers, remaining = remaining[:count], remaining[count:]
		return numbers, len(remaining) == 0
	}
}

// GetStream implements link.Store.
func (s *Store) GetStream(number uint64) (custody.LinkStream, bool) {
	if stream := s.Streams[number]; stream != nil {
		view := stream.LinkStream
		view.HasFixedPosition = view.HasFixedPosition || view.IsReleased
		return view, true
	}
	return custody.LinkStream{}, false
}

// ReleaseStream implements link.Store.
func (s *Store) ReleaseStream(number, limit uint64) {
	s.scheduleChange(s.CommitDelay, func() {
		s.UpdateStream(number, func(stream *Stream) {
			stream.IsReleased, stream.SendLimit = true, max(stream.SendLimit, min(limit, stream.SendEnd))
		})
	})
}

// ReadStream implements link.Store.
func (s *Store) ReadStream(number, offset uint64, maxBytes int) []byte {
	stream := s.Streams[number]
	if maxBytes < 1 || offset < stream.SendStart || offset+uint64(maxBytes) > stream.SendLimit && s.Peer.ID != 0 {
		s.t.Fatalf("stream %d: read of %d bytes at offset %d, expected a range within %d to %d", number, maxBytes, offset, stream.SendStart, stream.SendLimit)
	}
	if stream.IsUnreadable {
		s.scheduleChange(100*time.Millisecond, func() { s.UpdateStream(number, func(*Stream) {}) })
		return nil
	}
	if s.LoadDelay == 0 || offset < stream.loadedEnd {
		return readPattern(number, offset, maxBytes)
	}
	s.scheduleChange(s.LoadDelay, func() {
		s.UpdateStream(number, func(stream *Stream) { stream.loadedEnd = max(stream.loadedEnd, offset+1<<20) })
	})
	return nil
}

// SaveReports implements link.Store.
func (s *Store) SaveReports(reports []custody.Report) {
	s.scheduleChange(s.CommitDelay, func() {
		for _, report := range reports {
			stream := s.Streams[report.Number]
			if report.Spec != nil && (stream == nil || stream.Report.IsUnknown) {
				stream = s.addStream(report.Number, report.Spec)
			}
			if stream == nil {
				s.t.Errorf("stream %d: the first report has no Spec", report.Number)
			} else if report.IsPartial {
				s.applyPartialReport(stream, report)
			} else if !report.IsUnknown {
				s.applyReport(stream, report)
			}
		}
	})
}

func (s *Store) applyPartialReport(stream *Stream, report custody.Report) {
	stream.PeerReport.Saved, stream.PeerReport.End = max(stream.PeerReport.Saved, report.Saved), cmp.Or(stream.PeerReport.End, report.End)
	stream.IsReleased = stream.IsReleased || report.Spec != nil
	s.onStream(report.Number)
}

func (s *Store) applyReport(stream *Stream, report custody.Report) {
	if report.Saved < stream.PeerReport.Saved || report.Durable < stream.SendStart || report.Durable > stream.SendLimit {
		s.t.Fatalf("report %+v is older than %+v, or exceeds SendLimit %d", report, stream.PeerReport, stream.SendLimit)
	}
	stream.PeerReport, stream.SendStart, stream.IsPaused = report, report.Durable, report.IsPaused
	stream.IsReleased, stream.Report.Spec = true, nil
	s.onStream(report.Number)
}

// ListDeadlines implements link.Store.
func (s *Store) ListDeadlines(number, start, end uint64) (marks []custody.DeadlineMark) {
	for _, mark := range s.Streams[number].Deadlines {
		if mark.End > start && (len(marks) == 0 || marks[len(marks)-1].End < end) {
			marks = append(marks, mark)
		}
	}
	return marks
}

// SaveDeadlines implements link.Store.
func (s *Store) SaveDeadlines(number uint64, marks []custody.DeadlineMark) {
	s.scheduleChange(s.CommitDelay, func() {
		if stream := s.Streams[number]; stream != nil {
			stream.PeerDeadlines = append(stream.PeerDeadlines, marks...)
		}
	})
}

// SaveData implements link.Store.
func (s *Store) SaveData(number, offset uint64, data []byte) {
	for index := 0; index < len(data); {
		expected := readPattern(number, offset+uint64(index), len(data)-index)
		if !bytes.HasPrefix(data[index:], expected) {
			s.t.Fatalf("stream %d: incorrect content in the %d bytes at offset %d", number, len(data), offset)
		}
		index += len(expected)
	}
	byteCount := len(data)
	s.pendingBytes += byteCount
	s.scheduleChange(s.CommitDelay, func() {
		if stream := s.Streams[number]; stream == nil || offset > stream.Report.Durable || byteCount > 1<<20 {
			s.t.Fatalf("stream %d: save of %d bytes at offset %d is too large or not contiguous with %+v", number, byteCount, offset, stream)
		}
		s.pendingBytes -= byteCount
		s.UpdateStream(number, func(stream *Stream) {
			if end := offset + uint64(byteCount); end > stream.Report.Durable {
				s.ReceivedBytes += end - stream.Report.Durable
				stream.Report.Durable, stream.Report.Delivered = end, end
			}
		})
	})
}

// CountPendingBytes implements link.Store.
func (s *Store) CountPendingBytes() int { return s.pendingBytes }

// ListDatagrams implements link.Store. All datagrams have customer 1 and normal priority.
func (s *Store) ListDatagrams() []custody.DatagramBacklog {
	if len(s.datagrams) == 0 {
		return nil
	}
	backlog := custody.DatagramBacklog{Customer: 1}
	for _, packet := range s.datagrams {
		backlog.Bytes += uint64(len(packet))
	}
	return []custody.DatagramBacklog{backlog}
}

// TakeDatagrams implements link.Store.
func (s *Store) TakeDatagrams(_ fleet.CustomerID, _ fleet.Priority, maxBytes int, done func([]custody.TakenDatagram)) {
	var packets []custody.TakenDatagram
	for len(s.datagrams) > 0 && (len(packets) == 0 || len(s.datagrams[0]) <= maxBytes) {
		maxBytes -= len(s.datagrams[0])
		packets, s.datagrams = append(packets, custody.TakenDatagram{Customer: 1, Packet: s.datagrams[0]}), s.datagrams[1:]
	}
	s.scheduleChange(s.CommitDelay, func() { done(packets) })
}

// ReturnDatagrams implements link.Store.
func (s *Store) ReturnDatagrams(datagrams []custody.TakenDatagram) {
	for _, datagram := range datagrams {
		s.datagrams = append(s.datagrams, datagram.Packet)
		s.scheduleChange(s.CommitDelay, s.onDatagrams)
	}
}

// DeliverDatagram implements link.Store.
func (s *Store) DeliverDatagram(customer fleet.CustomerID, _ fleet.Time, packet []byte) {
	id := binary.BigEndian.Uint64(packet)
	if customer != 1 {
		s.t.Fatalf("datagram %d has customer %d, expected 1", id, customer)
	}
	if s.ReceivedDatagrams[id] {
		s.t.Fatalf("datagram %d was delivered twice", id)
	}
	s.ReceivedDatagrams[id] = true
}

// GetCongestionDelay implements link.Store.
func (s *Store) GetCongestionDelay() time.Duration { return s.CongestionDelay }

// HasSpace implements link.Store.
func (s *Store) HasSpace(customer fleet.CustomerID, _ uint64, isSmall bool) bool {
	return isSmall || s.FullCustomer == 0 || customer != s.FullCustomer
}

// GetStorageClass implements link.Store.
func (s *Store) GetStorageClass(_ fleet.CustomerID, number uint64, _ bool) admission.StorageClass {
	return s.StorageClasses[number]
}

// IsBufferFull implements link.Store.
func (s *Store) IsBufferFull() bool { return s.HasFullBuffer }

// SetDownlinkSource implements link.Store.
func (s *Store) SetDownlinkSource(contact fleet.ContactID) { s.DownlinkSource = contact }

// SetCarrier implements link.Store.
func (s *Store) SetCarrier(number uint64, carrier passlog.Carrier) {
	s.scheduleChange(s.CommitDelay, func() { s.Streams[number].Carrier = carrier })
}

// SaveTallies implements link.Store.
func (s *Store) SaveTallies(tallies []passlog.Tally) { s.Tallies = append(s.Tallies, tallies...) }

// ShareDataKey implements link.Store.
func (s *Store) ShareDataKey(key session.DataKey) { s.DataKey = key }

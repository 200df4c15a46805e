package server

import (
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/admission"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/link"
	"github.com/kovarra-orbital/passvpn/internal/link/session"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/datagramstore"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/extentcache"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/passobserver"
	"github.com/kovarra-orbital/passvpn/internal/shard/leader/receive"
)

const (
	maxUnknownCount      = admission.MaxStreamCount
	maxPendingTallyCount = 1024
)

// linkStore is a queue as its link uses it.
type linkStore struct {
	*queueContext
	// Context is that of queueContext and of each part, whose copies would be ambiguous.
	*leader.Context
	*leader.ChangeNotifier
	*extentcache.Cache
	*datagramstore.Store
	*receive.Receiver
	*receive.Backpressure

	peer           custody.PeerBoot
	dataKey        session.DataKey
	downlinkSource fleet.ContactID
	// unknown has the latest streams that only the peer knows. They stay until
	// they are displaced, because the report may have to wait for the next pass.
	unknown         leader.RecentSet
	requestedLimits map[uint64]uint64
	// tallies wait for the next SaveReports.
	tallies []passlog.Tally
}

var (
	_ link.Store     = (*linkStore)(nil)
	_ link.DiskStore = (*linkStore)(nil)
)

func newLinkStore(context *queueContext, receiver *receive.Receiver) *linkStore {
	return &linkStore{
		queueContext: context, Context: context.Context, ChangeNotifier: context.Changes, Receiver: receiver, Backpressure: receiver.Pressure,
		Cache: extentcache.New(context.Context, context.side.MayTransmit),
		Store: datagramstore.New(context.Context, context.shard.datagramRemovals, context.side.AuthorizeDatagram),
		peer:  context.Queue.GetLastBoot().GetPeer(), unknown: leader.RecentSet{Capacity: maxUnknownCount}, requestedLimits: map[uint64]uint64{},
	}
}

func (s *linkStore) reportUnknown(number uint64) {
	if evicted := s.unknown.AddNumber(number); evicted != 0 {
		s.Changes.NotifyLink(evicted)
	}
	s.Changes.NotifyLink(number)
}

func (s *linkStore) StartSession(peer custody.PeerBoot) {
	s.FlushBuffers()         // The reports of a new boot must be compared with all bytes of the previous one.
	clear(s.requestedLimits) // A release that is still being committed may predate this boot.
	s.host.Receipts.SetGroundEpoch(peer.GroundEpoch)
	s.peer, s.unknown = s.side.identifyBoot(peer), leader.RecentSet{Capacity: maxUnknownCount}
}

func (s *linkStore) MayLogNewFormats() bool { return s.host.mayLogNewFormats() }

func (s *linkStore) SaveBoot(boot custody.KnownBoot) {
	if !s.host.mayLogNewFormats() {
		boot.Interrupted = nil
	}
	s.ProposeCommand(0, custody.Command{Operation: &custody.SaveBoot{Boot: boot}}, nil, nil)
}

func (s *linkStore) GetLastBoot() custody.KnownBoot { return s.Queue.GetLastBoot() }

func (s *linkStore) SaveOneWayProgress(positions []custody.StreamPosition) {
	command := &custody.SaveOneWayProgress{Positions: append([]custody.StreamPosition{}, positions...)} // A nil slice would be decoded as no command.
	if s.host.mayLogNewFormats() {
		command.Until = s.GetTime()
	} else {
		for index := range command.Positions {
			command.Positions[index].Presumed = custody.PresumedRange{}
		}
	}
	s.ProposeCommand(0, custody.Command{Operation: command}, nil, nil)
}

func (s *linkStore) GetOneWayProgress() []custody.StreamPosition { return s.Queue.GetOneWayProgress() }

func (s *linkStore) SaveSpools(spools []custody.Spool) {
	if s.host.mayLogNewFormats() {
		s.ProposeCommand(0, custody.Command{Operation: &custody.SaveSpools{Spools: spools}}, nil, nil)
	}
}

func (s *linkStore) GetSpools() []custody.Spool { return s.Queue.GetSpools() }

func (s *linkStore) CountUnheardBytes() uint64 { return s.Queue.CountUnheardBytes() }

func (s *linkStore) OpenCursor() link.StreamCursor {
	readStreams := s.Queue.OpenCursor()
	return func(limit int) (numbers []uint64, isLast bool) {
		streams, isLast := readStreams(limit)
		for _, stream := range streams {
			if stream.NeedsLink() {
				numbers = append(numbers, stream.ID.Number)
			}
		}
		return numbers, isLast
	}
}

func (s *linkStore) GetStream(number uint64) (custody.LinkStream, bool) {
	if stream := s.Queue.GetStream(number); stream != nil && stream.NeedsLink() {
		view := s.shard.machine.BuildLinkStream(stream, s.peer)
		view.Report = s.side.completeReport(stream, view.Report)
		view.Report.IsPaused = view.IsReceiving && s.IsPaused(stream)
		if view.IsUnreadable = s.IsUnreadable(number); s.maySendPastCut(stream) {
			view.SendStart, view.SendEnd = max(stream.Out.Durable, stream.Out.ExpiredEnd), stream.Out.Saved
		}
		return view, true
	}
	report := s.side.buildUnknownReport(number)
	return custody.LinkStream{IsReleased: true, Report: report}, s.unknown.ContainsNumber(number)
}

// maySendPastCut reports whether the bytes after a conditional cut are transmitted. The peer obeys the cut if it lacks the earlier ones.
func (s *linkStore) maySendPastCut(stream *custody.Stream) bool {
	return stream.Out.ExpiredEnd != 0 && s.host.mayLogNewFormats()
}

func (s *linkStore) ReleaseStream(number, limit uint64) { s.StageStream(number, limit, 0) }

func (s *linkStore) StageStream(number, limit uint64, end fleet.Time) {
	stream := s.Queue.GetStream(number)
	if stream == nil {
		return
	}
	limit = min(limit, stream.Out.Saved)
	if requested, isPending := s.requestedLimits[number]; isPending && requested >= limit {
		return
	}
	s.side.observeRelease(limit - min(limit, max(stream.Out.SendLimit, s.requestedLimits[number])))
	s.requestedLimits[number] = limit
	s.PrefetchRange(number, stream.Out.SendLimit, limit)
	s.ProposeCommand(number, custody.Command{Operation: &custody.Release{Limit: limit, BootID: s.peer.ID, Process: s.peer.Process, GroundEpoch: s.peer.GroundEpoch, StagedUntil: end}}, nil, func(*custody.Result) {
		if s.requestedLimits[number] == limit {
			delete(s.requestedLimits, number)
		}
		if stream := s.Queue.GetStream(number); stream != nil && stream.Out.SendLimit < limit && s.maySendPastCut(stream) {
			s.ProposeCommand(number, custody.Command{Operation: &custody.ExtendRelease{Limit: limit}}, nil, nil)
		}
	})
}

func (s *linkStore) SaveTallies(tallies []passlog.Tally) {
	for _, tally := range tallies {
		tally.Unobserved = passobserver.FindUnobservedContact(s.Context, tally)
		if len(s.tallies) < maxPendingTallyCount && !slices.Contains(s.tallies, tally) {
			s.tallies = append(s.tallies, tally)
		}
	}
}

func (s *linkStore) SetDownlinkSource(contact fleet.ContactID) {
	if contact != s.downlinkSource {
		s.downlinkSource = contact
		s.ProposeCommand(0, custody.Command{Operation: &custody.SetDownlinkSource{Contact: contact}}, nil, nil)
	}
}

func (s *linkStore) SetCarrier(number uint64, carrier passlog.Carrier) {
	s.ProposeCommand(number, custody.Command{Operation: &custody.SetCarrier{Carrier: carrier}}, nil, nil)
}

func (s *linkStore) HasStreamEnded(number uint64) bool {
	return s.shard.machine.HasStreamEnded(s.BuildID(number))
}

func (s *linkStore) SaveReports(reports []custody.Report) {
	command := &custody.SaveReports{Peer: s.peer, Reports: make([]custody.PeerReport, len(reports)), Tallies: s.tallies}
	isWhole := func(report custody.Report) bool { return !report.IsPartial }
	s.tallies, command.IsPartial = nil, len(s.tallies) == 0 && len(reports) > 0 && !slices.ContainsFunc(reports, isWhole) && s.host.mayLogNewFormats()
	for index, report := range reports {
		command.Reports[index] = s.side.authorizeReport(report)
		s.ObserveReport(&command.Reports[index])
	}
	s.ProposeCommand(0, custody.Command{Operation: command}, nil, nil)
}

func (s *linkStore) ListDeadlines(number, start, end uint64) []custody.DeadlineMark {
	if stream := s.Queue.GetStream(number); stream != nil {
		return stream.ListOutboundDeadlines(start, end)
	}
	return nil
}

func (s *linkStore) SaveDeadlines(number uint64, marks []custody.DeadlineMark) {
	stream := s.Queue.GetStream(number)
	isMissing := func(mark custody.DeadlineMark) bool {
		return stream.In.LacksPeerDeadline(mark)
	}
	if stream == nil || stream.In.IsReceiving() && stream.Device != fleet.InboxDevice && slices.ContainsFunc(marks, isMissing) {
		s.ProposeCommand(number, custody.Command{Operation: &custody.SaveDeadlines{Marks: marks}}, nil, nil)
	}
}

func (s *linkStore) GetCongestionDelay() time.Duration {
	if !s.host.IsCongested() {
		return 0
	}
	return s.host.flusher.GetCommitDelay()
}

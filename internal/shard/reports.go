package shard

import (
	"cmp"
	"context"
	"net/netip"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/passlog"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// Reporter answers the monitoring queries of the HTTP API. It is safe for
// concurrent use. Each call returns what it got together with the error.
type Reporter interface {
	// ListPasses returns the records of the contacts that overlap the filter's period, by spacecraft.
	ListPasses(ctx context.Context, filter ReportFilter) ([]passlog.PassRecord, error)
	// ListUsage returns the records of the days that start in the filter's period.
	ListUsage(ctx context.Context, filter ReportFilter) ([]SpacecraftUsage, error)
	// ListLatestEvents returns up to filter.Limit events, newest first.
	ListLatestEvents(ctx context.Context, filter ReportFilter) ([]custody.Event, error)
	// ListBacklog returns the streams whose saved bytes wait for the uplink.
	ListBacklog(ctx context.Context) ([]BacklogStream, error)
	// IsLinkConfirmed is Routes.IsLinkConfirmed on the leader of the spacecraft's shard.
	IsLinkConfirmed(ctx context.Context, spacecraft fleet.SpacecraftID) (bool, error)
	// ListSpools is Routes.ListSpools for a whole queue, on that leader.
	ListSpools(ctx context.Context, spacecraft fleet.SpacecraftID) ([]custody.SpoolInfo, error)
}

// ReportFilter selects records from From, inclusive, to To. Customer 0 and Spacecraft 0 match all.
type ReportFilter struct {
	Customer   fleet.CustomerID
	Spacecraft fleet.SpacecraftID
	From, To   fleet.Time
	Limit      int
	// Engineer and Payload, unless zero, select events.
	Engineer fleet.EngineerID
	Payload  netip.Addr
}

// SpacecraftUsage is a usage record with its spacecraft.
type SpacecraftUsage struct {
	Spacecraft fleet.SpacecraftID
	passlog.UsageRecord
}

// BacklogStream is a stream with the first and the last of its bytes that wait for the uplink.
type BacklogStream struct {
	Info        custody.StreamInfo
	First, Last BacklogByte
	// Runs divide the bytes from First by deadline. The run of Last is omitted.
	Runs []DeadlineRun `cbor:",omitempty"`
	// Dependency is the number of the stream that must be delivered first, or 0.
	Dependency uint64 `cbor:",omitempty"`
}

// DeadlineRun is a series of bytes with one deadline. It is encoded as an array of differences, because each extent can have its own.
type DeadlineRun struct {
	_     struct{} `cbor:",toarray"`
	Bytes uint64
	// DeadlineIncrease is the deadline of the next run minus that of this one.
	DeadlineIncrease fleet.Time
}

// ListBytes returns First and the last byte of each deadline. If those are on time, so are all others.
func (s *BacklogStream) ListBytes() []BacklogByte {
	waiting, runStart := []BacklogByte{s.First, s.Last}, s.First
	for _, run := range s.Runs {
		waiting = append(waiting, BacklogByte{runStart.Position + run.Bytes - 1, runStart.Deadline})
		runStart = BacklogByte{runStart.Position + run.Bytes, runStart.Deadline + run.DeadlineIncrease}
	}
	return waiting
}

// BacklogByte is on time if the uplink carries Position bytes before Deadline.
type BacklogByte struct {
	Position uint64
	Deadline fleet.Time
}

func (f ReportFilter) KeepLatest(events []custody.Event) []custody.Event {
	slices.SortFunc(events, func(a, b custody.Event) int {
		return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Sequence, a.Sequence))
	})
	return events[:min(len(events), max(f.Limit, 0))]
}

package control

import (
	"maps"
	"slices"

	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// maxMarkedRunCount bounds the starts of a sole voter that a station can miss and still prove a rollback.
const maxMarkedRunCount = 256

// TrafficMark names a point in the log of a sole voter. The zero value is no mark.
type TrafficMark struct {
	// Run is random for each process. It distinguishes two starts from one copy of a disk, whatever their clocks say.
	Run  uint64
	Time fleet.Time
}

// LogPosition identifies an entry of a shard's log.
type LogPosition struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// SoleCommits has, by shard, the last entry that is known to have been committed by a sole voter. For any other shard that has had a leader, it has the first.
type SoleCommits map[fleet.GroupID]LogPosition

// markHistory decides whether a log has a mark. Its slices and its map are immutable.
type markHistory struct {
	// Runs has the last mark of each process, oldest first.
	Runs []TrafficMark `cbor:",omitempty"`
	// Horizon is the time up to which a missing mark proves nothing, because of a restore, an override or maxMarkedRunCount.
	Horizon fleet.Time `cbor:",omitempty"`
	// LaterStations have proved a rollback since the last override.
	LaterStations []string    `cbor:",omitempty"`
	SoleCommits   SoleCommits `cbor:",omitempty"`
}

// GetSoleCommits returns the merged Command.SoleCommits. The result is read-only.
func (s *State) GetSoleCommits() SoleCommits { return s.marks.SoleCommits }

func (s *State) recordSoleCommits(commits SoleCommits) {
	if len(commits) > 0 {
		merged := SoleCommits{}
		maps.Copy(merged, s.marks.SoleCommits)
		maps.Copy(merged, commits)
		s.marks.SoleCommits = merged
	}
}

// GetLatestMarkTime returns the time that the next mark must exceed.
func (s *State) GetLatestMarkTime() fleet.Time { return max(s.trafficMark, s.marks.Horizon) }

// IsMarkLost reports whether mark was committed in a log that this one has replaced without a restore or an override.
func (s *State) IsMarkLost(mark TrafficMark) bool {
	return mark.Time > s.marks.Horizon && !slices.ContainsFunc(s.marks.Runs, func(last TrafficMark) bool { return last.Run == mark.Run && last.Time >= mark.Time })
}

// ListLaterStations returns the Command.LaterStations since the last override. The result is read-only.
func (s *State) ListLaterStations() []string { return s.marks.LaterStations }

func (s *State) recordMark(mark TrafficMark) {
	if mark.Time <= s.trafficMark {
		return
	}
	runs := append(slices.DeleteFunc(slices.Clone(s.marks.Runs), func(last TrafficMark) bool { return last.Run == mark.Run }), mark)
	if len(runs) > maxMarkedRunCount {
		s.marks.Horizon, runs = max(s.marks.Horizon, runs[0].Time), runs[1:]
	}
	s.trafficMark, s.marks.Runs = mark.Time, runs
}

func (s *State) recordLaterStations(stations []string) {
	s.marks.LaterStations = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.marks.LaterStations, stations))))
}

// acceptLostMarks follows a seed or an override at now, after which no pending traffic of an earlier log is transmitted.
func (s *State) acceptLostMarks(now fleet.Time) {
	s.marks.Horizon, s.marks.LaterStations = max(s.marks.Horizon, now), nil
}

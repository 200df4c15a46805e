package controlplane

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A view's revision reveals only a rollback that loses a registry or plan change, and only until the next such change. So a sole voter
// also commits a traffic mark after its other commits, and the stations store it. A disk that lacks a station's mark is old.
// The control group does the same for the sole voter of a shard.

const trafficMarkInterval = 250 * time.Millisecond

// startTrafficMarks commits, in each interval, the changes of listSoleCommits. While this gateway is the
// control group's sole voter, it adds a mark to those, and also commits one after a change of the revision.
func (s *Service) startTrafficMarks(listSoleCommits func() control.SoleCommits) {
	var markedRevision uint64
	var isSubmitting bool
	run, recorded := rand.Uint64(), control.SoleCommits{}
	loop.StartTicker(s.config.Loop, trafficMarkInterval, func() {
		isSoleVoter := s.config.IsSoleVoter()
		if !isSoleVoter { // The stations would take this mark for that of a later sole voter.
			markedRevision, s.distributor.trafficMark = 0, control.TrafficMark{}
		}
		if isSubmitting || !s.IsCurrent() {
			return
		}
		command, revision := control.Command{SoleCommits: listSoleCommits()}, s.GetView().GetRevision()
		maps.DeleteFunc(command.SoleCommits, func(id fleet.GroupID, commit control.LogPosition) bool { return recorded[id] == commit })
		if len(command.SoleCommits) == 0 && (!isSoleVoter || revision == markedRevision) {
			return
		}
		if isSoleVoter {
			// A time, unlike a count, exceeds the marks from before a restore or an override.
			command.TrafficMark, command.TrafficRun = max(s.config.Clock.Now(), s.machine.state.GetLatestMarkTime()+1), run
		}
		isSubmitting = true
		s.SubmitCommand(command, func(_ control.Result, err error) {
			if isSubmitting = false; err != nil {
				return
			}
			if maps.Copy(recorded, command.SoleCommits); isSoleVoter {
				markedRevision, s.distributor.trafficMark = revision, control.TrafficMark{Run: run, Time: command.TrafficMark}
				s.distributor.notifySubscribers()
			}
		})
	})
}

// GetWitnessedCommit returns the entry of shard id in the control group's control.SoleCommits, as of the start of this process.
func (s *Service) GetWitnessedCommit(id fleet.GroupID) (commit control.LogPosition, isKnown bool) {
	return s.witnessedCommits[id], s.hasStartBarrier
}

// markFile keeps a station's latest traffic mark. A disk error is only logged, since other stations and the memory have it too.
type markFile struct {
	config        *FollowerConfig
	latest, saved control.TrafficMark
	isSaving      bool
}

func (f *markFile) loadMark() {
	data, err := f.config.MarkStore.Load()
	if err == nil {
		err = wire.DecodeFile(data, &f.latest)
	}
	if f.saved = f.latest; err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.config.Logger.Warn("ignoring the stored traffic mark", "error", err)
	}
}

// recordMark runs one write at a time. It ignores the zero mark.
func (f *markFile) recordMark(mark control.TrafficMark) {
	if f.latest = cmp.Or(mark, f.latest); f.isSaving || f.latest == f.saved || f.config.MarkStore == nil {
		return
	}
	f.isSaving, f.saved = true, f.latest
	content := wire.EncodeFile(f.saved)
	var err error
	f.config.Loop.RunInBackground(func() { err = f.config.MarkStore.Save(content) }, func() {
		if f.isSaving = false; err != nil {
			f.config.Logger.Warn("cannot store the traffic mark", "error", err)
		}
		f.recordMark(control.TrafficMark{})
	})
}

package controlplane

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/control"
	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// A view's revision reveals only a rollback that loses a registry or plan change, and only until the next such change. So a sole voter
// also commits a traffic mark after its other commits, and the stations store it. A disk that lacks a station's mark is old.

const trafficMarkInterval = 250 * time.Millisecond

// startTrafficMarks commits a mark in each interval in which countShardCommits or the revision has changed, while this gateway serves as the sole voter.
func (s *Service) startTrafficMarks(countShardCommits func() uint64) {
	var markedCount uint64
	var isSubmitting bool
	run := rand.Uint64()
	loop.StartTicker(s.config.Loop, trafficMarkInterval, func() {
		if isSubmitting || !s.IsCurrent() || !s.isSoleVoter() || s.machine == nil {
			return
		}
		count := countShardCommits() + s.GetView().GetRevision()
		if count == markedCount {
			return
		}
		// A time, unlike a count, exceeds the marks from before a restore or an override.
		markTime := max(s.config.Clock.Now(), s.machine.state.GetLatestMarkTime()+1)
		isSubmitting = true
		s.SubmitCommand(control.Command{TrafficMark: markTime, TrafficRun: run}, func(_ control.Result, err error) {
			if isSubmitting = false; err == nil {
				markedCount, s.distributor.trafficMark = count, control.TrafficMark{Run: run, Time: markTime}
				s.distributor.notifySubscribers()
			}
		})
	})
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

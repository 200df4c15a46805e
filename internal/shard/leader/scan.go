package leader

import (
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/statemachine"
	"github.com/kovarra-orbital/passvpn/internal/loop"
)

// scanPausePerStream keeps the scans of one queue to a fraction of a core, however many are requested.
const scanPausePerStream = 4 * time.Microsecond

// Scanner runs the jobs that read a whole queue, off the loop and one at a time.
type Scanner struct {
	loop     loop.Loop
	openView func() *statemachine.View
	// jobs starts with the one that is running, or whose pause has not ended.
	jobs       []scanJob
	pauseTimer loop.Timer
}

// scanJob runs on another goroutine. The function that it returns runs on the loop.
type scanJob func(*statemachine.View) (finish func())

func NewScanner(target loop.Loop, openView func() *statemachine.View) *Scanner {
	s := &Scanner{loop: target, openView: openView}
	s.pauseTimer = target.NewTimer(func() {
		if s.jobs[0], s.jobs = nil, s.jobs[1:]; len(s.jobs) > 0 {
			s.startFirstJob()
		}
	})
	return s
}

func (s *Scanner) AddJob(job scanJob) {
	if s.jobs = append(s.jobs, job); len(s.jobs) == 1 {
		s.startFirstJob()
	}
}

func (s *Scanner) startFirstJob() {
	var finish func()
	job, view := s.jobs[0], s.openView()
	s.loop.RunInBackground(func() {
		defer view.Close()
		finish = job(view)
	}, func() {
		s.pauseTimer.Reset(time.Duration(view.CountReads()) * scanPausePerStream)
		finish()
	})
}

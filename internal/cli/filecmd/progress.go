package filecmd

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
	"github.com/kovarra-orbital/passvpn/internal/filetransfer"
)

// progressBars shows named byte counts and a status. On a terminal it draws bars;
// otherwise it prints a line when the status changes, at most once in ProgressInterval.
type progressBars struct {
	session   *session.Session
	container *mpb.Progress
	bars      []*mpb.Bar
	status    atomic.Pointer[string]
	printedAt time.Time
}

func startProgressBars(s *session.Session, names ...string) *progressBars {
	p := &progressBars{session: s}
	p.status.Store(new(""))
	file, _ := s.Stderr.(*os.File)
	if info, err := file.Stat(); err != nil || info.Mode()&os.ModeCharDevice == 0 {
		return p
	}
	p.container = mpb.New(mpb.WithOutput(file), mpb.WithWidth(40))
	for _, name := range names {
		p.bars = append(p.bars, p.container.AddBar(0,
			mpb.PrependDecorators(decor.Name(name, decor.WCSyncSpaceR)), mpb.AppendDecorators(decor.CountersKibiByte("% .1f / % .1f"))))
	}
	p.bars = append(p.bars, p.container.New(0, mpb.NopStyle(), mpb.PrependDecorators(decor.Any(func(decor.Statistics) string { return *p.status.Load() }))))
	return p
}

func (p *progressBars) updateBars(status string, totalBytes int64, byteCounts ...int64) {
	if status = display.EscapeText(status); p.container != nil {
		p.status.Store(&status)
		for index, byteCount := range byteCounts {
			p.bars[index].SetTotal(totalBytes, false)
			p.bars[index].SetCurrent(byteCount)
		}
	} else if status != *p.status.Load() && time.Since(p.printedAt) >= session.ProgressInterval {
		p.status.Store(&status)
		p.printedAt = time.Now()
		p.session.PrintNotice("%s", status)
	}
}

func (p *progressBars) stop() {
	for _, bar := range p.bars {
		bar.Abort(false)
	}
	if p.container != nil {
		p.container.Wait()
	}
}

// pushProgress shows the upload of a push, and then the sums of its job. It is safe for concurrent use.
type pushProgress struct {
	*progressBars
	mutex sync.Mutex
}

// minReportedUploadBytes keeps the line of a short upload from delaying that of its job.
const minReportedUploadBytes = 64 << 20

func startPushProgress(s *session.Session, transfers *filetransfer.Client) *pushProgress {
	p := &pushProgress{progressBars: startProgressBars(s, "saved", "delivered")}
	transfers.ReportUpload = func(offset, totalBytes int64) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.container != nil || totalBytes >= minReportedUploadBytes {
			p.updateBars("uploading "+session.FormatBytes(totalBytes), totalBytes, offset, 0)
		}
	}
	return p
}

func (p *pushProgress) updateJob(job api.Job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	targets := job.Targets
	var totalBytes, savedBytes, deliveredBytes int64
	var arrival time.Time
	for _, target := range targets {
		totalBytes, savedBytes, deliveredBytes = totalBytes+target.UplinkBytes, savedBytes+target.SavedBytes, deliveredBytes+target.DeliveredBytes
		if estimate := cmp.Or(target.EstimatedDelivery, &time.Time{}); !target.State.IsFinal() && estimate.After(arrival) {
			arrival = *estimate
		}
	}
	status := fmt.Sprintf("%s: %s", job.ID, summarizeStates(targets))
	if len(targets) == 1 && targets[0].Message != "" {
		status += " (" + targets[0].Message + ")"
	}
	if !arrival.IsZero() && !slices.ContainsFunc(targets, func(target api.JobTarget) bool { return target.State == api.JobSaving }) {
		status += ", estimated arrival " + display.FormatTime(arrival)
	}
	p.updateBars(status, totalBytes, savedBytes, deliveredBytes)
}

package runner

import (
	"context"

	"github.com/prometheus/procfs"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sim/workload"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

// sampleSites records what the operating system has seen each recorder write, and what the ground network has seen its site send.
func (r *runner) sampleSites(ctx context.Context) {
	if r.Workload.RecorderLimitBytes == 0 {
		return
	}
	stations, _ := r.Workload.ListNodes()
	sites, writtenByProcess := make([]history.Site, len(stations)), map[int]int64{}
	for isRunning := r.sleepUntil(ctx, 0); isRunning; isRunning = sleep.For(ctx, usageInterval) == nil {
		for index, station := range stations {
			site := &sites[index]
			if process, isFound := r.findProcess(workload.FormatRecorderName(station)); isFound {
				if counters, err := process.IO(); err == nil {
					site.RecordedBytes += int64(counters.WChar) - writtenByProcess[process.PID]
					writtenByProcess[process.PID] = int64(counters.WChar)
				}
			}
			if site.Station = station; r.network != nil {
				site.SentBytes = r.network.GetSentBytes(station)
			}
			r.recordNow(history.Record{Type: history.TypeSite, Site: site})
		}
	}
}

// findProcess finds nothing unless the named node is running on this machine.
func (r *runner) findProcess(name string) (process procfs.Proc, isFound bool) {
	description, err := r.cluster.GetNode(name)
	if err != nil || r.cluster.CheckNode(name) != nil {
		return process, false
	}
	process, err = procfs.NewProc(description.PID)
	return process, err == nil
}

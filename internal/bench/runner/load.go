package runner

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kovarra-orbital/passvpn/internal/bench/history"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const leaderPollTimeout = 5 * time.Second

// sampleCPULoad records how busy the CPUs are that each running gateway may use, whichever processes use them.
func (r *runner) sampleCPULoad(ctx context.Context) {
	system, err := procfs.NewDefaultFS()
	var previous, current procfs.Stat
	for isRunning := r.sleepUntil(ctx, 0); isRunning && err == nil; isRunning = sleep.For(ctx, usageInterval) == nil {
		previous = current
		if current, err = system.Stat(); err != nil || previous.CPU == nil {
			continue
		}
		for _, name := range r.Workload.ListGateways() {
			if process, isFound := r.findProcess(name); !isFound {
				continue
			} else if status, err := process.NewStatus(); err == nil {
				share := computeBusyShare(previous, current, status.CpusAllowedList)
				r.recordNow(history.Record{Type: history.TypeCPULoad, Gateway: name, Share: share})
				r.sendLoadReport(loadReport{name, share})
			}
		}
	}
	r.recordInvalid(nil, err)
}

func computeBusyShare(previous, current procfs.Stat, cpus []uint64) float64 {
	sumTimes := func(stat procfs.Stat) (busy, idle float64) {
		for _, cpu := range cpus {
			times := stat.CPU[int64(cpu)]
			busy += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			idle += times.Idle + times.Iowait
		}
		return busy, idle
	}
	previousBusy, previousIdle := sumTimes(previous)
	busy, idle := sumTimes(current)
	const tickSeconds = 0.01
	return (busy - previousBusy) / max(busy-previousBusy+idle-previousIdle, tickSeconds)
}

// pollLeaders records each Raft group's leader, at first and whenever the cluster's status names another.
func (r *runner) pollLeaders(ctx context.Context) {
	leaders := map[uint32]string{}
	for isRunning := len(r.Workload.Phases) > 0 && r.sleepUntil(ctx, 0); isRunning; isRunning = sleep.For(ctx, usageInterval) == nil {
		pollCtx, cancel := context.WithTimeout(ctx, leaderPollTimeout)
		status, err := r.cluster.GetOperatorClient().GetStatus(pollCtx)
		cancel()
		if err != nil { // A gateway fault can cause one.
			r.Logger.Debug("cannot read the status", "error", err)
		}
		for _, group := range status.Groups {
			if group.Leader != "" && group.Leader != leaders[group.Group] {
				leaders[group.Group] = group.Leader
				r.recordNow(history.Record{Type: history.TypeLeader, Gateway: group.Leader, Detail: fmt.Sprint("group ", group.Group)})
			}
		}
	}
}

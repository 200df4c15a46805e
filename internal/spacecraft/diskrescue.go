package spacecraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/loop"
	"github.com/kovarra-orbital/passvpn/internal/node"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"github.com/kovarra-orbital/passvpn/internal/update"
	"github.com/kovarra-orbital/passvpn/internal/vfs"
)

// This file keeps a slot reachable for updates while the disk of its data or counter takes no writes. The slot's own process changes to rescue mode:
// it cannot exit while a thread is in uninterruptible sleep, and its supervisor would count an exit against its version. See journal/disk-rescue.md.

const (
	// A disk is stalled once one operation has taken diskStallTimeout.
	diskStallTimeout = time.Minute
	// The log's reserve lets a full disk commit, and so be freed. It is given up once a commit has waited for space for fullDiskTimeout.
	fullDiskTimeout = 30 * time.Second
	// Rescue mode lasts until the disks take a probe of diskProbeBytes, but at least minDiskRescueTime.
	// After maxDiskRescueTime a probe need only return, because a start can use the log's reserve, or run without the counter.
	minDiskRescueTime, maxDiskRescueTime = 30 * time.Second, 2 * time.Hour
	diskProbeBytes                       = 4096
	// abandonTimeout bounds each wait for work that may be blocked on the disk.
	abandonTimeout = 5 * time.Second
)

var (
	errDiskStalled = fmt.Errorf("the disk of data_dir or counter_file has not answered for %s", diskStallTimeout)
	errDiskFull    = errors.New("the disk of data_dir or counter_file is full")
)

// slotRun is one call of serveTraffic, as its monitor sees it.
type slotRun struct {
	activity diskActivity
	// abandoned ends the run as a crash would, without a last commit.
	abandoned context.Context
	// state is nil until the loop has answered.
	state atomic.Pointer[coreState]
}

// coreState is sampled with each heartbeat.
type coreState struct {
	hasContact, isWaitingForSpace bool
	// isReceivingUpdate is sampled only in rescue mode.
	isReceivingUpdate bool
}

func (c *Core) sampleState(isRescue bool) *coreState {
	hasContact := c.Link.HasContact()
	return &coreState{hasContact, c.Replication.IsWaitingForSpace(), isRescue && hasContact && c.Link.HasUpdateStream()}
}

// sendHeartbeats tells the installed executable that the loop responds, until ctx ends.
func (r *slotRun) sendHeartbeats(ctx context.Context, coreLoop loop.Loop, sampleState func() *coreState) {
	for {
		state, err := loop.Call(ctx, coreLoop, sampleState)
		if err != nil {
			return
		}
		if r.state.Store(state); state.hasContact {
			writeHeartbeat(heartbeatContact)
		} else {
			writeHeartbeat(heartbeatAlive)
		}
		_ = sleep.For(ctx, update.HeartbeatInterval) // The next call returns the error.
	}
}

func writeHeartbeat(heartbeat byte) {
	_, _ = os.Stdout.Write([]byte{heartbeat}) // The process ends with its reader.
}

// diskRescue runs a slot, and rescue mode in its place while the disks block updates.
type diskRescue struct {
	// serve runs the slot, or rescue mode if rescueCause is not nil.
	serve func(ctx context.Context, run *slotRun, rescueCause error) error
	// probeDisks blocks while a disk is stalled, and fails while one is full.
	probeDisks func() error
	// sendHeartbeat keeps a process that waits for a slow disk from being taken for a hung one. A start has no loop yet that could answer.
	sendHeartbeat func()
	logger        *slog.Logger
}

// runSlot reports whether rescue mode has ended without an update, so that the slot must start again.
func (d *diskRescue) runSlot(ctx context.Context) (needsRestart bool, err error) {
	trafficContext, abandon := context.WithCancel(context.Background())
	defer abandon()
	run := &slotRun{abandoned: trafficContext}
	var trafficErr error
	finished := node.StartTask(func() { trafficErr = d.serve(ctx, run, nil) })
	cause := d.waitForDiskFailure(run, finished)
	if cause == nil && errors.Is(trafficErr, node.ErrDirectoryInUse) { // An earlier process keeps its lock until the disk answers.
		cause = trafficErr
	} else if cause == nil {
		return false, trafficErr
	}
	abandon()
	if node.WaitForTask(finished, abandonTimeout); ctx.Err() != nil {
		return false, cause
	}
	d.logger.Error("running in rescue mode", "cause", cause)
	rescue := &slotRun{abandoned: context.Background()}
	rescueContext, endRescue := context.WithCancelCause(ctx)
	defer endRescue(nil)
	go func() {
		if d.waitForRecovery(rescueContext, run, rescue) == nil {
			endRescue(errStepFinished)
		}
	}()
	err = d.serve(rescueContext, rescue, cause)
	return errors.Is(context.Cause(rescueContext), errStepFinished), err
}

// waitForDiskFailure returns nil if the run has finished first.
func (d *diskRescue) waitForDiskFailure(run *slotRun, finished <-chan struct{}) error {
	for blockedTime := time.Duration(0); !node.WaitForTask(finished, update.HeartbeatInterval); {
		wasActive, oldestTickCount := run.activity.advanceTick()
		if wasActive {
			d.sendHeartbeat()
		}
		if state := run.state.Load(); state == nil || !state.isWaitingForSpace {
			blockedTime = 0
		} else if blockedTime += update.HeartbeatInterval; blockedTime >= fullDiskTimeout {
			return errDiskFull
		}
		if time.Duration(oldestTickCount)*update.HeartbeatInterval > diskStallTimeout {
			return errDiskStalled
		}
	}
	return nil
}

// waitForRecovery returns nil once the slot can start again. An execve would wait for each operation of the abandoned run, without a link.
func (d *diskRescue) waitForRecovery(ctx context.Context, abandoned, rescue *slotRun) error {
	startedAt := time.Now()
	for delay := minDiskRescueTime; sleep.For(ctx, delay) == nil; delay = diskRetryInterval {
		if _, oldestTickCount := abandoned.activity.advanceTick(); oldestTickCount > 0 {
			continue
		}
		isWritable := d.probeDisks() == nil || time.Since(startedAt) >= maxDiskRescueTime
		if state := rescue.state.Load(); isWritable && (state == nil || !state.isReceivingUpdate) {
			return nil
		}
	}
	return ctx.Err()
}

// probeDisks writes, syncs and removes a file in the directories of the data and the counter.
func (c *Config) probeDisks() error {
	paths := []string{c.DataDirectory}
	if c.CounterFile != "" {
		paths = append(paths, filepath.Dir(c.CounterFile))
	}
	for _, path := range paths {
		probePath := filepath.Join(path, "disk-probe")
		// A directory that cannot be used at all is a matter for the start.
		if err := errors.Join(vfs.ReplaceFile(probePath, make([]byte, diskProbeBytes)), os.Remove(probePath)); errors.Is(err, syscall.ENOSPC) {
			return err
		}
	}
	return nil
}

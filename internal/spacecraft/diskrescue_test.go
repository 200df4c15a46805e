package spacecraft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/node"
)

// rescueFixture runs a diskRescue whose slot is serveSlot. It must be used in a synctest bubble.
type rescueFixture struct {
	t                    *testing.T
	rescueRun            atomic.Pointer[slotRun]
	rescueCause          atomic.Pointer[error]
	isFull, hasRestarted atomic.Bool
	heartbeatCount       atomic.Int64
}

func startRescueFixture(t *testing.T, serveSlot func(run *slotRun)) *rescueFixture {
	f := &rescueFixture{t: t}
	rescue := diskRescue{logger: slog.New(slog.DiscardHandler), sendHeartbeat: func() { f.heartbeatCount.Add(1) }}
	rescue.probeDisks = func() error {
		if f.isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}
	rescue.serve = func(ctx context.Context, run *slotRun, cause error) error {
		if cause == nil {
			serveSlot(run)
		} else {
			f.rescueRun.Store(run)
			f.rescueCause.Store(&cause)
		}
		select {
		case <-ctx.Done():
		case <-run.abandoned.Done():
		}
		return nil
	}
	go func() {
		needsRestart, _ := rescue.runSlot(t.Context())
		f.hasRestarted.Store(needsRestart)
	}()
	return f
}

func (f *rescueFixture) requireStateAfter(delay time.Duration, expectedCause error, expectsRestart bool) {
	f.t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	var cause error
	if stored := f.rescueCause.Load(); stored != nil {
		cause = *stored
	}
	if !errors.Is(cause, expectedCause) || f.hasRestarted.Load() != expectsRestart {
		f.t.Fatalf("the cause of rescue mode is %v and hasRestarted is %t, expected %v and %t", cause, f.hasRestarted.Load(), expectedCause, expectsRestart)
	}
}

func TestStalledDiskCausesRescueModeUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stallEnd := make(chan struct{})
		f := startRescueFixture(t, func(run *slotRun) {
			defer run.activity.trackOperation()()
			<-stallEnd
		})
		f.requireStateAfter(diskStallTimeout-time.Second, nil, false)
		f.requireStateAfter(10*time.Second, errDiskStalled, false)
		f.requireStateAfter(2*maxDiskRescueTime, errDiskStalled, false)
		f.rescueRun.Load().state.Store(&coreState{isReceivingUpdate: true})
		close(stallEnd)
		f.requireStateAfter(time.Minute, errDiskStalled, false)
		f.rescueRun.Load().state.Store(&coreState{})
		f.requireStateAfter(diskRetryInterval, errDiskStalled, true)
	})
}

// The lock is that of an earlier process, which cannot exit while the disk is stalled.
func TestLockedDataDirectoryCausesRescueModeInsteadOfAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rescueCause error
		rescue := diskRescue{logger: slog.New(slog.DiscardHandler), sendHeartbeat: func() {}, probeDisks: func() error { return nil }}
		rescue.serve = func(ctx context.Context, _ *slotRun, cause error) error {
			if cause == nil {
				return fmt.Errorf("data_dir: %w", node.ErrDirectoryInUse)
			}
			rescueCause = cause
			<-ctx.Done()
			return nil
		}
		if needsRestart, err := rescue.runSlot(t.Context()); !needsRestart || !errors.Is(rescueCause, node.ErrDirectoryInUse) {
			t.Errorf("runSlot returned %t and %v after rescue mode for %v, expected a restart after rescue mode for the lock", needsRestart, err, rescueCause)
		}
	})
}

func TestSlowDiskGivesHeartbeatsAndNoRescueMode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const operationCount = 20
		f := startRescueFixture(t, func(run *slotRun) {
			finishPrevious := func() {}
			for range operationCount { // They overlap, so one is always in progress.
				finish := run.activity.trackOperation()
				finishPrevious()
				finishPrevious = finish
				time.Sleep(diskStallTimeout - time.Second)
			}
			finishPrevious()
		})
		f.requireStateAfter(2*operationCount*diskStallTimeout, nil, false)
		if count, expected := f.heartbeatCount.Load(), int64(operationCount*(diskStallTimeout/time.Second-1)); count < expected || count > expected+1 {
			t.Errorf("the disk's activity gave %d heartbeats, expected %d", count, expected)
		}
	})
}

func TestFullDiskCausesRescueModeOnlyIfACommitKeepsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runs := make(chan *slotRun, 1)
		f := startRescueFixture(t, func(run *slotRun) { runs <- run })
		f.isFull.Store(true)
		run := <-runs
		for range 3 {
			run.state.Store(&coreState{isWaitingForSpace: true})
			f.requireStateAfter(fullDiskTimeout/2, nil, false)
			run.state.Store(&coreState{})
			f.requireStateAfter(time.Hour, nil, false)
		}
		run.state.Store(&coreState{isWaitingForSpace: true})
		f.requireStateAfter(fullDiskTimeout, errDiskFull, false)
		f.requireStateAfter(maxDiskRescueTime-time.Minute, errDiskFull, false)
		f.isFull.Store(false)
		f.requireStateAfter(diskRetryInterval, errDiskFull, true)
	})
}

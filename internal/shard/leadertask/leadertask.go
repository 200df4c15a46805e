// Package leadertask runs a service's work for the shards that this gateway leads, with a goroutine for each task.
//
// A former leader may still run a task, so each of its steps must be a compare-and-swap or have an idempotency key.
// A Runner is safe for concurrent use.
package leadertask

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	// PollInterval is how often a Runner looks for work.
	PollInterval    = 500 * time.Millisecond
	errorRetryDelay = 5 * time.Second
)

// Key identifies a task: the work of one version of a record, or for one bucket.
type Key struct {
	Scope   recordtable.RecordScope
	Version uint64
	Bucket  fleet.Bucket
}

// Task is a function that is repeated after an error, for as long as it is listed.
type Task struct {
	Key
	Run func(context.Context) error
}

// Runner has the running tasks of one service.
type Runner struct {
	ctx     context.Context
	logger  *slog.Logger
	mutex   sync.Mutex
	running map[Key]runningTask
}

type runningTask struct {
	cancel    func()
	startedAt time.Time
}

// NewRunner returns a runner whose tasks end with ctx.
func NewRunner(ctx context.Context, logger *slog.Logger) *Runner {
	return &Runner{ctx: ctx, logger: logger, running: map[Key]runningTask{}}
}

// FollowWork starts the results of listTasks, and cancels the other tasks, until the runner's ctx ends. It runs none while getRegistry returns nil.
func (r *Runner) FollowWork(shards shard.RecordStore, getRegistry func() *fleet.Registry, listTasks func(shard.LeaderWork, *fleet.Registry) []Task) {
	for sleep.For(r.ctx, PollInterval) == nil {
		isListed := map[Key]bool{}
		work, err := shards.ListLeaderWork(r.ctx)
		if registry := getRegistry(); err == nil && registry != nil {
			for _, task := range listTasks(work, registry) {
				isListed[task.Key] = true
				r.StartTask(task)
			}
		}
		r.mutex.Lock()
		for key, task := range r.running {
			if !isListed[key] && time.Since(task.startedAt) >= PollInterval {
				task.cancel()
			}
		}
		r.mutex.Unlock()
	}
}

// StartTask does nothing while a task with the same key runs. On any gateway, it covers the time until the leader's next poll.
func (r *Runner) StartTask(task Task) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isRunning := r.running[task.Key]; isRunning || r.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(rpc.WithCredential(r.ctx, rpc.Credential{Customer: task.Scope.Customer}))
	r.running[task.Key] = runningTask{cancel, time.Now()}
	go func() {
		defer cancel()
		if err := task.Run(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, shard.ErrUnavailable) {
			if !errors.Is(err, shard.ErrConflict) {
				r.logger.Info("file transfer step will be repeated", "customer", task.Scope.Customer, "spacecraft", task.Scope.Spacecraft, "error", err)
			}
			_ = sleep.For(ctx, errorRetryDelay)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.running, task.Key)
	}()
}

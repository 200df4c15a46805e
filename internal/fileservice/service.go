// Package fileservice finishes file transfers on the gateways, with no client online.
//
// A job has one record for each target, in the shard of that target's spacecraft.
// The shard's leader reads the agent's receipts, resumes interrupted pushes, and moves
// outbox files to buckets. Every step is a compare-and-swap or has an idempotency key,
// so a former leader that still runs it does no harm. A Service is safe for concurrent use.
package fileservice

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	workPollInterval = 500 * time.Millisecond
	errorRetryDelay  = 5 * time.Second
)

// Shards is custody with its records. *server.Node implements it.
type Shards interface {
	shard.Service
	shard.RecordStore
}

// Config describes a gateway's Service.
type Config struct {
	Shards Shards
	// GetRegistry returns nil while the registry may be out of date.
	GetRegistry func() *fleet.Registry
	Clock       fleet.Clock
	// BucketNetworks are bucket.AddressPolicy.AllowedNetworks.
	BucketNetworks []netip.Prefix
	Logger         *slog.Logger
}

// Service is one gateway's part in file transfers.
type Service struct {
	Config
	// ctx ends with the service.
	ctx   context.Context
	mutex sync.Mutex
	tasks map[taskKey]*task
	// exports has the state of each customer's bucket.
	exports map[fleet.CustomerID]*customerExport
	// exportSlots is a semaphore for the streams that all customers share.
	exportSlots chan struct{}
}

// taskKey identifies one version of a pending record, or, without a version, an inbox and its bucket.
type taskKey struct {
	scope   custody.RecordScope
	version uint64
	bucket  fleet.Bucket
}

type task struct {
	cancel    func()
	startedAt time.Time
}

// Start runs the work of the shards that this gateway leads, until ctx ends.
func Start(ctx context.Context, config Config) *Service {
	s := &Service{Config: config, ctx: ctx, tasks: map[taskKey]*task{}, exports: map[fleet.CustomerID]*customerExport{}, exportSlots: make(chan struct{}, sharedStreamCount)}
	go func() {
		for sleep.For(ctx, workPollInterval) == nil {
			s.updateTasks()
		}
	}()
	return s
}

func (s *Service) updateTasks() {
	work, err := s.Shards.ListLeaderWork(s.ctx)
	registry, isCurrent := s.GetRegistry(), map[taskKey]bool{}
	if err != nil || registry == nil {
		work = shard.LeaderWork{}
	}
	for _, record := range work.PendingRecords {
		if record.Kind == kindExport {
			if registry.GetSpacecraft(record.Spacecraft) != nil {
				work.DownlinkScopes = append(work.DownlinkScopes, custody.RecordScope{Customer: record.Customer, Spacecraft: record.Spacecraft})
			}
		} else if registry.GetSpacecraft(record.Spacecraft) != nil || registry.IsSpacecraftRemoved(record.Spacecraft) {
			isCurrent[s.startTransferTask(record)] = true
		}
	}
	for _, scope := range work.DownlinkScopes {
		if customer := registry.GetCustomer(scope.Customer); customer != nil && customer.Bucket.URL != "" {
			key := taskKey{scope: scope, bucket: customer.Bucket}
			isCurrent[key] = true
			s.startTask(key, func(ctx context.Context) error { return s.exportInbox(ctx, scope, key.bucket) })
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, running := range s.tasks {
		if !isCurrent[key] && time.Since(running.startedAt) >= workPollInterval {
			running.cancel()
		}
	}
}

// startTransferTask is also called by the gateway that starts an attempt, which covers the time until the leader's next poll.
func (s *Service) startTransferTask(record custody.Record) taskKey {
	key := taskKey{scope: record.RecordScope, version: record.Version}
	s.startTask(key, func(ctx context.Context) error {
		if record.Kind == kindIntent {
			return s.applyIntent(ctx, record)
		}
		transfer, err := decodeTransfer(record)
		if err != nil {
			return err
		}
		return s.advanceTransfer(ctx, transfer)
	})
	return key
}

// startTask does nothing while a task with key runs. A task that fails keeps its key for errorRetryDelay.
func (s *Service) startTask(key taskKey, run func(context.Context) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tasks[key] != nil {
		return
	}
	ctx, cancel := context.WithCancel(rpc.WithCredential(s.ctx, rpc.Credential{Customer: key.scope.Customer}))
	s.tasks[key] = &task{cancel, time.Now()}
	go func() {
		defer cancel()
		if err := run(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, shard.ErrUnavailable) {
			if !errors.Is(err, shard.ErrConflict) {
				s.Logger.Info("file transfer step will be repeated", "customer", key.scope.Customer, "spacecraft", key.scope.Spacecraft, "error", err)
			}
			_ = sleep.For(ctx, errorRetryDelay)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.tasks, key)
	}()
}

// Package job takes pushes, deletions and listings to the agents of payloads, with no client online.
//
// A job has one record for each target, in the shard of that target's spacecraft. The shard's leader
// takes each record through its steps (advance.go). Every step is a compare-and-swap or has an idempotency key,
// so another gateway that also runs it does no harm. One more record has the job's ID, changes and stages (record.go). A Service is safe for concurrent use.
package job

import (
	"context"
	"log/slog"

	"github.com/kovarra-orbital/passvpn/internal/blob"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/overload"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// Shards is custody with its records. *server.Node implements it.
type Shards interface {
	shard.Service
	shard.RecordStore
}

// Config describes a gateway's Service.
type Config struct {
	Shards  Shards
	Blobs   *blob.Store
	Encoder *encoder.Encoder
	// GetRegistry returns nil while the registry may be out of date.
	GetRegistry func() *fleet.Registry
	Clock       fleet.Clock
	Logger      *slog.Logger
	// Limiter may be nil.
	Limiter *overload.Limiter
}

// Service is one gateway's part in jobs.
type Service struct {
	Config
	tasks  *leadertask.Runner
	grants grantWatcher
}

// Start runs the jobs of the shards that this gateway leads, until ctx ends.
func Start(ctx context.Context, config Config) *Service {
	s := &Service{Config: config, tasks: leadertask.NewRunner(ctx, config.Logger)}
	s.Shards = admittedShards{config.Shards, &s.Config}
	s.grants.startWatching(ctx, config.GetRegistry)
	go s.tasks.FollowWork(config.Shards, config.GetRegistry, s.listTasks)
	return s
}

func (s *Service) listTasks(work shard.LeaderWork, registry *fleet.Registry) (tasks []leadertask.Task) {
	for _, record := range work.PendingRecords {
		isKnown := registry.GetSpacecraft(record.Spacecraft) != nil || registry.IsSpacecraftRemoved(record.Spacecraft)
		if isKnown && record.Kind == kindTransfer || record.Kind == kindJob {
			tasks = append(tasks, s.buildTask(record))
		}
	}
	return tasks
}

func (s *Service) buildTask(record recordtable.Record) leadertask.Task {
	return leadertask.Task{Key: leadertask.Key{Scope: record.RecordScope, Version: record.Version}, Run: func(ctx context.Context) error {
		if err := shard.IgnoreConflict(s.advanceRecord(ctx, record)); err != nil {
			return err
		}
		// The next step need not wait for the next poll.
		next, err := shard.GetRecord(ctx, s.Shards, record.Kind, record.RecordScope, record.Key)
		if next.IsPending {
			s.tasks.StartTask(s.buildTask(next))
		}
		return err
	}}
}

func (s *Service) advanceRecord(ctx context.Context, record recordtable.Record) error {
	if record.Kind == kindJob {
		j, err := decodeJobRecord(record)
		if err != nil {
			return err
		}
		return s.followJob(ctx, j)
	}
	t, err := decodeTransfer(record)
	if err != nil {
		return err
	}
	return s.advanceWhileWatching(ctx, t)
}

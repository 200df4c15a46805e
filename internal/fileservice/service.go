// Package fileservice moves outbox files to their customer's bucket, on the leader of each spacecraft's shard.
// A Service is safe for concurrent use.
package fileservice

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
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
	Shards Shards
	// GetRegistry returns nil while the registry may be out of date.
	GetRegistry func() *fleet.Registry
	Clock       fleet.Clock
	// BucketNetworks are bucket.AddressPolicy.AllowedNetworks.
	BucketNetworks []netip.Prefix
	// BucketKey is that of pki.SealBucket, or zero.
	BucketKey fleet.Key
	Logger    *slog.Logger
}

// Service is one gateway's part in the exports to buckets.
type Service struct {
	Config
	mutex sync.Mutex
	// exports has the state of each customer's bucket.
	exports    map[fleet.CustomerID]*customerExport
	forwarders map[leadertask.Key]*forwarder
	// exportSlots is a semaphore for the streams that all customers share.
	exportSlots chan struct{}
	pathLocks   inbox.PathLocks
}

func newService(config Config) *Service {
	return &Service{Config: config, exports: map[fleet.CustomerID]*customerExport{}, forwarders: map[leadertask.Key]*forwarder{}, exportSlots: make(chan struct{}, sharedStreamCount)}
}

// Start runs the exports of the shards that this gateway leads, until ctx ends.
func Start(ctx context.Context, config Config) *Service {
	s := newService(config)
	config.Shards.SetExportHandler(func(buffered shard.BufferedStream) { go s.forwardStream(ctx, buffered) })
	config.Shards.SetTransferQueryHandler(func(query shard.TransferQuery) { go s.answerQuery(ctx, query) })
	go leadertask.NewRunner(ctx, config.Logger).FollowWork(config.Shards, config.GetRegistry, s.listTasks)
	return s
}

func (s *Service) listTasks(work shard.LeaderWork, registry *fleet.Registry) (tasks []leadertask.Task) {
	for _, record := range work.PendingRecords {
		customer := registry.GetCustomer(record.Customer)
		if record.Kind != kindExport || customer == nil || registry.GetSpacecraft(record.Spacecraft) == nil {
			continue
		}
		work.DownlinkScopes = append(work.DownlinkScopes, recordtable.RecordScope{Customer: record.Customer, Spacecraft: record.Spacecraft})
		key := leadertask.Key{Scope: record.RecordScope, Version: record.Version, Bucket: customer.Bucket}
		if recorder := s.newRecorder(key, inbox.LaneRoutine); recorder.listStrandedPartEvents(record) != nil {
			tasks = append(tasks, leadertask.Task{Key: key, Run: func(ctx context.Context) error { return recorder.reportStrandedParts(ctx, record) }})
		}
	}
	for _, scope := range work.DownlinkScopes {
		if customer := registry.GetCustomer(scope.Customer); customer != nil && customer.Bucket.URL != "" {
			key := leadertask.Key{Scope: scope, Bucket: customer.Bucket}
			tasks = append(tasks, leadertask.Task{Key: key, Run: func(ctx context.Context) error { return s.exportInbox(ctx, key) }})
		}
	}
	return tasks
}

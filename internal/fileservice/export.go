package fileservice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/pki"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	maxExportRetryDelay = 30 * time.Second
	// firstListingInterval applies until the bucket's parts have been listed once.
	firstListingInterval = 2 * time.Second
	// failureEventInterval is how often a failure that lasts is reported.
	failureEventInterval = 10 * time.Minute
	// sharedStreamCount bounds the memory of a gateway's uploads. Each customer also has one stream of its own, which a slow store of another cannot block.
	sharedStreamCount = 7
	// expeditedStreamCount limits a customer's streams in inbox.LaneExpedited, which uses no shared one.
	expeditedStreamCount = 4
	accessCheckTimeout   = 15 * time.Second
	// finishTimeout limits freeing a stored file's streams and moved parts. The exporter's ctx must not, because it ends once the inbox is empty.
	finishTimeout = 10 * time.Minute
)

// ExportStatus describes a customer's bucket, for the shards that this gateway leads.
type ExportStatus struct {
	StoredFileCount, StoredBytes, FailureCount uint64
	// PendingBytes are those of the streams that are being stored, or have failed. Lag is the age of the oldest.
	PendingBytes uint64
	Lag          time.Duration
}

// customerExport is guarded by Service.mutex.
type customerExport struct {
	totals                       ExportStatus
	pending                      map[*exporter][]custody.StreamInfo
	reservedSlot, expeditedSlots chan struct{}
}

// ListExports returns the status of each customer for which this gateway has had files to store.
func (s *Service) ListExports() map[fleet.CustomerID]ExportStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	statuses, now := map[fleet.CustomerID]ExportStatus{}, s.Clock.Now()
	for customer, export := range s.exports {
		status := export.totals
		for _, streams := range export.pending {
			for _, stream := range streams {
				status.PendingBytes, status.Lag = status.PendingBytes+stream.ReplySavedBytes, max(status.Lag, now.Sub(stream.OpenedAt))
			}
		}
		statuses[customer] = status
	}
	return statuses
}

func (s *Service) updateExport(customer fleet.CustomerID, update func(*customerExport)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.exports[customer] == nil {
		s.exports[customer] = &customerExport{pending: map[*exporter][]custody.StreamInfo{}, reservedSlot: make(chan struct{}, 1), expeditedSlots: make(chan struct{}, expeditedStreamCount)}
	}
	update(s.exports[customer])
}

func (s *Service) acquireExportSlot(export *customerExport, lane inbox.Lane) (release func()) {
	if lane == inbox.LaneExpedited {
		export.expeditedSlots <- struct{}{}
		return func() { <-export.expeditedSlots }
	}
	select {
	case export.reservedSlot <- struct{}{}:
		return func() { <-export.reservedSlot }
	case s.exportSlots <- struct{}{}:
		return func() { <-s.exportSlots }
	}
}

func (s *Service) openBucket(config fleet.Bucket) (*bucket.Bucket, error) {
	config, err := pki.OpenBucket(s.BucketKey, config)
	if err != nil {
		return nil, err
	}
	store, err := bucket.New(config, "", bucket.AddressPolicy{AllowedNetworks: s.BucketNetworks, ListLocalAddresses: net.InterfaceAddrs}.CheckAddress)
	if err == nil {
		store.Logger = s.Logger
	}
	return store, err
}

// SealBucket returns config as the registry stores it. A gateway that still has the configuration of release 0.3 cannot encrypt the secret.
func (s *Service) SealBucket(config fleet.Bucket) fleet.Bucket {
	if s.BucketKey == (fleet.Key{}) {
		s.Logger.Warn("a bucket's secret is not encrypted, because bucket_key is missing; run `passvpn cluster install-keys`, and set a new secret", "bucket", config.URL)
		return config
	}
	return pki.SealBucket(s.BucketKey, config)
}

// CheckBucket fails unless this gateway may reach the bucket, and the credentials work.
func (s *Service) CheckBucket(ctx context.Context, config fleet.Bucket) error {
	store, err := s.openBucket(config)
	if err != nil {
		return err
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	return store.CheckAccess(ctx)
}

// exporter is the inbox.Source for one lane of one customer on one spacecraft.
type exporter struct {
	exportRecorder
	forwarder *forwarder
	collector inbox.Collector
	mover     inbox.PartMover
	// listedParts were waiting in the inbox when the moved parts were last listed.
	listedParts []inbox.Stream
	listedAt    time.Time
	// collected was the argument of the last collection, at collectedAt. That is zero after a failure.
	collected   []inbox.Stream
	collectedAt time.Time
	// incompleteCount counts the files that lack parts.
	incompleteCount int
	// hasMovedParts says that the record in movedPartsKeys is pending. It is valid if isRecordLoaded.
	hasMovedParts, isRecordLoaded bool
	// streams is the latest listing by ID. isWaiting has the parts in it that only lack their file's other parts.
	streams   map[string]custody.StreamInfo
	isWaiting map[string]bool
}

// exportInbox moves complete files to the bucket until ctx ends.
func (s *Service) exportInbox(ctx context.Context, key leadertask.Key) error {
	shared, release, err := s.acquireForwarder(key)
	if err != nil {
		return err
	}
	defer release()
	// An expedited file must not wait for a connection either.
	expeditedStore, err := s.openBucket(key.Bucket)
	if err != nil {
		return err
	}
	defer expeditedStore.Close()
	var group sync.WaitGroup
	group.Go(func() { s.newExporter(shared, expeditedStore, inbox.LaneExpedited).exportLane(ctx) })
	s.newExporter(shared, shared.parts.Bucket, inbox.LaneRoutine).exportLane(ctx)
	group.Wait()
	return nil
}

func (s *Service) newExporter(shared *forwarder, store *bucket.Bucket, lane inbox.Lane) *exporter {
	e, parts := &exporter{exportRecorder: s.newRecorder(shared.key, lane), forwarder: shared}, openPartStore(store, shared.key.Scope)
	e.mover = inbox.PartMover{Inbox: e, Store: parts, Lane: lane, FreeStream: e.freeMovedPart, FinishTimeout: finishTimeout}
	e.mover.IsPartMisnamed, e.mover.OnLostPart = e.isPartMisnamed, e.reportLostPart
	e.collector = inbox.Collector{Source: &e.mover, Destination: store, Origins: store, Joiner: parts, PathLocks: &s.pathLocks, LoadEarlierParts: e.mover.LoadInitialParts}
	e.collector.IsTransferStored, e.collector.OnUnusablePart = e.isTransferStored, func(name string) { shared.unusableParts.Store(name, nil) }
	s.updateExport(e.scope.Customer, func(export *customerExport) {
		e.collector.AcquireSlot = func() func() { return s.acquireExportSlot(export, lane) }
	})
	return e
}

func (e *exporter) exportLane(ctx context.Context) {
	defer e.updateExport(e.scope.Customer, func(export *customerExport) { delete(export.pending, e) })
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; {
		err := e.exportStreams(ctx)
		if failure, hasFailed := errors.AsType[*inbox.StreamError](err); hasFailed && ctx.Err() == nil {
			e.reportFailure(ctx, failure)
			delay = min(2*delay+leadertask.PollInterval, maxExportRetryDelay)
		} else {
			delay = leadertask.PollInterval
		}
	}
}

func convertStream(registry *fleet.Registry, info custody.StreamInfo) inbox.Stream {
	address := info.Spec.PayloadAddress.Addr()
	stream := inbox.Stream{ID: info.ID.String(), Payload: address.String(), Bytes: info.ReplySavedBytes}
	if removed := registry.GetTombstone(fleet.TombstoneKey{Spacecraft: info.ID.Spacecraft, PayloadAddress: address}); removed.Customer == info.Spec.Customer && removed.Name != "" {
		stream.Payload = removed.Name
	} else if payload := registry.GetPayloadByAddress(address); payload != nil && payload.Customer == info.Spec.Customer {
		stream.Payload = payload.Name
	}
	return stream
}

// listStreams returns the lane's unfinished streams in the order of their export, without those that the forwarder has.
func (e *exporter) listStreams(ctx context.Context) ([]custody.StreamInfo, error) {
	isForwarded := map[string]bool{}
	e.forwarder.copyActiveIDs(isForwarded)
	infos, err := e.Shards.ListStreams(ctx, shard.StreamFilter{Customer: e.scope.Customer, Spacecraft: e.scope.Spacecraft, Device: fleet.InboxDevice, IsPending: true})
	e.forwarder.copyActiveIDs(isForwarded)
	infos = slices.DeleteFunc(infos, func(info custody.StreamInfo) bool {
		return !e.lane.Contains(info.Spec.DeviceAddress.Port()) || isForwarded[info.ID.String()]
	})
	slices.Reverse(infos)
	return inbox.PutBulkLast(infos, func(info custody.StreamInfo) bool { return info.Spec.Priority == fleet.PriorityBulk }), err
}

func (e *exporter) exportStreams(ctx context.Context) error {
	infos, err := e.listStreams(ctx)
	registry := e.GetRegistry()
	if err != nil || registry == nil {
		return err
	}
	if !e.isRecordLoaded {
		record, err := e.getMovedPartsRecord(ctx)
		e.hasMovedParts, e.isRecordLoaded = record.IsPending, err == nil
	}
	e.takeExpandedParts(ctx)
	var streams []inbox.Stream
	var pending []custody.StreamInfo
	var arriving fleet.StreamID
	e.streams = map[string]custody.StreamInfo{}
	for _, info := range infos {
		if info.ReplyEnd == custody.EndNone {
			arriving = info.ID
		}
		if info.ReplyEnd != custody.EndFIN || info.ReplySavedBytes == 0 {
			continue
		}
		stream := convertStream(registry, info)
		if e.streams[stream.ID], streams = info, append(streams, stream); !e.isWaiting[stream.ID] {
			pending = append(pending, info)
		}
	}
	e.updateExport(e.scope.Customer, func(export *customerExport) { export.pending[e] = pending })
	// Each collection asks the store for each incomplete file, which can wait for a whole gap.
	if streams = e.mover.AddMovedParts(streams); !slices.Equal(streams, e.collected) || time.Since(e.collectedAt) >= maxExportRetryDelay {
		e.collected, e.collectedAt = streams, time.Time{}
		if e.incompleteCount, err = e.collector.CollectStreams(ctx, streams); err == nil {
			e.isWaiting, e.collectedAt = map[string]bool{}, time.Now()
			for id := range e.streams {
				e.isWaiting[id] = true
			}
		}
	}
	return errors.Join(err, e.movePausedParts(ctx, arriving))
}

// reportFailure publishes at most one event in each failureEventInterval, from all gateways together.
func (e *exporter) reportFailure(ctx context.Context, failure *inbox.StreamError) {
	e.updateExport(e.scope.Customer, func(export *customerExport) { export.totals.FailureCount++ })
	info, isListed := e.streams[failure.Stream.ID]
	if !isListed {
		info = e.describeMovedPart(ctx, failure.Stream)
	}
	event := e.buildEvent(custody.EventStoreFailed, info)
	event.Reason = protocol.BuildFailure(failure).Message
	key := fmt.Sprint("failure/", e.Clock.Now().ToTime().Truncate(failureEventInterval).Unix())
	_ = e.putRecord(ctx, recordtable.Record{RecordScope: e.scope, Key: key}, event) // The next failure repeats it.
}

// CopyStream implements inbox.Source.
func (e *exporter) CopyStream(ctx context.Context, stream inbox.Stream, output io.Writer) error {
	id, err := fleet.ParseStreamID(stream.ID)
	if err != nil {
		return err
	}
	return protocol.CopyFrom(shard.NewStreamReader(ctx, e.Shards.ReadReply, id, 0))(output)
}

// describeMovedPart returns the stream from which a moved part came, or one that is opened now if the history lacks it.
func (e *exporter) describeMovedPart(ctx context.Context, part inbox.Stream) custody.StreamInfo {
	if id, err := fleet.ParseStreamID(part.ID); err == nil {
		if info, err := e.Shards.GetStream(ctx, id); err == nil {
			return info
		}
	}
	info := custody.StreamInfo{OpenedAt: e.Clock.Now()}
	if registry := e.GetRegistry(); registry != nil {
		if payload := registry.GetPayloadByName(part.Payload); payload != nil && payload.Customer == e.scope.Customer {
			info.Spec.PayloadAddress = netip.AddrPortFrom(payload.Address, protocol.Port)
		}
	}
	return info
}

// FinishStreams implements inbox.Source.
func (e *exporter) FinishStreams(ctx context.Context, streams []inbox.Stream, files []inbox.StoredFile) error {
	err := e.publishFiles(ctx, streams, files)
	if err == nil {
		err = e.recordTransfers(ctx, files)
	}
	for _, stream := range streams {
		if err = shard.IgnoreConflict(err); err == nil {
			err = e.DiscardStream(ctx, stream)
		}
	}
	return err
}

// publishFiles commits the events of files, unless an earlier leader may have.
func (e *exporter) publishFiles(ctx context.Context, streams []inbox.Stream, files []inbox.StoredFile) error {
	switch {
	case len(streams) > 0:
		return e.recordFiles(ctx, e.streams[streams[len(streams)-1].ID], streams, files)
	case len(files) == 0, !files[0].IsCreated && !files[0].IsFromOwnParts:
		return nil
	case !files[0].IsCreated:
		// The parts that a store may not remove outlast the record of their event.
		if mayRemoveParts, err := e.forwarder.canRemoveParts(ctx); !mayRemoveParts {
			return err
		}
	}
	return e.recordFiles(ctx, e.describeMovedPart(ctx, files[0].LastPart), streams, files)
}

// DiscardStream implements inbox.Source.
func (e *exporter) DiscardStream(ctx context.Context, stream inbox.Stream) error {
	attachment, err := e.Shards.Attach(ctx, e.streams[stream.ID].ID, 0)
	if err != nil {
		return err
	}
	defer attachment.Close()
	_, err = shard.AcknowledgeReply(ctx, attachment, stream.Bytes)
	return err
}

package fileservice

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
	"golang.org/x/sync/errgroup"
)

const (
	maxExportRetryDelay = 30 * time.Second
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

// A lane's record in movedPartsKeys is pending while the bucket may have parts of an incomplete file, so that an empty inbox keeps its exporter.
var movedPartsKeys = map[inbox.Lane]string{inbox.LaneRoutine: "parts/", inbox.LaneExpedited: "expedited-parts/"}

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
	return bucket.New(config, "", bucket.AddressPolicy{AllowedNetworks: s.BucketNetworks, ListLocalAddresses: net.InterfaceAddrs}.CheckAddress)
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
	*Service
	scope     custody.RecordScope
	collector inbox.Collector
	mover     inbox.PartMover
	// listedParts were waiting in the inbox when the moved parts were last listed.
	listedParts []inbox.Stream
	listedAt    time.Time
	// incompleteCount counts the files that lack parts.
	incompleteCount int
	// hasMovedParts says that the record in movedPartsKeys is pending. It is valid if isRecordLoaded.
	hasMovedParts, isRecordLoaded bool
	// streams is the latest listing by ID. isWaiting has the parts in it that only lack their file's other parts.
	streams   map[string]custody.StreamInfo
	isWaiting map[string]bool
}

// exportInbox moves complete files to the bucket until ctx ends.
func (s *Service) exportInbox(ctx context.Context, scope custody.RecordScope, config fleet.Bucket) error {
	var group errgroup.Group
	for _, lane := range inbox.Lanes {
		group.Go(func() error { return s.exportLane(ctx, scope, config, lane) })
	}
	return group.Wait()
}

func (s *Service) exportLane(ctx context.Context, scope custody.RecordScope, config fleet.Bucket, lane inbox.Lane) error {
	store, err := s.openBucket(config)
	if err != nil {
		return err
	}
	defer store.Close()
	e := &exporter{Service: s, scope: scope, mover: inbox.PartMover{Lane: lane}}
	e.scope.Kind, e.collector.Source, e.collector.Destination, e.collector.Origins = kindExport, &e.mover, store, store
	e.mover.Inbox, e.mover.FreeStream = e, e.DiscardStream
	e.mover.Store, e.mover.FinishTimeout = openPartStore(store, scope), finishTimeout
	e.collector.LoadEarlierParts = e.mover.LoadInitialParts
	s.updateExport(scope.Customer, func(export *customerExport) {
		e.collector.AcquireSlot = func() func() { return s.acquireExportSlot(export, lane) }
	})
	defer s.updateExport(scope.Customer, func(export *customerExport) { delete(export.pending, e) })
	for delay := time.Duration(0); sleep.For(ctx, delay) == nil; {
		err := e.exportStreams(ctx)
		if failure, hasFailed := errors.AsType[*inbox.StreamError](err); hasFailed && ctx.Err() == nil {
			e.reportFailure(ctx, failure)
			delay = min(2*delay+workPollInterval, maxExportRetryDelay)
		} else {
			delay = workPollInterval
		}
	}
	return nil
}

func (e *exporter) exportStreams(ctx context.Context) error {
	infos, err := e.Shards.ListStreams(ctx, shard.StreamFilter{Customer: e.scope.Customer, Spacecraft: e.scope.Spacecraft, Device: fleet.InboxDevice, IsPending: true})
	registry := e.GetRegistry()
	if err != nil || registry == nil {
		return err
	}
	if !e.isRecordLoaded {
		record, err := e.getRecord(ctx, kindExport, e.scope, movedPartsKeys[e.mover.Lane])
		e.hasMovedParts, e.isRecordLoaded = record.IsPending, err == nil
	}
	var streams []inbox.Stream
	var pending []custody.StreamInfo
	var arriving fleet.StreamID
	e.streams = map[string]custody.StreamInfo{}
	infos = slices.DeleteFunc(infos, func(info custody.StreamInfo) bool { return !e.mover.Lane.Contains(info.Spec.DeviceAddress.Port()) })
	slices.Reverse(infos)
	for _, info := range inbox.PutBulkLast(infos, func(info custody.StreamInfo) bool { return info.Spec.Priority == fleet.PriorityBulk }) {
		if info.ReplyEnd == custody.EndNone {
			arriving = info.ID
		}
		if info.ReplyEnd != custody.EndFIN || info.ReplySavedBytes == 0 {
			continue
		}
		id, address := info.ID.String(), info.Spec.PayloadAddress.Addr()
		stream := inbox.Stream{ID: id, Payload: address.String(), Bytes: info.ReplySavedBytes}
		if payload := registry.GetPayloadByAddress(address); payload != nil && payload.Customer == e.scope.Customer {
			stream.Payload = payload.Name
		}
		if e.streams[id], streams = info, append(streams, stream); !e.isWaiting[id] {
			pending = append(pending, info)
		}
	}
	e.updateExport(e.scope.Customer, func(export *customerExport) { export.pending[e] = pending })
	if e.incompleteCount, err = e.collector.CollectStreams(ctx, e.mover.AddMovedParts(streams)); err == nil {
		e.isWaiting = map[string]bool{}
		for id := range e.streams {
			e.isWaiting[id] = true
		}
	}
	return errors.Join(err, e.movePausedParts(ctx, arriving))
}

// movePausedParts moves the waiting parts to the bucket if the stream arriving is paused. It first lists those that another leader may have moved, or a user copied.
func (e *exporter) movePausedParts(ctx context.Context, arriving fleet.StreamID) error {
	parts := e.mover.ListWaitingParts(&e.collector)
	var listErr error
	if !slices.Equal(parts, e.listedParts) || (e.incompleteCount > 0 || e.hasMovedParts) && time.Since(e.listedAt) >= maxExportRetryDelay {
		e.listedAt = time.Now()
		var hasNewPart bool
		if hasNewPart, listErr = e.mover.LoadMovedParts(ctx); listErr == nil {
			e.listedParts = parts
		}
		if hasNewPart {
			return nil // It may complete a file.
		}
	}
	if e.hasMovedParts && e.mover.IsStoreFinished() {
		_ = e.saveMovedPartsRecord(ctx, false) // The next call repeats it.
	}
	if len(parts) == 0 || arriving.Number == 0 {
		return nil
	}
	if info, err := e.Shards.GetStream(ctx, arriving); err != nil || !info.IsReplyPaused {
		return err
	} else if listErr != nil {
		return &inbox.StreamError{Stream: parts[0], Err: listErr}
	}
	if err := e.saveMovedPartsRecord(ctx, true); err != nil {
		return err
	}
	for _, part := range parts {
		if err := e.mover.MovePart(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) saveMovedPartsRecord(ctx context.Context, isPending bool) error {
	record, err := e.getRecord(ctx, kindExport, e.scope, movedPartsKeys[e.mover.Lane])
	if err == nil && record.IsPending != isPending {
		record.IsPending = isPending
		err = e.putRecord(ctx, record)
	}
	e.hasMovedParts = isPending || err != nil
	return err
}

// reportFailure publishes at most one event in each failureEventInterval, from all gateways together.
func (e *exporter) reportFailure(ctx context.Context, failure *inbox.StreamError) {
	e.updateExport(e.scope.Customer, func(export *customerExport) { export.totals.FailureCount++ })
	event := e.buildEvent(custody.EventStoreFailed, e.streams[failure.Stream.ID])
	event.Reason = protocol.BuildFailure(failure).Message
	key := fmt.Sprint("failure/", e.Clock.Now().ToTime().Truncate(failureEventInterval).Unix())
	_ = e.putRecord(ctx, custody.Record{RecordScope: e.scope, Key: key}, event) // The next failure repeats it.
}

func (e *exporter) buildEvent(kind custody.EventKind, info custody.StreamInfo) custody.Event {
	return custody.Event{
		Kind: kind, Customer: e.scope.Customer, Stream: fleet.StreamID{Spacecraft: e.scope.Spacecraft}, Lag: e.Clock.Now().Sub(info.OpenedAt),
		DeviceAddress: info.Spec.DeviceAddress, PayloadAddress: netip.AddrPortFrom(info.Spec.PayloadAddress.Addr(), protocol.Port),
	}
}

// CopyStream implements inbox.Source.
func (e *exporter) CopyStream(ctx context.Context, stream inbox.Stream, output io.Writer) error {
	id, err := fleet.ParseStreamID(stream.ID)
	if err != nil {
		return err
	}
	return protocol.CopyFrom(&streamReader{ctx: ctx, read: e.Shards.ReadReply, id: id})(output)
}

// isDuplicateFile reports whether the agent sent file twice, and its object came from a stream other than streams. That one has the event.
func (e *exporter) isDuplicateFile(ctx context.Context, file inbox.StoredFile, streams []inbox.Stream) (bool, error) {
	id, err := fleet.ParseStreamID(file.OriginID)
	if err != nil || id.Spacecraft != e.scope.Spacecraft || slices.ContainsFunc(streams, func(stream inbox.Stream) bool { return stream.ID == file.OriginID }) {
		return false, nil
	}
	if _, err = e.Shards.GetStream(ctx, id); errors.Is(err, shard.ErrNotFound) {
		return false, nil
	}
	return true, err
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

// FinishStreams implements inbox.Source. The record keeps a new leader from repeating the events.
func (e *exporter) FinishStreams(ctx context.Context, streams []inbox.Stream, files []inbox.StoredFile) error {
	var key string
	var info custody.StreamInfo
	switch {
	case len(streams) > 0:
		key, info = streams[0].ID, e.streams[streams[len(streams)-1].ID]
	case len(files) > 0 && files[0].IsCreated:
		key, info = files[0].Stream.ID, e.describeMovedPart(ctx, files[0].Stream)
	default: // The bucket still had the parts of a file that was finished earlier.
		return nil
	}
	var events []custody.Event
	var storedBytes uint64
	for _, file := range files {
		if isDuplicate, err := e.isDuplicateFile(ctx, file, streams); err != nil {
			return err
		} else if isDuplicate {
			continue
		}
		event := e.buildEvent(custody.EventStored, info)
		event.Path, event.SavedBytes, event.DeliveredBytes = file.Location, uint64(file.Bytes), uint64(file.Bytes)
		if file.WrittenAt != 0 {
			event.Age = max(e.Clock.Now().Sub(file.WrittenAt), 0)
		}
		events, storedBytes = append(events, event), storedBytes+uint64(file.Bytes)
	}
	err := e.putRecord(ctx, custody.Record{RecordScope: e.scope, Key: key}, events...)
	if err == nil {
		e.updateExport(e.scope.Customer, func(export *customerExport) {
			export.totals.StoredFileCount += uint64(len(events))
			export.totals.StoredBytes += storedBytes
		})
	}
	err = ignoreConflict(err)
	for _, stream := range streams {
		if err = ignoreConflict(err); err == nil {
			err = e.DiscardStream(ctx, stream)
		}
	}
	return err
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

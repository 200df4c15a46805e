package fileservice

import (
	"context"
	"errors"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// This file stores the streams that are only in their leader's memory. Whatever it does not store goes to the replicas, and from there to an exporter.

const (
	maxForwardedStreamCount = 16
	// forwardTimeout exceeds the time for which a leader buffers a stream.
	forwardTimeout = 30 * time.Second
	// After a failure of the store, streams go to the replicas for forwardRetryDelay.
	forwardRetryDelay = 10 * time.Second
	// forwarderIdleTimeout keeps the connections between two streams.
	forwarderIdleTimeout = 30 * time.Second
)

// forwarder is what the buffered streams of one customer, spacecraft and bucket share with each other, and with their exporter.
type forwarder struct {
	*Service
	key   leadertask.Key
	parts bucket.PartStore
	slots chan struct{}
	// userCount is guarded by Service.mutex.
	userCount int

	mutex sync.Mutex
	// activeIDs has the streams in progress, and expanded the parts that no exporter has taken yet.
	activeIDs map[string]bool
	expanded  []inbox.ExpandedPart
	failedAt  time.Time
	// mayRemoveParts is nil until the store has answered, and mayListParts until a listing has ended.
	mayRemoveParts, mayListParts *bool
	// unusableParts has the names of the parts that an exporter has found archived or incomplete.
	unusableParts sync.Map
}

// acquireForwarder must be followed by release, unless it fails.
func (s *Service) acquireForwarder(key leadertask.Key) (f *forwarder, release func(), err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f = s.forwarders[key]; f == nil {
		store, err := s.openBucket(key.Bucket)
		if err != nil {
			return nil, nil, err
		}
		f = &forwarder{Service: s, key: key, parts: openPartStore(store, key.Scope), slots: make(chan struct{}, maxForwardedStreamCount), activeIDs: map[string]bool{}}
		s.forwarders[key] = f
	}
	f.userCount++
	return f, func() { time.AfterFunc(forwarderIdleTimeout, f.removeUser) }, nil
}

func (f *forwarder) removeUser() {
	f.Service.mutex.Lock()
	defer f.Service.mutex.Unlock()
	if f.userCount--; f.userCount == 0 {
		delete(f.forwarders, f.key)
		f.parts.Bucket.Close()
	}
}

// findBucketKey returns false unless the scope's customer has a bucket. registry may be nil.
func findBucketKey(registry *fleet.Registry, scope recordtable.RecordScope) (key leadertask.Key, hasBucket bool) {
	if key.Scope = scope; registry != nil && registry.GetCustomer(scope.Customer) != nil {
		key.Bucket = registry.GetCustomer(scope.Customer).Bucket
	}
	return key, key.Bucket.URL != ""
}

func (s *Service) forwardStream(ctx context.Context, buffered shard.BufferedStream) {
	key, hasBucket := findBucketKey(s.GetRegistry(), recordtable.RecordScope{Customer: buffered.Info.Spec.Customer, Spacecraft: buffered.Info.ID.Spacecraft})
	if !hasBucket {
		buffered.Finish(false)
		return
	}
	f, release, err := s.acquireForwarder(key)
	if err != nil {
		buffered.Finish(false)
		return
	}
	defer release()
	ctx, cancel := context.WithTimeout(rpc.WithCredential(ctx, rpc.Credential{Customer: key.Scope.Customer}), forwardTimeout)
	defer cancel()
	id := buffered.Info.ID.String()
	f.update(func() { f.activeIDs[id] = true })
	f.slots <- struct{}{}
	if err = f.storeStream(ctx, buffered); err != nil && !errors.Is(err, inbox.ErrNotForwarded) {
		err = f.storeStream(ctx, buffered) // The store's client cannot repeat a request whose body it has not buffered.
	}
	<-f.slots
	buffered.Finish(err == nil)
	f.update(func() {
		if delete(f.activeIDs, id); err != nil && !errors.Is(err, inbox.ErrNotForwarded) {
			f.failedAt = time.Now()
			s.Logger.Info("inbox streams go to the replicas", "customer", key.Scope.Customer, "spacecraft", key.Scope.Spacecraft, "duration", forwardRetryDelay, "error", err)
		}
	})
}

func (f *forwarder) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// storeStream returns nil once the bucket has all that the stream has, and its events are committed.
func (f *forwarder) storeStream(ctx context.Context, buffered shard.BufferedStream) error {
	var isFailing bool
	registry := f.GetRegistry()
	if f.update(func() { isFailing = time.Since(f.failedAt) < forwardRetryDelay }); isFailing || registry == nil {
		return inbox.ErrNotForwarded
	}
	// A part that stays would double the file's size in the bucket, one that the store cannot copy would triple its traffic,
	// and the next leader would not find one that it cannot list.
	var partStore inbox.PartStore
	store := f.parts.Bucket.OmitBuffers()
	if mayRemoveParts, err := f.canRemoveParts(ctx); err != nil {
		return err
	} else if mayRemoveParts && !f.parts.IsCopyRefused() && f.canListParts(ctx) {
		partStore = openPartStore(store, f.key.Scope)
	}
	source := &bufferedSource{recorder: f.newRecorder(f.key, inbox.LaneRoutine), BufferedStream: buffered}
	collector := inbox.Collector{Source: source, Destination: store, Origins: store, Joiner: f.parts, PathLocks: &f.pathLocks}
	part, err := collector.ForwardStream(ctx, convertStream(registry, buffered.Info), partStore)
	if err != nil || part == nil {
		return err
	}
	if err := source.recorder.admitMovedPart(ctx, buffered.Info); errors.Is(err, errFenced) {
		return inbox.ErrNotForwarded
	} else if err != nil {
		return err
	}
	f.update(func() { f.expanded = append(f.expanded, *part) })
	return nil
}

func (f *forwarder) canRemoveParts(ctx context.Context) (bool, error) {
	var known *bool
	if f.update(func() { known = f.mayRemoveParts }); known != nil {
		return *known, nil
	}
	mayRemove, err := f.parts.CanRemoveParts(ctx)
	if err == nil {
		f.update(func() { f.mayRemoveParts = &mayRemove })
	}
	return mayRemove, err
}

// canListParts reports whether the latest listing has succeeded. An exporter lists again once parts wait in the inbox.
func (f *forwarder) canListParts(ctx context.Context) bool {
	var known *bool
	if f.update(func() { known = f.mayListParts }); known != nil {
		return *known
	}
	_, err := f.parts.ListParts(ctx)
	f.observeListing(err)
	return err == nil
}

func (f *forwarder) observeListing(err error) { f.update(func() { f.mayListParts = new(err == nil) }) }

// copyActiveIDs adds the streams in progress to ids.
func (f *forwarder) copyActiveIDs(ids map[string]bool) {
	f.update(func() { maps.Copy(ids, f.activeIDs) })
}

func (f *forwarder) takeExpandedParts() (parts []inbox.ExpandedPart) {
	f.update(func() { parts, f.expanded = f.expanded, nil })
	return parts
}

// bufferedSource is the inbox.Source of one stream. It frees nothing, because BufferedStream.Finish does.
type bufferedSource struct {
	shard.BufferedStream
	recorder exportRecorder
}

func (s *bufferedSource) CopyStream(ctx context.Context, _ inbox.Stream, output io.Writer) error {
	if _, err := io.CopyN(output, shard.NewStreamReader(ctx, s.recorder.Shards.ReadReply, s.Info.ID, 0), int64(s.Offset)); err != nil {
		return err
	}
	for _, chunk := range s.Chunks {
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (s *bufferedSource) FinishStreams(ctx context.Context, streams []inbox.Stream, files []inbox.StoredFile) error {
	return s.recorder.recordFiles(ctx, s.Info, streams, files)
}

// DiscardStream leaves that to an exporter, so that the forwarder confirms only what the bucket has.
func (*bufferedSource) DiscardStream(context.Context, inbox.Stream) error {
	return inbox.ErrNotForwarded
}

package fileservice

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/rpc"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file tells an agent whether the ground has all of a file. A part in a bucket does not count, because a rule of the store can remove it.

const (
	transferQueryTimeout = time.Minute
	maxConcurrentLookups = 16
	// A part that is older than minRenewedAge when its file is complete gets a new retention.
	minRenewedAge = time.Minute
)

// streamLocation says where the bytes of a confirmed stream are.
type streamLocation uint8

const (
	locationUnknown  streamLocation = iota // expired, cancelled, or lost in a restore
	locationInbox                          // all of them
	locationConsumer                       // whole files in a bucket, or anything that a client has taken
	locationBucket                         // a part that may have gone to a bucket's part directory
)

// locatedTransfer has an info and a location for each stream.
type locatedTransfer struct {
	protocol.Transfer
	infos     []custody.StreamInfo
	locations []streamLocation
}

func (t locatedTransfer) needsBucket() bool { return slices.Contains(t.locations, locationBucket) }

// transferChecker handles one shard.TransferQuery.
type transferChecker struct {
	exportRecorder
	query    custody.StreamInfo
	registry *fleet.Registry
	// forwarder is nil without a bucket. partNames is the listing of its parts, by source stream.
	forwarder *forwarder
	partNames map[string][]string
	// storeErr, unless nil, is the failure of an earlier request, which the next would only wait for too.
	storeErr       error
	renewedNumbers []uint64
}

// answerQuery gives the zero state to each transfer whose check fails.
func (s *Service) answerQuery(ctx context.Context, query shard.TransferQuery) {
	scope := recordtable.RecordScope{Customer: query.Info.Spec.Customer, Spacecraft: query.Info.ID.Spacecraft}
	ctx, cancel := context.WithTimeout(rpc.WithCredential(ctx, rpc.Credential{Customer: scope.Customer}), transferQueryTimeout)
	defer cancel()
	states, c := make([]protocol.TransferState, len(query.Transfers)), &transferChecker{query: query.Info, registry: s.GetRegistry()}
	defer func() { query.Finish(states, c.renewedNumbers) }()
	if c.registry == nil {
		return
	}
	key, hasBucket := findBucketKey(c.registry, scope)
	if c.exportRecorder = s.newRecorder(key, inbox.LaneRoutine); hasBucket {
		// The exporter reports a bucket that cannot be opened. Without it, no part counts as present.
		if shared, release, err := s.acquireForwarder(key); err == nil {
			c.forwarder = shared
			defer release()
		}
	}
	// A part is in the bucket before its stream is delivered, and its file is recorded before it is removed. So the reads have this order.
	located, errs := make([]locatedTransfer, len(states)), make([]error, len(states))
	for index, transfer := range query.Transfers {
		located[index], errs[index] = c.locateStreams(ctx, transfer)
	}
	if slices.ContainsFunc(located, locatedTransfer.needsBucket) {
		c.listParts(ctx)
	}
	for index, transfer := range located {
		if errs[index] == nil {
			states[index], errs[index] = c.checkTransfer(ctx, transfer)
		}
		if len(states[index].MissingIndexes) > 0 {
			if errs[index] = c.reportLostFiles(ctx, transfer.Transfer); errs[index] != nil {
				states[index] = protocol.TransferState{}
			}
		}
	}
	if err := cmp.Or(errs...); err != nil {
		s.Logger.Info("an agent keeps files whose state is unknown", "customer", scope.Customer, "spacecraft", scope.Spacecraft, "error", err)
	}
}

// checkTransfer returns the zero state with an error.
func (c *transferChecker) checkTransfer(ctx context.Context, transfer locatedTransfer) (protocol.TransferState, error) {
	// The bucket cannot join its parts with those that a client has taken, nor that client with the bucket's.
	isJoinedByBucket := transfer.needsBucket() && slices.ContainsFunc(transfer.infos, c.hasUsablePart)
	var missingIndexes []int
	for index, location := range transfer.locations {
		if location == locationUnknown || (location == locationBucket || location == locationConsumer && isJoinedByBucket) && !c.hasUsablePart(transfer.infos[index]) {
			missingIndexes = append(missingIndexes, index)
		}
	}
	// An exporter may still move the inbox's parts to the bucket, and the agent must then have those that a client has taken.
	maySplit := c.forwarder != nil && transfer.Header != nil && slices.Contains(transfer.locations, locationConsumer) && slices.Contains(transfer.locations, locationInbox)
	if missingIndexes == nil && !transfer.needsBucket() && !maySplit {
		c.renewParts(transfer)
		return protocol.TransferState{IsSaved: len(transfer.Streams) > 0, IsTaken: !slices.Contains(transfer.locations, locationInbox)}, nil
	} else if transfer.Header == nil {
		return protocol.TransferState{MissingIndexes: missingIndexes}, nil
	}
	isStored, err := c.isTransferStored(ctx, transfer.Header.TransferID)
	if err == nil && !isStored && missingIndexes != nil && c.forwarder != nil {
		isStored, err = c.hasObject(ctx, *transfer.Header) // The record may have been evicted, or its commit has failed.
	}
	if isStored || err != nil {
		return protocol.TransferState{IsSaved: err == nil, IsTaken: err == nil}, err
	}
	for _, index := range missingIndexes {
		c.removeUnusableParts(ctx, transfer.infos[index].ID.String())
	}
	return protocol.TransferState{MissingIndexes: missingIndexes}, nil
}

// renewParts has the inbox keep all parts of a file for as long as its last.
func (c *transferChecker) renewParts(transfer locatedTransfer) {
	for index, info := range transfer.infos {
		if transfer.Header != nil && transfer.locations[index] == locationInbox && info.Deadline < c.Clock.Now().Add(fleet.InboxRetention-minRenewedAge) {
			c.renewedNumbers = append(c.renewedNumbers, info.ID.Number)
		}
	}
}

func (c *transferChecker) locateStreams(ctx context.Context, transfer protocol.Transfer) (locatedTransfer, error) {
	infos, locations := make([]custody.StreamInfo, len(transfer.Streams)), make([]streamLocation, len(transfer.Streams))
	located := locatedTransfer{transfer, infos, locations}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLookups)
	for index, key := range transfer.Streams {
		if key.Number == 0 {
			continue
		} else if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			info, err := c.Shards.GetStream(groupCtx, fleet.StreamID{Spacecraft: c.scope.Spacecraft, Number: key.Number})
			if err == nil && info.Device == fleet.InboxDevice && info.Spec.Customer == c.scope.Customer &&
				info.Spec.PayloadAddress == netip.AddrPortFrom(c.query.Spec.PayloadAddress.Addr(), key.Port) {
				infos[index], locations[index] = info, locateStream(info)
			} else if errors.Is(err, shard.ErrNotFound) {
				return nil
			}
			return err
		})
	}
	var lastOpenedAt fleet.Time
	err := cmp.Or(group.Wait(), ctx.Err())
	if err == nil && transfer.Header != nil {
		lastOpenedAt, err = c.findLastMovedPart(ctx) // This follows the lookups, because the record precedes the delivery of a part.
	}
	for index, info := range infos {
		if locations[index] == locationConsumer && lastOpenedAt != 0 && info.OpenedAt <= lastOpenedAt {
			locations[index] = locationBucket
		}
	}
	return located, err
}

func locateStream(info custody.StreamInfo) streamLocation {
	switch {
	case info.ReplyEnd != custody.EndFIN || info.ReplySavedBytes == 0:
		return locationUnknown
	case info.ReplyDeliveredBytes == info.ReplySavedBytes:
		return locationConsumer
	case info.ReplyDeliveredBytes == 0 && !info.State.IsOutcome():
		return locationInbox
	default:
		return locationUnknown
	}
}

func (c *transferChecker) listParts(ctx context.Context) {
	if c.forwarder == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	var lengths map[string]int64
	lengths, c.storeErr = c.forwarder.parts.ListParts(ctx)
	c.partNames = map[string][]string{}
	for name, length := range lengths {
		if source, isPart := inbox.ParseSourceStream(name, length); isPart {
			c.partNames[source.ID] = append(c.partNames[source.ID], name)
		}
	}
}

func (c *transferChecker) hasUsablePart(source custody.StreamInfo) bool {
	return slices.ContainsFunc(c.partNames[source.ID.String()], c.isUsablePart)
}

func (c *transferChecker) isUsablePart(name string) bool {
	_, isUnusable := c.forwarder.unusableParts.Load(name)
	return !isUnusable
}

// removeUnusableParts takes a stream that the agent sends again.
func (c *transferChecker) removeUnusableParts(ctx context.Context, streamID string) {
	for _, name := range c.partNames[streamID] {
		if c.isUsablePart(name) {
			continue
		}
		if err := c.forwarder.parts.RemovePart(ctx, name); err != nil {
			c.Logger.Warn("an unusable part stays in its bucket", "error", err)
		}
	}
}

// hasObject also publishes the object's event if that is outstanding, because no exporter does so without one of its parts.
func (c *transferChecker) hasObject(ctx context.Context, header protocol.Receipt) (isStored bool, err error) {
	if header.Path, err = protocol.CleanPath(header.Path); err != nil || c.storeErr != nil {
		return false, cmp.Or(err, c.storeErr)
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	var file inbox.StoredFile
	collector := inbox.Collector{Destination: c.forwarder.parts.Bucket, Origins: c.forwarder.parts.Bucket}
	if file, isStored, c.storeErr = collector.FindStoredFile(ctx, convertStream(c.registry, c.query), header); !file.IsFromOwnParts {
		return isStored, c.storeErr
	}
	file.TransferIDs = []string{header.TransferID}
	return true, c.recordUnrecordedFile(ctx, file)
}

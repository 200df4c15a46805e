package fileservice

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard/leadertask"
)

// maxConcurrentPartChecks lets a customer with many spacecraft be checked within accessCheckTimeout.
const maxConcurrentPartChecks = 16

// openPartStore returns the store of one customer's parts from one spacecraft.
func openPartStore(store *bucket.Bucket, scope recordtable.RecordScope) bucket.PartStore {
	return bucket.PartStore{Bucket: store, Directory: fmt.Sprintf("%s/%d-%d", inbox.PartDirectory, scope.Customer, scope.Spacecraft)}
}

// CheckBucketChange fails if the customer's bucket has parts of incomplete files that next lacks, since those are the only copies.
// Otherwise no further part goes there for fenceDuration, in which the caller must commit the change.
// It accepts the change if the present store refuses the listing, as after its key was revoked.
func (s *Service) CheckBucketChange(ctx context.Context, registry *fleet.Registry, customer *fleet.Customer, next fleet.Bucket) error {
	previous := customer.Bucket
	if previous.URL == "" || previous.URL == next.URL && previous.Endpoint == next.Endpoint {
		return nil
	}
	recorders := map[fleet.SpacecraftID]exportRecorder{}
	for _, payload := range registry.ListCustomerPayloads(customer.ID) {
		scope := recordtable.RecordScope{Customer: customer.ID, Spacecraft: payload.Spacecraft}
		recorders[payload.Spacecraft] = s.newRecorder(leadertask.Key{Scope: scope, Bucket: previous}, inbox.LaneRoutine)
	}
	visitScopes := func(ctx context.Context, visit func(context.Context, exportRecorder) error) error {
		ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
		defer cancel()
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(maxConcurrentPartChecks)
		for _, recorder := range recorders {
			group.Go(func() error { return visit(ctx, recorder) })
		}
		return group.Wait()
	}
	fencedUntil := s.Clock.Now().Add(fenceDuration)
	err := visitScopes(ctx, func(ctx context.Context, r exportRecorder) error {
		if err := r.setFence(ctx, fencedUntil); err != nil {
			return fmt.Errorf("cannot stop parts from going to %s: %w; repeat the change", previous.URL, err)
		}
		return s.checkPartsAreCopied(ctx, previous, next, r.scope)
	})
	if err == nil {
		return nil
	}
	// A fence that remains only keeps parts in the inbox until it ends.
	_ = visitScopes(context.WithoutCancel(ctx), func(ctx context.Context, r exportRecorder) error { return r.clearFence(ctx, fencedUntil) })
	return fmt.Errorf("%w; to abandon the parts, remove the bucket setting first", err)
}

func (s *Service) checkPartsAreCopied(ctx context.Context, previous, next fleet.Bucket, scope recordtable.RecordScope) error {
	parts, err := s.listReadableParts(ctx, previous, scope)
	if err != nil || len(parts) == 0 {
		return err
	}
	copies, err := s.listReadableParts(ctx, next, scope)
	if err != nil {
		return err
	}
	for name, length := range parts {
		if copies[name] != length {
			return fmt.Errorf("%[1]s/%[3]s/ has the only parts of an incomplete file, such as %[4]s; wait until it is stored, or copy that directory to %[2]s/%[3]s/",
				previous.URL, next.URL, inbox.PartDirectory, name)
		}
	}
	return nil
}

// listReadableParts returns the length of each part, or none if the store refuses access.
func (s *Service) listReadableParts(ctx context.Context, config fleet.Bucket, scope recordtable.RecordScope) (lengths map[string]int64, err error) {
	store, err := s.openBucket(config)
	if err == nil {
		defer store.Close()
		lengths, err = openPartStore(store, scope).ListParts(ctx)
	}
	if err != nil && !bucket.IsAccessRefused(err) {
		return nil, fmt.Errorf("cannot check %s for parts of incomplete files: %w; repeat the change once the store answers", config.URL, err)
	}
	return lengths, nil
}

package fileservice

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// maxConcurrentPartChecks lets a customer with many spacecraft be checked within accessCheckTimeout.
const maxConcurrentPartChecks = 16

// openPartStore returns the store of one customer's parts from one spacecraft.
func openPartStore(store *bucket.Bucket, scope recordtable.RecordScope) bucket.PartStore {
	return bucket.PartStore{Bucket: store, Directory: fmt.Sprintf("%s/%d-%d", inbox.PartDirectory, scope.Customer, scope.Spacecraft)}
}

// CheckBucketChange fails if the customer's bucket has parts of incomplete files that next lacks, since those are the only copies.
// It accepts the change if the present store refuses the listing, as after its key was revoked.
func (s *Service) CheckBucketChange(ctx context.Context, registry *fleet.Registry, customer *fleet.Customer, next fleet.Bucket) error {
	previous := customer.Bucket
	if previous.URL == "" || previous.URL == next.URL && previous.Endpoint == next.Endpoint {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	scopes := map[recordtable.RecordScope]bool{}
	for _, payload := range registry.ListCustomerPayloads(customer.ID) {
		scopes[recordtable.RecordScope{Customer: customer.ID, Spacecraft: payload.Spacecraft}] = true
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPartChecks)
	for scope := range scopes {
		group.Go(func() error { return s.checkPartsAreCopied(ctx, previous, next, scope) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w; to abandon the parts, remove the bucket setting first", err)
	}
	return nil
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

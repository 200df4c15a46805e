package fileservice

import (
	"context"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/bucket"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/inbox"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
)

// openPartStore returns the store of one customer's parts from one spacecraft.
func openPartStore(store *bucket.Bucket, scope custody.RecordScope) bucket.PartStore {
	return bucket.PartStore{Bucket: store, Directory: fmt.Sprintf("%s/%d-%d", inbox.PartDirectory, scope.Customer, scope.Spacecraft)}
}

// CheckBucketChange fails if the customer's bucket has parts of incomplete files that next lacks, since those are the only copies.
// It accepts the change if the present bucket cannot be listed, as after its key was revoked.
func (s *Service) CheckBucketChange(ctx context.Context, registry *fleet.Registry, customer *fleet.Customer, next fleet.Bucket) error {
	previous := customer.Bucket
	if previous.URL == "" || previous.URL == next.URL && previous.Endpoint == next.Endpoint {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, accessCheckTimeout)
	defer cancel()
	scopes := map[custody.RecordScope]bool{}
	for _, payload := range registry.ListCustomerPayloads(customer.ID) {
		scopes[custody.RecordScope{Customer: customer.ID, Spacecraft: payload.Spacecraft}] = true
	}
	for scope := range scopes {
		parts := s.listReadableParts(ctx, previous, scope)
		if len(parts) == 0 {
			continue
		}
		copies := s.listReadableParts(ctx, next, scope)
		for name, length := range parts {
			if copies[name] != length {
				return fmt.Errorf("%[1]s/%[3]s/ has the only parts of an incomplete file, such as %[4]s; wait until it is stored, or copy that directory to %[2]s/%[3]s/; "+
					"to abandon the parts, remove the bucket setting first", previous.URL, next.URL, inbox.PartDirectory, name)
			}
		}
	}
	return nil
}

// listReadableParts returns the length of each part, or none after an error.
func (s *Service) listReadableParts(ctx context.Context, config fleet.Bucket, scope custody.RecordScope) map[string]int64 {
	store, err := s.openBucket(config)
	if err != nil {
		return nil
	}
	defer store.Close()
	lengths, _ := openPartStore(store, scope).ListParts(ctx)
	return lengths
}

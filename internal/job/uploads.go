package job

import (
	"context"
	"fmt"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file lets a restricted account push only the blobs that it has uploaded. Otherwise it could push any blob whose digest it knows, and pull it back.

func buildUploadRecord(account *fleet.Engineer, digest fleet.Digest) recordtable.Record {
	scope := recordtable.RecordScope{Kind: kindUpload, Customer: account.Customer, Spacecraft: recordtable.NoSpacecraft}
	return recordtable.Record{RecordScope: scope, Key: fmt.Sprintf("%d/%s/", account.ID, digest)}
}

// RecordUpload follows account's upload of all bytes of a blob.
func (s *Service) RecordUpload(ctx context.Context, account *fleet.Engineer, digest fleet.Digest) error {
	if !account.IsRestricted {
		return nil
	}
	return shard.IgnoreConflict(s.putRecord(ctx, buildUploadRecord(account, digest)))
}

// MayUseBlob reports whether account is unrestricted, or has uploaded the blob lately.
func (s *Service) MayUseBlob(ctx context.Context, account *fleet.Engineer, digest fleet.Digest) (bool, error) {
	if !account.IsRestricted {
		return true, nil
	}
	expected := buildUploadRecord(account, digest)
	record, err := shard.GetRecord(ctx, s.Shards, kindUpload, expected.RecordScope, expected.Key)
	return record.Version != 0, err
}

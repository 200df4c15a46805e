package job

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/job/encoder"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// This file keeps the last confirmed version of each path, which pins its content, and finds the bases of deltas.

const (
	// recentTransferCount is how many of a customer's latest jobs on a spacecraft are searched.
	recentTransferCount = 16
	// maxAncestorCount limits the search for a pushed directory that has a file.
	maxAncestorCount = 8
	// A version of another path is no base if it is this many times as long as the content.
	maxOtherPathRatio = 8
)

// installedVersion is the value of a record of kindVersion. Content is zero after a deletion.
type installedVersion struct {
	Version   int64
	Operation protocol.Operation `cbor:",omitempty"`
	Content   encoder.Content    `cbor:",omitzero"`
	// Sender is 0 up to release 0.3.
	Sender fleet.EngineerID `cbor:",omitempty"`
}

// getVersionKey without its last slash is a prefix of the keys at and below remotePath.
func (t *Transfer) getVersionKey(remotePath string) string {
	return t.PayloadAddress.String() + "/" + remotePath + "//"
}

// getVersionPath reverses getVersionKey.
func getVersionPath(key string) string {
	_, remotePath, _ := strings.Cut(strings.TrimSuffix(key, "//"), "/")
	return remotePath
}

func decodeVersion(record recordtable.Record) (version installedVersion, err error) {
	if record.Version != 0 {
		_, err = wire.DecodeStored(record.Value, &version)
	}
	return version, err
}

// recordVersions precedes the record of a push's installation, or of a deletion, so that the content stays pinned.
func (s *Service) recordVersions(ctx context.Context, t *Transfer) error {
	scope, key, latest := t.scope, t.getVersionKey(t.Request.Path), installedVersion{Version: t.Request.Version}
	scope.Kind = kindVersion
	filter := recordtable.RecordFilter{RecordScope: scope, KeyPrefix: key}
	switch {
	case t.isUpdate() && t.Request.Digest.IsZero():
		return nil
	case t.Request.Operation.IsPush():
		latest.Operation, latest.Content, latest.Sender = t.Request.Operation, t.Content, t.GetOwner()
	case t.Request.Operation == protocol.OperationDelete:
		filter.KeyPrefix = strings.TrimSuffix(key, "/")
	default:
		return nil
	}
	records, err := s.Shards.ListRecords(ctx, filter)
	if err != nil {
		return err
	}
	if len(records) == 0 && !latest.Content.Blob.IsZero() {
		records = []recordtable.Record{{RecordScope: scope, Key: key}}
	}
	if err := s.replaceVersions(ctx, records, latest); err != nil || t.Request.Operation != protocol.OperationDelete {
		return err
	}
	return s.releaseRootVersion(ctx, t)
}

// replaceVersions leaves the records that have a later version.
func (s *Service) replaceVersions(ctx context.Context, records []recordtable.Record, latest installedVersion) error {
	return visitConcurrently(records, func(record recordtable.Record) error {
		if stored, err := decodeVersion(record); err != nil || stored.Version >= latest.Version {
			return err
		}
		record.Value, record.Blobs = wire.Encode(latest), omitZeroDigests(latest.Content.Blob)
		return s.putRecord(ctx, record)
	})
}

type rankedBase struct {
	encoder.Base
	rank    baseRank
	version int64
}

// listBases returns the candidates that t.BaseRank allows, best first.
func (s *Service) listBases(ctx context.Context, t *Transfer, registry *fleet.Registry) ([]rankedBase, error) {
	switch {
	case t.BaseRank >= rankWhole:
		return nil, nil
	case !t.ChosenBase.Blob.IsZero() && !t.isUpdate():
		return []rankedBase{{Base: encoder.Base{Content: t.ChosenBase}, rank: rankConfirmed}}, nil
	}
	recent, recentErr := s.listTransfers(ctx, recordtable.RecordFilter{RecordScope: t.scope, LatestCount: recentTransferCount})
	bases, err := s.listConfirmedBases(ctx, t, registry)
	recent = slices.DeleteFunc(recent, func(other *Transfer) bool {
		return other.PayloadAddress != t.PayloadAddress || other.Request.Operation != t.Request.Operation || other.Content.Blob.IsZero()
	})
	if index := slices.IndexFunc(recent, t.followsOnLink); index >= 0 && t.BaseRank == rankQueued && (len(bases) == 0 || bases[0].version < recent[index].Request.Version) {
		return []rankedBase{{Base: encoder.Base{Content: recent[index].Content}, rank: rankQueued}}, nil
	}
	if index := slices.IndexFunc(recent, func(other *Transfer) bool {
		return other.State.IsInstalled() && other.Request.Path != t.Request.Path && other.Content.Bytes/maxOtherPathRatio <= t.Content.Bytes &&
			t.mayUseAsBase(registry, other.Request.Path, other.GetOwner())
	}); index >= 0 {
		bases = append(bases, rankedBase{Base: encoder.Base{Content: recent[index].Content}, rank: rankConfirmed})
	}
	if !t.ChosenBase.Blob.IsZero() { // It is the executable that was installed by hand, and serves until an update is confirmed.
		bases = append(bases, rankedBase{Base: encoder.Base{Content: t.ChosenBase}, rank: rankConfirmed})
	}
	return bases, cmp.Or(recentErr, err)
}

// followsOnLink reports whether other is an earlier version of the path, which is queued and reaches the agent before t.
func (t *Transfer) followsOnLink(other *Transfer) bool {
	const unsetPriority = fleet.Priority(-100)
	return other.Request.Path == t.Request.Path && other.Request.Version < t.Request.Version &&
		other.State == "" && other.Stream != 0 && other.IsFirstAttempt && !other.IsCancelled && other.After == 0 &&
		other.GetOwner() == t.GetOwner() && other.Lifetime == t.Lifetime && other.IsUnstaged == t.IsUnstaged &&
		*cmp.Or(other.Priority, new(unsetPriority)) == *cmp.Or(t.Priority, new(unsetPriority))
}

// listConfirmedBases returns the version of the path and, for a file, those of the directories above it, newest first.
func (s *Service) listConfirmedBases(ctx context.Context, t *Transfer, registry *fleet.Registry) (bases []rankedBase, _ error) {
	name, operation := t.Request.Path, t.Request.Operation
	for range maxAncestorCount + 1 {
		record, recordErr := shard.GetRecord(ctx, s.Shards, kindVersion, t.scope, t.getVersionKey(name))
		version, err := decodeVersion(record)
		if err := cmp.Or(recordErr, err); err != nil {
			return nil, err
		}
		if version.Operation == operation && !version.Content.Blob.IsZero() && t.mayUseAsBase(registry, t.Request.Path, version.Sender) {
			base := rankedBase{encoder.Base{Content: version.Content}, rankConfirmed, version.Version}
			if name != t.Request.Path {
				base.Entry = strings.TrimPrefix(t.Request.Path, strings.TrimPrefix(name+"/", protocol.RootPath+"/"))
			}
			bases = append(bases, base)
		}
		if t.Request.Operation != protocol.OperationPush || name == protocol.RootPath {
			break
		}
		name, operation = path.Dir(name), protocol.OperationPushDirectory
	}
	slices.SortFunc(bases, func(a, b rankedBase) int { return cmp.Compare(b.version, a.version) })
	return bases, nil
}

// assignVersion gives the transfers of a new job a version above that of each recent job on their spacecraft.
func (s *Service) assignVersion(ctx context.Context, transfers []*Transfer) error {
	filter := recordtable.RecordFilter{RecordScope: getCommonScope(transfers), LatestCount: 2}
	version := s.Clock.Now().ToTime().UnixMicro()
	recent, err := s.listTransfers(ctx, filter)
	if len(recent) > 0 { // Up to release 0.3, cluster time could be set back.
		version = max(version, recent[0].Request.Version+1)
	}
	for _, t := range transfers {
		t.Request.Version = version
	}
	return err
}

func (t *Transfer) isUpdate() bool { return t.Request.Operation == protocol.OperationUpdate }

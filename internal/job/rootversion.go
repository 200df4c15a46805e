package job

import (
	"cmp"
	"context"
	"path"

	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/shard"
)

// This file frees the content of a push to the agent's directory, which no deletion can name.

// releaseRootVersion records the deletion t, and clears the version of protocol.RootPath once later jobs have deleted or replaced all of its files.
// If those cannot be listed, the first deletion clears it, which costs only the base of a delta.
func (s *Service) releaseRootVersion(ctx context.Context, t *Transfer) error {
	record, recordErr := shard.GetRecord(ctx, s.Shards, kindVersion, t.scope, t.getVersionKey(protocol.RootPath))
	root, err := decodeVersion(record)
	if err := cmp.Or(recordErr, err); err != nil || root.Content.Blob.IsZero() || root.Version >= t.Request.Version {
		return err
	}
	pushed := &Transfer{Content: root.Content, scope: t.scope, Request: protocol.Request{Operation: root.Operation, File: protocol.File{Path: protocol.RootPath}}}
	paths := s.newPathReader().listPaths(ctx, pushed)
	if _, isAffected := paths[t.Request.Path]; paths != nil && !isAffected {
		return nil
	}
	deletion := installedVersion{Version: t.Request.Version}
	own, err := shard.GetRecord(ctx, s.Shards, kindVersion, t.scope, t.getVersionKey(t.Request.Path))
	if err == nil {
		err = s.replaceVersions(ctx, []recordtable.Record{own}, deletion)
	}
	if err != nil {
		return err
	}
	others, err := s.Shards.ListRecords(ctx, recordtable.RecordFilter{RecordScope: record.RecordScope, KeyPrefix: t.PayloadAddress.String() + "/"})
	isGone := map[string]bool{}
	for _, other := range others {
		version, decodeErr := decodeVersion(other)
		isGone[getVersionPath(other.Key)], err = version.Version > root.Version && version.Operation != protocol.OperationPushDirectory, cmp.Or(err, decodeErr)
	}
	for name, isFile := range paths {
		for name != protocol.RootPath && !isGone[name] {
			name = path.Dir(name)
		}
		if isFile && name == protocol.RootPath {
			return err
		}
	}
	if err != nil {
		return err
	}
	return s.replaceVersions(ctx, []recordtable.Record{record}, deletion)
}

package fileservice

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// maxClockSkew exceeds the difference between the clocks of two gateways.
const maxClockSkew = time.Second

// maxUnconfirmedCount bounds the list of unconfirmed streams that GetManifest requests.
const maxUnconfirmedCount = 1000

// listing is an agent's latest answer to protocol.OperationList.
type listing struct {
	// ListedAt is when the ground learned that the request was delivered.
	ListedAt   fleet.Time
	Compressed []byte
	// AnsweredAt is when the agent read its directory. It and Sequence are zero for an agent of 73b1aa6.
	AnsweredAt fleet.Time        `cbor:",omitempty"`
	Sequence   protocol.Sequence `cbor:",omitzero"`
}

// buildListing limits the time of header, which is that of the payload's clock, to the time in which the request's stream was open.
func buildListing(request custody.StreamInfo, header protocol.Receipt, compressed []byte) listing {
	result := listing{ListedAt: request.EndedAt, Compressed: compressed, Sequence: header.Sequence}
	if header.ModifiedAt != 0 {
		result.AnsweredAt = min(max(fleet.FromTime(header.GetModificationTime()), request.OpenedAt), request.EndedAt)
	}
	return result
}

// compareOnBoard is negative if the step of t with sequence preceded the listing, positive if it followed, and 0 if that is unknown.
func (l listing) compareOnBoard(t *Transfer, sequence protocol.Sequence) int {
	order := sequence.Compare(l.Sequence)
	if order < 0 && fleet.FromTime(time.UnixMicro(t.Request.Version)) > l.ListedAt {
		return 0 // The job seems created after the listing came down, so the payload's disk may have been rolled back.
	}
	return order
}

func (s *Service) loadListing(ctx context.Context, scope custody.RecordScope, payload netip.Addr) (record custody.Record, stored listing, err error) {
	if record, err = s.getRecord(ctx, kindListing, scope, payload.String()+"/"); err == nil && record.Version != 0 {
		_, err = wire.DecodeStored(record.Value, &stored)
	}
	return record, stored, err
}

func (s *Service) saveListing(ctx context.Context, t *Transfer, latest listing) error {
	record, stored, err := s.loadListing(ctx, t.scope, t.PayloadAddress)
	// A stored time in the future precedes a correction of cluster time.
	isReportedEarlier := stored.ListedAt >= latest.ListedAt && stored.ListedAt.Sub(s.Clock.Now()) <= maxClockSkew
	if order := stored.compareOnBoard(t, latest.Sequence); err != nil || order < 0 || order == 0 && isReportedEarlier {
		return err
	}
	record.Value = wire.Encode(latest)
	return s.putRecord(ctx, record)
}

const maxFileSizesBytes = 64 << 10

// SaveFileSizes stores the files of a directory or image push on the spacecraft of t, unless they are too many.
func (s *Service) SaveFileSizes(ctx context.Context, t *Transfer, sizes map[string]int64) error {
	if len(sizes) > api.MaxJobFileCount {
		return nil
	}
	record := custody.Record{RecordScope: t.scope, Key: t.JobID + "/", Value: wire.Encode(sizes)}
	if record.Kind = kindFileSizes; len(record.Value) > maxFileSizesBytes {
		return nil
	}
	return ignoreConflict(s.putRecord(ctx, record))
}

// loadFileSizes returns what SaveFileSizes stored for the customer and spacecraft of payload, by job ID.
func (s *Service) loadFileSizes(ctx context.Context, payload *fleet.Payload) (map[string]map[string]int64, error) {
	records, err := s.Shards.ListRecords(ctx, custody.RecordFilter{RecordScope: custody.RecordScope{Kind: kindFileSizes, Customer: payload.Customer, Spacecraft: payload.Spacecraft}})
	sizesByJob := map[string]map[string]int64{}
	for _, record := range records {
		var sizes map[string]int64
		if _, err := wire.DecodeStored(record.Value, &sizes); err != nil {
			return nil, err
		}
		sizesByJob[strings.TrimSuffix(record.Key, "/")] = sizes
	}
	return sizesByJob, err
}

func isAtOrBelow(name, directory string) bool {
	return directory == "" || name == directory || strings.HasPrefix(name, directory+"/")
}

func (t *Transfer) overlapsPath(remotePath string) bool {
	return t.Request.Path == protocol.RootPath || isAtOrBelow(t.Request.Path, remotePath) || isAtOrBelow(remotePath, t.Request.Path)
}

// hasEndedAfterListing compares the times, unless the order of the versions shows that cluster time was set back between them.
func hasEndedAfterListing(t *Transfer, listedAt, now fleet.Time, listVersion int64) bool {
	createdAt, requestedAt := fleet.FromTime(time.UnixMicro(t.Request.Version)), fleet.FromTime(time.UnixMicro(listVersion))
	// A job that ended after a correction has an EndedAt below its version's time. It is in the future if another correction followed.
	precedesCorrection := createdAt.Sub(t.EndedAt) <= maxClockSkew || t.EndedAt.Sub(now) > maxClockSkew
	switch {
	case t.Request.Version < listVersion && createdAt.Sub(listedAt) > maxClockSkew && precedesCorrection:
		return false
	case t.Request.Version > listVersion && t.EndedAt != 0 && requestedAt.Sub(t.EndedAt) > maxClockSkew:
		return true
	}
	return t.EndedAt > listedAt
}

// findPushVersions returns the highest installed version of each file. It includes the pushes before the listing, which an earlier job can follow.
func findPushVersions(transfers []*Transfer, payloadAddress netip.Addr, sizesByJob map[string]map[string]int64) map[string]int64 {
	versions := map[string]int64{}
	for _, t := range slices.Backward(transfers) {
		if t.PayloadAddress != payloadAddress || !t.State.IsInstalled() {
			continue
		}
		if t.Request.Operation == protocol.OperationPush {
			versions[t.Request.Path] = t.Request.Version
			continue
		}
		for relativePath := range sizesByJob[t.JobID] {
			versions[path.Join(t.Request.Path, relativePath)] = t.Request.Version
		}
	}
	return versions
}

// newDoubtChecker returns a function that reports whether a running job of payload may have reached the agent without a receipt.
// It lists the unconfirmed streams at most once, and queries a job's stream only if that list is truncated.
func (s *Service) newDoubtChecker(ctx context.Context, payload *fleet.Payload) func(*Transfer) (bool, error) {
	listUnconfirmed := sync.OnceValues(func() ([]custody.StreamInfo, error) {
		return s.Shards.ListStreams(ctx, shard.StreamFilter{
			Customer: payload.Customer, Spacecraft: payload.Spacecraft, State: custody.StateUnconfirmed, IsPending: true, Limit: maxUnconfirmedCount,
		})
	})
	return func(t *Transfer) (bool, error) {
		if t.IsInDoubt {
			return true, nil
		}
		infos, err := listUnconfirmed()
		isListed := slices.ContainsFunc(infos, func(info custody.StreamInfo) bool { return info.ID == t.GetStreamID(t.Stream) })
		if err != nil || isListed || len(infos) < maxUnconfirmedCount {
			return isListed, err
		}
		progress, err := s.GetProgress(ctx, t)
		return progress.State == api.JobUnconfirmed, err
	}
}

// GetManifest returns a payload's files at or below remotePath, which is empty or a result of protocol.CleanPath.
func (s *Service) GetManifest(ctx context.Context, payload *fleet.Payload, remotePath string) (api.Manifest, error) {
	_, stored, listingErr := s.loadListing(ctx, custody.RecordScope{Customer: payload.Customer, Spacecraft: payload.Spacecraft}, payload.Address)
	transfers, err := s.ListTransfers(ctx, payload.Customer, payload.Spacecraft, "")
	sizesByJob, sizesErr := s.loadFileSizes(ctx, payload)
	if err := cmp.Or(listingErr, err, sizesErr); err != nil {
		return api.Manifest{}, err
	}
	manifest, files := api.Manifest{Target: payload.Name, Files: []api.RemoteFile{}}, map[string]api.RemoteFile{}
	if stored.ListedAt != 0 {
		answeredAt := cmp.Or(stored.AnsweredAt, stored.ListedAt)
		manifest.ListedAt, manifest.AgeSeconds = answeredAt.ToTime(), s.Clock.Now().Sub(answeredAt).Seconds()
		if err := protocol.ReadListing(bytes.NewReader(stored.Compressed), func(entry protocol.Receipt) {
			files[entry.Path] = api.RemoteFile{Path: entry.Path, Bytes: entry.Bytes, ModifiedAt: entry.GetModificationTime()}
		}); err != nil {
			manifest.Message = err.Error()
		}
	}
	listVersion, now := int64(0), s.Clock.Now()
	for _, t := range transfers {
		if t.PayloadAddress == payload.Address && t.Request.Operation == protocol.OperationList && t.State == api.JobCompleted {
			listVersion = max(listVersion, t.Request.Version)
		}
	}
	// deletedAt and pushedAt have job versions by path.
	deletedAt, pushedAt := map[string]int64{}, findPushVersions(transfers, payload.Address, sizesByJob)
	addFile := func(t *Transfer, name string, byteCount int64) {
		if t.Request.Version >= pushedAt[name] {
			files[name], pushedAt[name] = api.RemoteFile{Path: name, Bytes: byteCount, ModifiedAt: t.EndedAt.ToTime()}, t.Request.Version
		}
	}
	checkDoubt := s.newDoubtChecker(ctx, payload)
	for _, t := range slices.Backward(transfers) {
		overlapsPath := t.overlapsPath(remotePath)
		if manifest.Message == "" && t.isRunning() && t.PayloadAddress == payload.Address && t.Request.Operation != protocol.OperationList &&
			t.Request.Version > pushedAt[t.Request.Path] && overlapsPath {
			if isInDoubt, err := checkDoubt(t); err != nil {
				return api.Manifest{}, err
			} else if isInDoubt {
				manifest.Message = fmt.Sprintf("job %s may have changed %s since, but its receipt has not arrived", t.JobID, t.Request.Path)
			}
		}
		order := stored.compareOnBoard(t, t.Sequence)
		if t.Request.Version < listVersion { // The job was created before the listing, even if a correction of cluster time put its version after ListedAt.
			order = t.Sequence.Compare(stored.Sequence)
		}
		if order > 0 && t.Request.Version < listVersion && t.EndedAt < fleet.FromTime(time.UnixMicro(listVersion)) {
			order = 0 // The job ended before the listing was requested, so the payload's disk may have been rolled back.
		}
		if t.PayloadAddress != payload.Address || order < 0 || order == 0 && !hasEndedAfterListing(t, stored.ListedAt, now, listVersion) {
			continue
		}
		name := t.Request.Path
		if sizes := sizesByJob[t.JobID]; sizes != nil && t.State.IsInstalled() && t.Request.Operation != protocol.OperationPush {
			if t.Request.Operation == protocol.OperationPushImage { // It replaces a file, or the blobs of an earlier image.
				delete(files, name)
				deletedAt[path.Join(name, "blobs/sha256")] = t.Request.Version
			}
			for relativePath, byteCount := range sizes {
				addFile(t, path.Join(name, relativePath), byteCount)
			}
			continue
		}
		if t.Request.Operation.IsPush() && t.Request.Operation != protocol.OperationPush && (t.hasReachedAgent() || t.State == api.JobFailed) && overlapsPath {
			manifest.Message = cmp.Or(manifest.Message, fmt.Sprintf("it lacks the files that job %s has pushed to %s/ since", t.JobID, name))
		}
		if t.IsInDoubt && t.Request.Operation != protocol.OperationList && t.Request.Version > pushedAt[name] && overlapsPath {
			manifest.Message = cmp.Or(manifest.Message, fmt.Sprintf("job %s may have changed %s since, but its receipt was lost", t.JobID, name))
		}
		switch {
		case t.State == api.JobCompleted && t.Request.Operation == protocol.OperationDelete:
			deletedAt[name] = t.Request.Version
		case t.State.IsInstalled():
			if t.Request.Operation != protocol.OperationPush {
				name += "/"
			}
			addFile(t, name, t.Request.Bytes)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		isDeleted := false
		for ancestor := name; ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
			isDeleted = isDeleted || deletedAt[ancestor] > pushedAt[name]
		}
		if !isDeleted && isAtOrBelow(name, remotePath) {
			manifest.Files = append(manifest.Files, files[name])
		}
	}
	return manifest, nil
}

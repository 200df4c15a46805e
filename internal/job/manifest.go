package job

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/custody/recordtable"
	"github.com/kovarra-orbital/passvpn/internal/fileservice/protocol"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/wire"
)

// listing is an agent's answer to the latest protocol.OperationList.
type listing struct {
	// RequestedAt is when the request's stream was opened, and is zero up to release 0.3. ListedAt is when the ground learned of its delivery.
	RequestedAt fleet.Time `cbor:",omitempty"`
	ListedAt    fleet.Time
	Compressed  []byte
	// AnsweredAt is when the agent read its directory, and is zero up to release 0.2.
	AnsweredAt fleet.Time `cbor:",omitempty"`
	// Sequence has no effect.
	Sequence protocol.Sequence `cbor:",omitzero"`
}

// buildListing limits the time of header, which is that of the payload's clock, to the time in which the request's stream was open.
func buildListing(registry *fleet.Registry, request custody.StreamInfo, header protocol.Receipt, compressed []byte) listing {
	answeredAt := min(max(registry.ConvertFromUTC(fleet.FromTime(header.GetModificationTime())), request.OpenedAt), request.EndedAt)
	return listing{RequestedAt: request.OpenedAt, ListedAt: request.EndedAt, AnsweredAt: answeredAt, Compressed: compressed}
}

func (s *Service) loadListing(ctx context.Context, scope recordtable.RecordScope, payload netip.Addr) (record recordtable.Record, stored listing, err error) {
	if record, err = shard.GetRecord(ctx, s.Shards, kindListing, scope, payload.String()+"/"); err == nil && record.Version != 0 {
		_, err = wire.DecodeStored(record.Value, &stored)
	}
	return record, stored, err
}

func (s *Service) saveListing(ctx context.Context, t *Transfer, latest listing) error {
	record, stored, err := s.loadListing(ctx, t.scope, t.PayloadAddress)
	if err != nil || stored.RequestedAt >= latest.RequestedAt {
		return err
	}
	record.Value = wire.Encode(latest)
	return s.putRecord(ctx, record)
}

func isAtOrBelow(name, directory string) bool {
	return directory == "" || directory == protocol.RootPath || name == directory || strings.HasPrefix(name, directory+"/")
}

// ManifestFilter selects the files and jobs of a manifest.
type ManifestFilter struct {
	// Path is empty or a result of protocol.CleanPath.
	Path string
	// Since, unless 0, replaces the time of the listing's request as the one at which later jobs had not ended.
	Since fleet.Time
	// CanSeePath selects the files. CanListPath also accepts the directories above them, and selects the jobs.
	CanSeePath, CanListPath func(name string) bool
	// CanSeeJobsOf selects the jobs that are named. The others are only counted.
	CanSeeJobsOf func(fleet.EngineerID) bool
}

// GetManifest returns, with ListedAt in cluster time, a payload's stored listing at or below filter.Path.
func (s *Service) GetManifest(ctx context.Context, payload *fleet.Payload, filter ManifestFilter) (api.Manifest, error) {
	_, stored, listingErr := s.loadListing(ctx, recordtable.RecordScope{Customer: payload.Customer, Spacecraft: payload.Spacecraft}, payload.Address)
	transfers, err := s.ListTransfers(ctx, payload.Customer, payload.Spacecraft, "")
	if err := cmp.Or(listingErr, err); err != nil {
		return api.Manifest{}, err
	}
	manifest := api.Manifest{Target: payload.Name, Files: []api.RemoteFile{}, LaterJobs: []api.LaterJob{}}
	if stored.ListedAt != 0 {
		answeredAt := cmp.Or(stored.AnsweredAt, stored.ListedAt)
		manifest.ListedAt, manifest.AgeSeconds = answeredAt.ToTime(), s.Clock.Now().Sub(answeredAt).Seconds()
		if err := protocol.ReadListing(bytes.NewReader(stored.Compressed), func(entry protocol.Receipt) {
			if isAtOrBelow(entry.Path, filter.Path) && filter.CanSeePath(entry.Path) {
				manifest.Files = append(manifest.Files, api.RemoteFile{Path: entry.Path, Bytes: entry.Bytes, ModifiedAt: entry.GetModificationTime()})
			}
		}); err != nil {
			manifest.Message = err.Error()
		}
	}
	slices.SortFunc(manifest.Files, func(a, b api.RemoteFile) int { return cmp.Compare(a.Path, b.Path) })
	for _, t := range slices.Backward(transfers) {
		request := t.Request
		switch {
		case t.PayloadAddress != payload.Address || request.Operation == protocol.OperationList || t.State != "" && t.EndedAt < cmp.Or(filter.Since, stored.RequestedAt):
		case !filter.CanListPath(request.Path) || !isAtOrBelow(request.Path, filter.Path) && !isAtOrBelow(filter.Path, request.Path):
		case !filter.CanSeeJobsOf(t.GetOwner()):
			manifest.HiddenJobCount++
		default:
			manifest.LaterJobs = append(manifest.LaterJobs, api.LaterJob{ID: t.JobID, Operation: request.Operation.GetName(), Path: request.Path, FileBytes: request.Bytes, State: t.State})
		}
	}
	// Records are evicted in the order in which they ended.
	if stored.ListedAt != 0 && !slices.ContainsFunc(transfers, func(t *Transfer) bool {
		return t.EndedAt != 0 && (t.EndedAt <= stored.ListedAt || t.Request.Operation == protocol.OperationList && t.PayloadAddress == payload.Address && t.State == api.JobCompleted)
	}) {
		manifest.Message = cmp.Or(manifest.Message, "the gateways may no longer keep all jobs since the listing")
	} else if laterCount := len(manifest.LaterJobs) + manifest.HiddenJobCount; laterCount > 0 {
		manifest.Message = cmp.Or(manifest.Message, fmt.Sprintf("it may lack the effect of %d later jobs", laterCount))
	}
	return manifest, nil
}

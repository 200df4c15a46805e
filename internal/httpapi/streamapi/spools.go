package streamapi

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const recallTimeout, recallPollInterval = 2 * time.Second, 50 * time.Millisecond

// awaitRecalls describes streams that were just cancelled, once every reachable station has dropped them or after recallTimeout.
func awaitRecalls(r *call.Request, cancelled ...custody.StreamInfo) []api.Stream {
	ctx, cancel := context.WithTimeout(r.Context, recallTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentCancellations)
	streams := call.ConvertAll(cancelled, r.ConvertStream)
	for index, info := range cancelled {
		if len(info.Spools) > 0 {
			group.Go(func() error {
				remaining := pollSpools(r, ctx, info)
				markRecalls(&streams[index], info.Spools, remaining, r.Clock.Now())
				return nil
			})
		}
	}
	_ = group.Wait() // No goroutine returns an error.
	return streams
}

// pollSpools returns the spools that may still hold a cancelled stream.
func pollSpools(r *call.Request, ctx context.Context, info custody.StreamInfo) []custody.SpoolInfo {
	for slices.ContainsFunc(info.Spools, func(spool custody.SpoolInfo) bool { return !spool.IsCutOff }) && sleep.For(ctx, recallPollInterval) == nil {
		if latest, err := r.Shards.GetStream(ctx, info.ID); err == nil {
			info = latest
		}
	}
	return info.Spools
}

// markRecalls takes the spools that stream was converted from.
func markRecalls(stream *api.Stream, listed, remaining []custody.SpoolInfo, now fleet.Time) {
	for index, info := range listed {
		spool := &stream.Spools[index]
		// A spool is also unlisted once its contact has ended, which confirms nothing.
		if info.End <= now || slices.ContainsFunc(remaining, func(other custody.SpoolInfo) bool {
			return other.Contact == info.Contact && other.Station == info.Station
		}) {
			spool.Recall = api.RecallPending
		} else {
			spool.Recall, spool.StagedBytes = api.RecallConfirmed, 0
		}
	}
}

package streamapi

import (
	"cmp"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const (
	eventPollInterval = 500 * time.Millisecond
	// A page has only a few events from each of many shards, so a follower that is behind reads up to this many pages at once.
	maxReadAheadPageCount = 16
)

func ListEvents(r *call.Request) (any, error) {
	isFollowing := r.ParseBool("follow", false)
	filter := shard.EventFilter{
		Customer: r.Account.Customer, Engineer: r.ParseEngineerFilter(), Cursor: r.Query.Get("cursor"), Limit: r.ParseLimit(),
	}
	if name := r.Query.Get("customer"); name != "" {
		var isFound bool
		if filter.Customer, isFound = r.FindCustomerByRecordedName(name); !isFound {
			return nil, call.NewNotFoundError("customer", name)
		}
	}
	var err error
	if filter.Cursor == api.CursorNow {
		_, filter.Cursor, err = r.Shards.ListEvents(r.Context, filter)
	}
	if err := cmp.Or(r.ParameterErr, err); err != nil {
		return nil, err
	}
	for pageCount := 1; ; {
		results, err := call.RunListing(r, pageCount*filter.Limit, func() ([]shard.EventPage, error) {
			return r.Shards.ListEventPages(r.Context, filter, pageCount)
		})
		// A gateway without quorum still serves the refusals that it made itself.
		if err != nil && !errors.Is(err, shard.ErrUnavailable) {
			return nil, err
		}
		isPartial := err != nil
		for _, result := range results {
			page := api.EventPage{Cursor: result.Cursor, IsPartial: isPartial}
			if page.Events, err = call.ConvertWithNames(r, result.Events, (*call.Request).ConvertEvent); err != nil {
				return nil, err
			}
			if !isFollowing {
				return page, nil
			}
			if len(result.Events) > 0 || !r.IsStreaming {
				if err := r.WriteLine(page); err != nil {
					return nil, err
				}
			}
		}
		last := results[len(results)-1]
		filter.Cursor, pageCount = last.Cursor, min(2*len(results), maxReadAheadPageCount)
		if len(last.Events) < filter.Limit {
			pageCount = len(results)
			if err := sleep.For(r.Context, eventPollInterval); err != nil {
				return nil, err
			}
		}
	}
}

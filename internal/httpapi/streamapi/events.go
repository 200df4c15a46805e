package streamapi

import (
	"cmp"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/custody"
	"github.com/kovarra-orbital/passvpn/internal/httpapi/call"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const eventPollInterval = 500 * time.Millisecond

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
	for {
		var cursor string
		events, err := call.RunListing(r, filter.Limit, func() (events []custody.Event, err error) {
			events, cursor, err = r.Shards.ListEvents(r.Context, filter)
			return events, err
		})
		// A gateway without quorum still serves the refusals that it made itself.
		if err != nil && !errors.Is(err, shard.ErrUnavailable) {
			return nil, err
		}
		page := api.EventPage{Cursor: cursor, IsPartial: err != nil}
		if page.Events, err = call.ConvertWithNames(r, events, (*call.Request).ConvertEvent); err != nil {
			return nil, err
		}
		if !isFollowing {
			return page, nil
		}
		if len(events) > 0 || !r.IsStreaming {
			if err := r.WriteLine(page); err != nil {
				return nil, err
			}
		}
		if filter.Cursor = cursor; len(events) < filter.Limit {
			if err := sleep.For(r.Context, eventPollInterval); err != nil {
				return nil, err
			}
		}
	}
}

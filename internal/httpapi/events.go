package httpapi

import (
	"cmp"
	"errors"
	"time"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/shard"
	"github.com/kovarra-orbital/passvpn/internal/sleep"
)

const eventPollInterval = 500 * time.Millisecond

func (r *request) listEvents() (any, error) {
	isFollowing := r.parseBool("follow", false)
	filter := shard.EventFilter{
		Customer: r.account.Customer, Engineer: r.parseEngineerFilter(), Cursor: r.query.Get("cursor"), Limit: r.parseLimit(),
	}
	var err error
	if filter.Cursor == api.CursorNow {
		_, filter.Cursor, err = r.Shards.ListEvents(r.ctx, filter)
	}
	if err := cmp.Or(r.parameterErr, err); err != nil {
		return nil, err
	}
	for {
		events, cursor, err := r.Shards.ListEvents(r.ctx, filter)
		// A gateway without quorum still serves the refusals that it made itself.
		if err != nil && !errors.Is(err, shard.ErrUnavailable) {
			return nil, err
		}
		page := api.EventPage{Events: convertAll(events, r.withCurrentRegistry().convertEvent), Cursor: cursor, IsPartial: err != nil}
		if !isFollowing {
			return page, nil
		}
		if len(events) > 0 || !r.isStreaming {
			if err := r.writeLine(page); err != nil {
				return nil, err
			}
		}
		if filter.Cursor = cursor; len(events) < filter.Limit {
			if err := sleep.For(r.ctx, eventPollInterval); err != nil {
				return nil, err
			}
		}
	}
}

package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/kovarra-orbital/passvpn/api"
)

// maxRememberedEventCount is the number of uncommitted events that a gateway serves.
const maxRememberedEventCount = 16384

// EventFilter selects events. The zero value selects the caller's oldest 1,000.
type EventFilter struct {
	// Cursor comes from an earlier page, or is api.CursorNow.
	Cursor string
	// IncludesAll adds the events of the customer's other engineers.
	IncludesAll bool
	// Customer, for an operator, is the name of the only customer whose events are listed.
	Customer string
	Limit    int
}

func (f EventFilter) buildPath() string {
	return "/v1/events" + buildQuery(map[string]any{"cursor": f.Cursor, "all": f.IncludesAll, "customer": f.Customer, "limit": f.Limit})
}

// ListEvents returns one page of events, oldest first.
func (c *Client) ListEvents(ctx context.Context, filter EventFilter) (api.EventPage, error) {
	return callJSON[api.EventPage](ctx, c, http.MethodGet, filter.buildPath(), nil)
}

// FollowEvents passes each event after filter.Cursor to handle once, until ctx ends or handle fails.
func (c *Client) FollowEvents(ctx context.Context, filter EventFilter, handle func(api.Event) error) error {
	duplicates := duplicateFilter{isSeen: map[api.Event]bool{}}
	return c.retryCall(ctx, retryForever, func(ctx context.Context, server *gateway, markProgress func()) error {
		call := operation{method: http.MethodGet, path: filter.buildPath() + "&follow=true"}
		return c.sendRequest(ctx, server, call, func(body io.Reader) error {
			for decoder := json.NewDecoder(body); ; markProgress() {
				var page api.EventPage
				if err := decoder.Decode(&page); err != nil {
					return fmt.Errorf("%s: read events: %w", server.Name, err)
				}
				for _, event := range page.Events {
					if !duplicates.acceptEvent(event) {
						continue
					}
					if err := handle(event); err != nil {
						return localError{err}
					}
				}
				filter.Cursor = page.Cursor
			}
		})
	})
}

// duplicateFilter drops the second copy of a no_quorum or slow_commit event: a gateway serves
// it from memory first, and from the log once it is committed.
type duplicateFilter struct {
	isSeen map[api.Event]bool
	order  []api.Event
}

func (f *duplicateFilter) acceptEvent(event api.Event) bool {
	if !api.IsServedBeforeCommit(event.Reason) {
		return true
	}
	key := api.Event{Time: event.Time.UTC(), Kind: event.Kind, DeviceAddress: event.DeviceAddress, PayloadAddress: event.PayloadAddress, Port: event.Port, StreamID: event.StreamID}
	if f.isSeen[key] {
		return false
	}
	if f.isSeen[key], f.order = true, append(f.order, key); len(f.order) > maxRememberedEventCount {
		delete(f.isSeen, f.order[0])
		f.order = f.order[1:]
	}
	return true
}

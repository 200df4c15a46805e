package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

const eventPageSize = 10_000

func newEventsCommand() *cobra.Command {
	filter, isFollowing := client.EventFilter{Limit: eventPageSize}, false
	command := newReportCommand("events", "List outcomes and refusals, oldest first", func(s *session) error {
		if isFollowing {
			return s.followEvents(filter)
		}
		return s.listEvents(filter)
	})
	flags := command.Flags()
	flags.BoolVarP(&isFollowing, "follow", "f", false, "keep printing new events; with --json, one object on each line")
	flags.BoolVar(&filter.IncludesAll, "all", false, "include the customer's other engineers")
	flags.StringVar(&filter.Cursor, "cursor", "", "start after `CURSOR`, from earlier JSON output, or at \"now\"")
	return command
}

func (s *session) listEvents(filter client.EventFilter) error {
	all := api.EventPage{Events: []api.Event{}}
	for hasMore := true; hasMore; filter.Cursor = all.Cursor {
		page, err := s.client.ListEvents(s.ctx, filter)
		if err != nil {
			return err
		}
		all.Events, all.Cursor, all.IsPartial = append(all.Events, page.Events...), page.Cursor, page.IsPartial
		hasMore = len(page.Events) == filter.Limit
	}
	if all.IsPartial {
		s.printNotice("warning: some shards did not answer, so the list is incomplete; see passvpn status")
	}
	return s.printResult(all, func(output *table) {
		for _, event := range all.Events {
			output.addRow(display.FormatEvent(event))
		}
	})
}

func (s *session) followEvents(filter client.EventFilter) error {
	stdout := guardBlockedWrites(s.ctx, s.stdout)
	err := s.client.FollowEvents(s.ctx, filter, func(event api.Event) error {
		if s.isJSON {
			return json.NewEncoder(stdout).Encode(event)
		}
		_, err := fmt.Fprintln(stdout, display.FormatEvent(event))
		return err
	})
	if s.ctx.Err() != nil {
		return nil
	}
	return err
}

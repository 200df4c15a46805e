package streamcmd

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/client"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/connect/display"
)

const eventPageSize = 10_000

func NewEventsCommand() *cobra.Command {
	filter, isFollowing := client.EventFilter{Limit: eventPageSize}, false
	command := session.NewReportCommand("events", "List outcomes and refusals, oldest first", func(s *session.Session) error {
		if isFollowing {
			return followEvents(s, filter)
		}
		return listEvents(s, filter)
	})
	flags := command.Flags()
	flags.BoolVarP(&isFollowing, "follow", "f", false, "keep printing new events; with --json, one object on each line")
	flags.BoolVar(&filter.IncludesAll, "all", false, "include the customer's other engineers")
	flags.StringVar(&filter.Cursor, "cursor", "", "start after `CURSOR`, from earlier JSON output, or at \"now\"")
	return command
}

func listEvents(s *session.Session, filter client.EventFilter) error {
	all := api.EventPage{Events: []api.Event{}}
	for hasMore := true; hasMore; filter.Cursor = all.Cursor {
		page, err := s.Client.ListEvents(s.Context, filter)
		if err != nil {
			return err
		}
		all.Events, all.Cursor, all.IsPartial = append(all.Events, page.Events...), page.Cursor, page.IsPartial
		hasMore = len(page.Events) == filter.Limit
	}
	if all.IsPartial {
		s.PrintNotice("warning: some shards did not answer, so the list is incomplete; see passvpn status")
	}
	return s.PrintResult(all, func(output *session.Table) {
		for _, event := range all.Events {
			output.AddRow(display.FormatEvent(event))
		}
	})
}

func followEvents(s *session.Session, filter client.EventFilter) error {
	stdout := session.GuardBlockedWrites(s.Context, s.Stdout)
	err := s.Client.FollowEvents(s.Context, filter, func(event api.Event) error {
		if s.IsJSON {
			return json.NewEncoder(stdout).Encode(event)
		}
		_, err := fmt.Fprintln(stdout, display.FormatEvent(event))
		return err
	})
	if s.Context.Err() != nil {
		return nil
	}
	return err
}

package fleetcmd

import (
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
)

func newFleetGrantCommand() *cobra.Command {
	joinItems := func(items []string) string {
		items = slices.Clone(items)
		for index, item := range items {
			if strings.ContainsAny(item, ", ") { // One path must not look like two.
				items[index] = strconv.Quote(item)
			}
		}
		return strings.Join(items, ",")
	}
	grants := collection[api.Grant]{
		noun: "grant", name: "grants", header: []any{"ID", "ACCOUNT", "CUSTOMER", "TARGETS", "PORTS", "READ", "WRITE", "EXEC"},
		buildRow: func(grant api.Grant) []any {
			return []any{grant.ID, grant.Account, grant.Customer, joinItems(grant.Targets), joinItems(grant.Ports),
				joinItems(grant.ReadPaths), joinItems(grant.WritePaths), session.SelectText(grant.AllowsExec, "yes", "")}
		},
	}
	list := session.NewReportCommand("list [ACCOUNT]", "List grants", func(s *session.Session) error {
		registry, err := s.Client.GetFleet(s.Context)
		if err != nil {
			return err
		}
		selected := slices.DeleteFunc(registry.Grants, func(grant api.Grant) bool { return len(s.Arguments) > 0 && grant.Account != s.Arguments[0] })
		return grants.printRecords(s, map[string]any{grants.name: selected}, selected...)
	})
	var request api.Grant
	add := grants.newChangeCommand("add ACCOUNT", "Allow something to an account or to group:NAME, and deny it all that no grant allows", func(s *session.Session) (api.Grant, error) {
		request.Account = s.Arguments[0]
		grant, err := s.Client.AddGrant(s.Context, request)
		printMissingStations(s, "grant", grant.MissingStationCount)
		return grant, err
	})
	flags := add.Flags()
	flags.StringSliceVar(&request.Targets, "targets", nil, "`GLOB` for the names of payloads or spacecraft, such as 'sat-0*'; may be a list")
	flags.StringSliceVar(&request.Ports, "ports", nil, "`LIST` of TCP and UDP ports, such as 22,8000-8099, or '*'")
	flags.StringArrayVar(&request.ReadPaths, "read", nil, "`PATH` to pull and list, outbox for receive, or registry://REPOSITORY; may be repeated")
	flags.StringArrayVar(&request.WritePaths, "write", nil, "`PATH` to push to and delete, or registry://REPOSITORY; may be repeated")
	flags.BoolVar(&request.AllowsExec, "exec", false, "allow run and push --check, which can do all that the agent can")
	flags.StringVar(&request.Customer, "customer", "", "`CUSTOMER` of a group, if an operator adds the grant")
	return session.NewParentCommand(grants.noun, "Limit what accounts may do", list, add, grants.newRemoveCommand("remove ID", "Remove a grant; its accounts stay restricted"))
}

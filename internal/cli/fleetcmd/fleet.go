package fleetcmd

import (
	"bytes"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kovarra-orbital/passvpn/api"
	"github.com/kovarra-orbital/passvpn/internal/cli/filecmd"
	"github.com/kovarra-orbital/passvpn/internal/cli/session"
	"github.com/kovarra-orbital/passvpn/internal/fleet"
	"github.com/kovarra-orbital/passvpn/internal/orbit"
	tablefile "github.com/kovarra-orbital/passvpn/internal/planfile/table"
)

// collection describes one list of the registry.
type collection[Record any] struct {
	// noun names the subcommand, and name is the list's JSON name in api.Fleet.
	noun, name  string
	listRecords func(api.Fleet) []Record
	header      []any
	buildRow    func(Record) []any
}

func (c collection[Record]) newCommand(children ...*cobra.Command) *cobra.Command {
	list := session.NewReportCommand("list", "List "+c.name, func(s *session.Session) error {
		registry, err := s.Client.GetFleet(s.Context)
		if err != nil {
			return err
		}
		records := c.listRecords(registry)
		return c.printRecords(s, map[string]any{c.name: records}, records...)
	})
	return session.NewParentCommand(c.noun, "Manage "+c.name, append([]*cobra.Command{list}, children...)...)
}

func (c collection[Record]) printRecords(s *session.Session, result any, records ...Record) error {
	return s.PrintResult(result, func(output *session.Table) {
		output.AddRow(c.header...)
		for _, record := range records {
			output.AddRow(c.buildRow(record)...)
		}
	})
}

func (c collection[Record]) newChangeCommand(use, summary string, change func(*session.Session) (Record, error)) *cobra.Command {
	return session.NewReportCommand(use, summary, func(s *session.Session) error {
		record, err := change(s)
		if err != nil {
			return err
		}
		return c.printRecords(s, record, record)
	})
}

func (c collection[Record]) newRemoveCommand(use, summary string) *cobra.Command {
	return session.NewReportCommand(use, summary, func(s *session.Session) error {
		removal, err := removeAccess(s, c.name, false)
		if err != nil {
			return err
		}
		return s.PrintResult(removal, func(output *session.Table) {
			output.AddRow(fmt.Sprintf("%s %s %s", session.SelectText(strings.HasPrefix(use, "revoke"), "revoked", "removed"), c.noun, s.Arguments[0]))
		})
	})
}

func NewFleetCommand() *cobra.Command {
	return session.NewParentCommand("fleet", "Manage customers, accounts, grants, spacecraft, stations and recorders",
		newFleetCustomerCommand(), newFleetEngineerCommand(), newFleetDeviceCommand(), newFleetTokenCommand(), newFleetGrantCommand(),
		newFleetSpacecraftCommand(), newFleetPayloadCommand(), newFleetStationCommand(), newFleetRecorderCommand(), newAuditCommand())
}

func newFleetStationCommand() *cobra.Command {
	stations := collection[api.Station]{
		noun: "station", name: "stations", listRecords: func(registry api.Fleet) []api.Station { return registry.Stations },
		header: []any{"NAME", "LATITUDE", "LONGITUDE", "STATE", "ANTENNAS"},
		buildRow: func(station api.Station) []any {
			return []any{station.Name, station.Latitude, station.Longitude, session.SelectText(station.IsDraining, "draining", "active"),
				session.SelectText(station.AntennaCount == 0, "unlimited", strconv.Itoa(station.AntennaCount))}
		},
	}
	var station api.Station
	add := stations.newChangeCommand("add NAME", "Register a ground station", func(s *session.Session) (api.Station, error) {
		station.Name = s.Arguments[0]
		return s.Client.AddStation(s.Context, station)
	})
	addStationFlags(add, &station)
	setAntennas := stations.newChangeCommand("set-antennas NAME COUNT", "Set how many contacts a station can have at once; 0 is unlimited", func(s *session.Session) (api.Station, error) {
		antennaCount, err := strconv.Atoi(s.Arguments[1])
		if err != nil {
			return api.Station{}, session.NewUsageError("COUNT is %q, expected an integer", s.Arguments[1])
		}
		return s.Client.SetAntennas(s.Context, s.Arguments[0], api.Antennas{Count: antennaCount})
	})
	return stations.newCommand(add, setAntennas, stations.newRemoveCommand("remove NAME", "Remove a ground station"))
}

func addStationFlags(command *cobra.Command, station *api.Station) {
	command.Flags().Float64Var(&station.Latitude, "latitude", 0, "degrees north")
	command.Flags().Float64Var(&station.Longitude, "longitude", 0, "degrees east")
	command.Flags().IntVar(&station.AntennaCount, "antenna-count", fleet.DefaultAntennaCount, "`COUNT` of contacts that the station can have at once; 0 is unlimited")
}

func newFleetSpacecraftCommand() *cobra.Command {
	spacecraft := collection[api.Spacecraft]{
		noun: "spacecraft", name: "spacecraft", listRecords: func(registry api.Fleet) []api.Spacecraft { return registry.Spacecraft },
		header: []any{"NAME", "PREFIX", "QUEUE LIMIT"},
		buildRow: func(record api.Spacecraft) []any {
			return []any{record.Name, record.Prefix, humanize.IBytes(record.QueueLimitBytes)}
		},
	}
	var queueLimit session.SizeValue
	add := spacecraft.newChangeCommand("add NAME LINK_PUBLIC_KEY", "Register a spacecraft", func(s *session.Session) (api.Spacecraft, error) {
		return s.Client.AddSpacecraft(s.Context, api.Spacecraft{Name: s.Arguments[0], LinkPublicKey: s.Arguments[1], QueueLimitBytes: uint64(queueLimit)})
	})
	add.Flags().Var(&queueLimit, "queue-limit", "limit of undelivered uplink bytes (default 2GiB)")
	var isForced bool
	remove := session.NewReportCommand("remove NAME", "Retire a spacecraft and its payloads", func(s *session.Session) error {
		removal, err := s.Client.RemoveSpacecraft(s.Context, s.Arguments[0], isForced)
		if err != nil {
			return err
		}
		return s.PrintResult(removal, func(output *session.Table) { output.AddRow("removed spacecraft " + s.Arguments[0]) })
	})
	remove.Flags().BoolVar(&isForced, "force", false, "fail its pending streams, and discard undelivered and unread bytes")
	return spacecraft.newCommand(add, remove, filecmd.NewUpdateCommand(), spacecraft.newChangeCommand("set-tle NAME FILE", "Replace the orbit that the dashboard shows, from a TLE or OMM file", setTLE))
}

func setTLE(s *session.Session) (api.Spacecraft, error) {
	var text []byte
	if err := s.ParseInput(s.Arguments[1], func(input io.Reader) (err error) {
		if text, err = tablefile.ReadText(input); err == nil {
			_, _, err = orbit.ReadOrbits(bytes.NewReader(text), s.PrintUnknownField)
		}
		return err
	}); err != nil {
		return api.Spacecraft{}, err
	}
	return s.Client.SetTLE(s.Context, s.Arguments[0], api.Orbit{TLE: string(text)})
}

func newFleetPayloadCommand() *cobra.Command {
	payloads := collection[api.Payload]{
		noun: "payload", name: "payloads", listRecords: func(registry api.Fleet) []api.Payload { return registry.Payloads },
		header: []any{"NAME", "ADDRESS", "SPACECRAFT", "CUSTOMER"},
		buildRow: func(payload api.Payload) []any {
			return []any{payload.Name, payload.Address, payload.Spacecraft, payload.Customer}
		},
	}
	add := payloads.newChangeCommand("add NAME SPACECRAFT CUSTOMER", "Register a payload", func(s *session.Session) (api.Payload, error) {
		return s.Client.AddPayload(s.Context, api.Payload{Name: s.Arguments[0], Spacecraft: s.Arguments[1], Customer: s.Arguments[2]})
	})
	return payloads.newCommand(add, payloads.newRemoveCommand("remove NAME", "Remove a payload"))
}

func formatPortRules(rules []api.PortRule) string {
	var texts []string
	for _, rule := range rules {
		lifetime := time.Duration(rule.LifetimeSeconds * float64(time.Second))
		texts = append(texts, fmt.Sprintf("%d: %s%s%s%s", rule.Port, rule.Priority,
			session.SelectText(lifetime > 0, " "+lifetime.String(), ""), session.SelectText(rule.IsLiveOnly, " live-only", ""), session.SelectText(rule.IsUnstaged, " no-staging", "")))
	}
	return strings.Join(texts, "; ")
}

func newFleetCustomerCommand() *cobra.Command {
	customers := collection[api.Customer]{
		noun: "customer", name: "customers", listRecords: func(registry api.Fleet) []api.Customer { return registry.Customers },
		header: []any{"NAME", "QUOTA", "PORT RULES"},
		buildRow: func(customer api.Customer) []any {
			return []any{customer.Name, formatQuota(customer.Quota), formatPortRules(customer.PortRules)}
		},
	}
	add := customers.newChangeCommand("add NAME", "Register a customer", func(s *session.Session) (api.Customer, error) {
		return s.Client.AddCustomer(s.Context, api.Customer{Name: s.Arguments[0]})
	})
	var rule api.PortRule
	var lifetime session.DurationValue
	setRule := customers.newChangeCommand("rule NAME PORT", "Set the defaults for traffic to a port; without flags, remove them",
		func(s *session.Session) (customer api.Customer, err error) {
			if rule.Port, err = session.ParsePort(s.Arguments[1]); err != nil {
				return customer, err
			}
			rule.LifetimeSeconds = lifetime.Seconds()
			return s.Client.SetPortRule(s.Context, s.Arguments[0], rule)
		})
	setRule.Flags().Var((*session.PriorityValue)(&rule.Priority), "priority", "expedited, normal or bulk")
	setRule.Flags().Var(&lifetime, "lifetime", "how long a saved byte may wait")
	setRule.Flags().BoolVar(&rule.IsLiveOnly, "live-only", false, "refuse traffic while the spacecraft is out of contact; implies --no-staging")
	setRule.Flags().BoolVar(&rule.IsUnstaged, "no-staging", false, session.NoStagingUsage)
	return customers.newCommand(add, setRule, newQuotaCommand(customers), newIdentityProviderCommand(), customers.newRemoveCommand("remove NAME", "Remove a customer"))
}
